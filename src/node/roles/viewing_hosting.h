#pragma once

#include <nlohmann/json_fwd.hpp>

#include "node/role_host.h"
#include "viewing/viewing_collector.h"
#include "viewing/viewing_copier.h"
#include "viewing/viewing_uploader.h"

namespace voxcast {

// Serves viewing_routes on an archive or control node, for as long as the result exists.
std::unique_ptr<ViewingCollector> serve_viewing_records(NodeProcess& process);

// For an archive node. collector must outlive the result.
ViewingCopier start_viewing_copier(RoleHost& host, ViewingCollector& collector);

// Runs a relay's ViewingUploader on its main loop, with a file for the records that are waiting.
class ViewingUploadHost {
 public:
  explicit ViewingUploadHost(RoleHost& host);
  // Saves the records that no collector has.
  ~ViewingUploadHost();

  // For RelayOptions::handle_viewing_snapshot.
  std::function<void(ViewingSnapshot)> make_snapshot_callback();
  void add_status(nlohmann::json& status) const;
  // Call repeatedly once the relay has drained. Returns true when the last uploads have ended, or
  // have timed out.
  bool poll_last_uploads();

 private:
  RoleHost& host_;
  ViewingUploader uploader_;
  std::optional<TimePoint> drain_time_;
};

}  // namespace voxcast
