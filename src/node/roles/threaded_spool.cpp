#include "node/roles/threaded_spool.h"

#include <algorithm>

#include "runtime/clock.h"

namespace voxcast {
namespace {

// Above an archive node's reserve: on a shared file system, it needs space to empty the spool.
constexpr std::uint64_t reserved_disk_size = 1 << 30;
constexpr Duration status_interval = 500ms;
constexpr Duration flush_timeout = 3s;

}  // namespace

ThreadedSpool::ThreadedSpool(NodeProcess& process, const SpoolOptions& options)
    : disk_(loop_, process.get_data_directory(), reserved_disk_size), spool_(disk_, options) {
  EventLoop& main_loop = process.get_loop();
  const auto handle_request = [&](TimePoint, HttpRequest request, HttpResponder responder) {
    // The responder owns a socket, so it is moved back to main_loop and never copied.
    const auto respond = [&main_loop, responder = std::make_shared<HttpResponder>(
                                          std::move(responder))](HttpResponse response) {
      main_loop.post([responder = std::move(*responder), response = std::move(response)](
                         TimePoint) mutable { responder(std::move(response)); });
    };
    loop_.post([this, respond, request = std::move(request)](TimePoint now) {
      spool_.handle_request(now, request, respond);
    });
  };
  process.get_network().add_route(spool_routes::prefix, {Role::Archive}, handle_request);
  loop_.add_state_machine(spool_);
  loop_.start_periodic_timer(status_interval, [&](TimePoint) {
    SpoolStatus status = spool_.get_status();
    status.add_disk_limit(std::max(disk_.get_free_size(), reserved_disk_size) - reserved_disk_size);
    main_loop.post([this, status = std::move(status)](TimePoint) { status_ = status; });
  });
  thread_.emplace(loop_);
}

ThreadedSpool::~ThreadedSpool() {
  thread_.reset();
  spool_.start_flush(get_monotonic_time());
  if (spool_.is_writing()) loop_.run_until([this] { return !spool_.is_writing(); }, flush_timeout);
}

void ThreadedSpool::record_media(TimePoint now, RecordedMedia media) {
  loop_.post([this, now, media = std::move(media)](TimePoint) mutable {
    spool_.record_media(now, std::move(media));
  });
}

void ThreadedSpool::record_uptime(const StageName& stage, ClusterTime time) {
  loop_.post([this, stage, time](TimePoint) { spool_.record_uptime(stage, time); });
}

}  // namespace voxcast
