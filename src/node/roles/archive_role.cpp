#include <malloc.h>

#include <algorithm>
#include <utility>

#include "archive/archive_node.h"
#include "archive/archive_routes.h"
#include "archive/storage/file_disk.h"
#include "control/remote_store.h"
#include "encoder/heap_reserve.h"
#include "encoder/thread_priority.h"
#include "node/roles/relay_status_json.h"
#include "node/roles/roles.h"
#include "node/roles/viewing_hosting.h"
#include "runtime/platform.h"

namespace voxcast {
namespace {

constexpr std::uint64_t reserved_disk_size = 512 << 20;
constexpr int recording_thread_count = 2;  // A merge then does not delay the next second.
constexpr int max_rewind_thread_count = 4;
constexpr Duration heap_trim_interval = 60s;

class ThreadedJobRunner : public JobRunner {
 public:
  ThreadedJobRunner(EventLoop& loop, int thread_count, bool is_background)
      : loop_(loop), is_background_(is_background), workers_(thread_count) {}

  void start_job(const std::function<void()>& job, const Callback& callback) override {
    workers_.post_job([this, job, callback] {
      if (is_background_) set_background_priority();
      job();
      loop_.post([callback](TimePoint now) { callback(now, {}); });
    });
  }

 private:
  EventLoop& loop_;
  bool is_background_;
  WorkerPool workers_;
};

nlohmann::json describe_archive(const ArchiveNodeStatus& status, const FileDisk& disk) {
  nlohmann::json stages = nlohmann::json::array();
  for (const ArchiveStageStatus& stage : status.stages) {
    stages.push_back(describe_subscriber(stage.subscriber));
    stages.back().update({{"name", stage.name},
                          {"archive_lag_seconds", to_seconds(stage.lag)},
                          {"archive_gap_seconds", stage.missing_interval_count}});
  }
  const ArchiveServiceStatus& service = status.service;
  const Status& failure = service.write_status ? service.repair.sweep_status : service.write_status;
  return {{"stages", stages},
          {"error", failure ? "" : failure.error().message},
          {"is_writable", static_cast<bool>(service.write_status)},
          {"is_caught_up", service.repair.is_caught_up},
          {"lacks_copies", service.repair.lacks_copies},
          {"free_disk_bytes", disk.get_free_size()},
          {"pending_segment_count", service.pending_segment_count},
          {"lost_segment_count", service.repair.lost_count},
          {"reported_segments_total", service.reported_segment_count},
          {"rewind_reads_total", service.rewind_read_count},
          {"repaired_segments_total", service.repair.repaired_count},
          {"restored_manifest_entries_total", service.repair.restored_count},
          {"scrubbed_segments_total", service.scrub.verified_count},
          {"damaged_segments_total", service.scrub.damaged_count}};
}

}  // namespace

Status run_archive_role(RoleHost& host) {
  configure_heap();
  NodeProcess& process = host.get_process();
  ThreadedJobRunner jobs(process.get_loop(), recording_thread_count, /*is_background=*/false);
  // This many pack seconds, and as many encrypt them.
  const int rewind_thread_count = std::min(count_available_cores(), max_rewind_thread_count);
  ThreadedJobRunner rewind_jobs(process.get_loop(), rewind_thread_count, /*is_background=*/true);
  Network& network = process.get_network();
  FileDisk disk(process.get_loop(), process.get_data_directory(), reserved_disk_size);
  FileDisk rewind_disk(process.get_loop(), process.get_data_directory(), reserved_disk_size);
  RemoteStore store(network, process.get_config().get_advertised_addresses(Role::Control));
  NodeConnectivity& connectivity = host.get_connectivity();
  ArchiveNode node(connectivity.get_transport(), connectivity.get_http_client(), store, disk,
                   {.name = process.get_node().name,
                    .timebase = host.get_timebase_options(),
                    .seed = generate_run_seed(),
                    .signer = process.get_signer(),
                    .jobs = &jobs,
                    .rewind = {&rewind_jobs, &rewind_disk}});
  network.add_route(archive_routes::prefix, {Role::Archive, Role::Operator},
                    std::bind_front(&ArchiveNode::handle_request, &node));
  const auto viewings = serve_viewing_records(process);
  const ViewingCopier viewing_copier = start_viewing_copier(host, *viewings);
  network.add_route(rewind_routes::prefix, {Role::Relay},
                    std::bind_front(&ArchiveNode::handle_request, &node));
  for (int index = 0; index < rewind_thread_count; ++index)
    network.add_bulk_thread(set_background_priority);
  // Each packing thread allocates in an arena of its own, which would keep its largest share of the
  // rewind cache (journal/soak.md). A background thread must not hold the other arenas' locks.
  std::uint64_t trimmed_read_count = 0;
  const auto trim_timer =
      process.get_loop().start_periodic_timer(heap_trim_interval, [&](TimePoint) {
        const std::uint64_t read_count = node.get_status().service.rewind_read_count;
        if (std::exchange(trimmed_read_count, read_count) != read_count)
          jobs.start_job([] { malloc_trim(0); }, [](TimePoint, const Status&) {});
      });
  host.run_role(node, [&](TimePoint) {
    nlohmann::json description = describe_archive(node.get_status(), disk);
    if (description["error"].get<std::string>().empty())
      description["error"] = viewings->get_error();
    return description;
  });
  process.get_loop().cancel_timer(trim_timer);
  return {};
}

}  // namespace voxcast
