#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "archive/segment.h"
#include "archive/show.h"
#include "transport/http.h"

namespace voxcast {

// Reads the archive, with an operator's certificate, through whichever nodes answer. An error with
// ErrorCode::Unavailable says nothing about what the archive holds, and the call may be repeated.
// Each callback runs once, unless the client is destroyed first.
class ArchiveClient {
 public:
  template <typename Value>
  using Callback = std::function<void(TimePoint now, Result<Value> result)>;

  ArchiveClient(HttpClient& http_client, std::vector<Address> archive_addresses);
  ~ArchiveClient();

  void list_shows(Callback<std::vector<Show>> callback);
  // Returns the range from key to the end of its show, or nothing if key is not recorded.
  void find_show_remainder(const SegmentKey& key, Callback<std::optional<IntervalRange>> callback);
  // Returns the intervals of show that are not reported, in order.
  void list_gaps(const Show& show, Callback<std::vector<IntervalRange>> callback);
  void list_events(const StageName& stage, Callback<std::vector<ShowEvent>> callback);
  // Returns the next page of reported segments of first_key.stage, from first_key on, in order. An
  // empty page means that there is none.
  void list_segments(SegmentKey first_key, Callback<std::vector<SegmentId>> callback);
  // Returns the segment only if its bytes have id.hash.
  void read_segment(SegmentId id, Callback<Segment> callback);
  void read_record(const SegmentId& id, Callback<SegmentRecord> callback);
  // Returns the segments, of all stages, reported archived since the previous call. The first call
  // returns the recent reports that the nodes remember. Call it again only after its callback.
  void poll_reports(Callback<std::vector<SegmentRecord>> callback);
  // Includes a node that has joined the cluster in poll_reports().
  void follow_node(const Address& address);
  // Has poll_reports() also recover the lost reports of intervals that precede its first call.
  void track_gaps();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace voxcast
