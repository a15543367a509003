#include "node/roles/viewing_hosting.h"

#include <utility>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "runtime/clock.h"
#include "runtime/state_file.h"

namespace voxcast {
namespace {

constexpr const char* database_file_name = "viewings.sqlite";
constexpr const char* pending_file_name = "pending_viewings";
// The prefix of pending_file_name's contents. Change it with the wire form of ViewingRecord.
constexpr std::string_view pending_file_version = "1:";
// The shards notice the last departures within one maintenance interval.
constexpr Duration last_snapshot_delay = 150ms;
constexpr Duration last_upload_timeout = 600ms;

std::string load_pending_records(const NodeProcess& process) {
  const Result<StateFile> file = read_state_file(process.get_data_directory() / pending_file_name);
  if (file && file->contents.starts_with(pending_file_version))
    return file->contents.substr(pending_file_version.size());
  if (file || file.error().code != ErrorCode::NotFound) {
    spdlog::warn("starting without {}: {}", pending_file_name,
                 file ? "it is from a later release" : file.error().message);
  }
  return "";
}

}  // namespace

std::unique_ptr<ViewingCollector> serve_viewing_records(NodeProcess& process) {
  auto collector = std::make_unique<ViewingCollector>(
      process.get_loop(), process.get_data_directory() / database_file_name,
      process.get_config().viewing_retention_days * 24h);
  Network& network = process.get_network();
  network.add_route(viewing_routes::add_records, {Role::Relay},
                    std::bind_front(&ViewingCollector::handle_add_records, collector.get()));
  network.add_route(viewing_routes::list_shows, {Role::Operator, Role::Archive},
                    std::bind_front(&ViewingCollector::handle_list_shows, collector.get()));
  network.add_route(viewing_routes::find_records, {Role::Operator, Role::Archive},
                    std::bind_front(&ViewingCollector::handle_find_records, collector.get()));
  return collector;
}

ViewingCopier start_viewing_copier(RoleHost& host, ViewingCollector& collector) {
  NodeProcess& process = host.get_process();
  return {process.get_loop(), process.get_network(), collector, process.get_node().name,
          [&host]() -> const Membership& { return host.get_membership(); }};
}

ViewingUploadHost::ViewingUploadHost(RoleHost& host)
    : host_(host),
      uploader_(host.get_process().get_network(),
                {.name = host.get_process().get_node().name,
                 .region = host.get_process().get_node().region,
                 .save_records =
                     [&host](std::string records) {
                       records.insert(0, pending_file_version);
                       host.save_file(pending_file_name, std::move(records));
                     },
                 .saved_records = load_pending_records(host.get_process())}) {
  uploader_.set_membership(host.get_membership());
  host_.add_membership_handler(std::bind_front(&ViewingUploader::set_membership, &uploader_));
  host_.get_process().get_loop().add_state_machine(uploader_);
}

ViewingUploadHost::~ViewingUploadHost() {
  host_.get_process().get_loop().remove_state_machine(uploader_);
  uploader_.save_pending_records();
}

std::function<void(ViewingSnapshot)> ViewingUploadHost::make_snapshot_callback() {
  return [this, &loop = host_.get_process().get_loop()](ViewingSnapshot snapshot) {
    loop.post([this, snapshot = std::move(snapshot)](TimePoint now) mutable {
      uploader_.add_snapshot(now, std::move(snapshot));
    });
  };
}

void ViewingUploadHost::add_status(nlohmann::json& status) const {
  status["pending_viewing_bytes"] = uploader_.get_pending_size();
  status["dropped_viewing_bytes_total"] = uploader_.get_dropped_size();
}

bool ViewingUploadHost::poll_last_uploads() {
  const TimePoint now = get_monotonic_time();
  if (!drain_time_) drain_time_ = now;
  return now - *drain_time_ >=
         (uploader_.get_pending_size() == 0 ? last_snapshot_delay : last_upload_timeout);
}

}  // namespace voxcast
