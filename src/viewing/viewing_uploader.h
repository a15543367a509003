#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "cluster/http_call.h"
#include "core/state_machine.h"
#include "viewing/viewing_record.h"

namespace voxcast {

// Each record goes to this many collectors. If the cluster has no more, each has every record.
inline constexpr std::size_t viewing_copy_count = 3;

// Returns the role whose nodes store the records: Archive, or Control in a cluster without one.
Role get_collector_role(const std::vector<NodeRecord>& nodes);

// Sends a relay's records to viewing_copy_count collectors, and keeps them until those have them on
// disk. It copies bytes and never parses a record, so that it can share a media thread.
class ViewingUploader : public StateMachine {
 public:
  static constexpr std::size_t max_pending_size = 16 << 20;

  struct Options {
    NodeName name;
    std::string region;
    // Called with the records that no collector has while uploads fail, and with none afterwards.
    std::function<void(std::string records)> save_records;
    std::string saved_records;  // From the last such call of an earlier run.
  };

  ViewingUploader(HttpClient& client, Options options);

  void set_membership(const Membership& membership);
  void add_snapshot(TimePoint now, ViewingSnapshot snapshot);
  // True if each record is on at least one collector.
  bool is_saved() const;
  // Passes the records that no collector has to Options::save_records.
  void save_pending_records();
  std::size_t get_pending_size() const { return pending_size_; }
  // The bytes of records that were dropped at max_pending_size before any collector had them.
  std::uint64_t get_dropped_size() const { return dropped_size_; }

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override { return upload_time_; }

 private:
  struct Chunk {
    std::string records;
    std::optional<std::size_t> shard_index;  // If the shard's next snapshot replaces it.
    std::vector<NodeName> holders;
  };
  struct Collector {
    NodeRecord node;
    TimePoint retry_time = TimePoint::min();  // After a failure, others are preferred until then.
  };
  using SharedChunk = std::shared_ptr<Chunk>;

  void add_chunk(std::string records, std::optional<std::size_t> shard_index);
  void erase_chunks(const std::function<bool(const Chunk&)>& predicate);
  void send_chunks(const NodeRecord& node);
  void handle_response(TimePoint now, const NodeName& name, const std::vector<SharedChunk>& chunks,
                       bool has_succeeded);

  HttpClient& client_;
  Options options_;
  std::vector<Collector> collectors_;  // Best rank first.
  std::vector<NodeName> busy_names_;   // Of collectors with a request in flight.
  std::list<SharedChunk> chunks_;      // Oldest first.
  std::size_t pending_size_ = 0;
  std::uint64_t dropped_size_ = 0;
  bool has_saved_records_ = false;
  TimePoint upload_time_ = no_timeout;
  TimePoint save_time_ = no_timeout;
  // Lets a response that outlives this object be ignored.
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace voxcast
