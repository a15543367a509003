#pragma once

#include <map>

#include "archive/spool/spool_routes.h"
#include "cluster/http_call.h"
#include "cluster/membership.h"

namespace voxcast {

// The spools of all encoder nodes, as an archive node sees them.
class SpoolClient {
 public:
  explicit SpoolClient(HttpClient& client) : client_(client) {}

  void set_membership(const Membership& membership);
  const std::vector<NodeRecord>& get_encoders() const { return encoders_; }
  // Whether the stage is assigned to the encoder, or was in its last answer to a claim.
  bool is_source(const NodeName& encoder_name, const StageName& stage);
  // The same, or the encoder has never answered a claim.
  bool may_hold_stage(const NodeName& encoder_name, const StageName& stage) {
    return !spooled_stages_.contains(encoder_name) || is_source(encoder_name, stage);
  }

  Task<Result<std::string>> call_spool(const NodeRecord& encoder, HttpCall call);
  Task<Result<std::vector<SegmentKey>>> claim_segments(NodeRecord encoder);
  // Tells the encoder that the archive no longer needs its recording of the interval. A spool that
  // misses this offers the interval in a later claim.
  void release_segment(const NodeRecord& encoder, const SegmentKey& key);

 private:
  HttpClient& client_;
  std::vector<NodeRecord> encoders_;
  std::map<NodeName, std::vector<StageName>> assigned_stages_, spooled_stages_;
  TaskGroup tasks_;
};

}  // namespace voxcast
