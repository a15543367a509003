#include "node/role_host.h"

#include <spdlog/spdlog.h>

#include "control/control_routes.h"
#include "control/json_types.h"
#include "control/log/log_peers.h"
#include "control/stage_routes.h"
#include "node/cache_files.h"
#include "node/wall_clock.h"
#include "runtime/clock.h"
#include "runtime/media_priority.h"

namespace voxcast {
namespace {

constexpr const char* timebase_file_name = "timebase.json";
constexpr const char* outbound_only_file_name = "outbound_only.json";
constexpr Duration write_retry_interval = 250ms;
constexpr Duration host_address_check_interval = 1s;
// A subscriber with nowhere else to go never leaves.
constexpr Duration drain_timeout = 5s;

TimebaseOptions load_timebase_options(const NodeProcess& process) {
  TimebaseOptions options{.wall_clock_offset = read_wall_clock_offset().min,
                          .time_service = make_time_service_options(process.get_node())};
  if (const auto file = load_cache_file(process.get_data_directory() / timebase_file_name,
                                        parse_json_value<ClusterTime>))
    options.persisted_time = file->first;
  return options;
}

bool load_outbound_only(const NodeProcess& process) {
  const auto file = load_cache_file(process.get_data_directory() / outbound_only_file_name,
                                    parse_json_value<bool>);
  return file && file->first;
}

std::vector<Address> get_rotated_control_addresses(const NodeProcess& process) {
  std::vector<Address> addresses = process.get_config().get_advertised_addresses(Role::Control);
  // Spreads the nodes over the control nodes.
  std::ranges::rotate(addresses, addresses.begin() + generate_run_seed() % addresses.size());
  return addresses;
}

void log_poll_error(const Error& error) {
  spdlog::info("no control node supplies the membership: {}", error.message);
}

}  // namespace

RoleHost::RoleHost(NodeProcess& process)
    : process_(process),
      timebase_options_(load_timebase_options(process)),
      file_writer_([](const Error& error) { spdlog::warn("{}; retrying", error.message); }),
      host_address_file_(process.get_data_directory(), get_resolver(process.get_loop())),
      log_files_(process.get_data_directory(),
                 [](const Error& error) { spdlog::warn("{}", error.message); }),
      follower_(process.get_network(),
                {.control_addresses = get_rotated_control_addresses(process),
                 .own_record = make_node_record(process.get_node()),
                 .configuration = make_initial_membership(process.get_config()),
                 .signer = process.get_signer(),
                 .saved = {log_files_.take_loaded_batches(),
                           load_legacy_membership(process.get_data_directory())},
                 .storage = &log_files_,
                 .handle_change = [this] { handle_membership_change(); },
                 .check_replacement = std::bind_front(&NodeProcess::check_name_is_unique, &process),
                 .handle_import =
                     [this] {
                       log_files_.run_when_saved(std::bind_front(remove_legacy_membership,
                                                                 process_.get_data_directory()));
                     },
                 .handle_poll_error = log_poll_error}),
      connectivity_(process, get_rotated_control_addresses(process), load_outbound_only(process),
                    [this](bool is_outbound_only) {
                      save_file(outbound_only_file_name, dump_json(is_outbound_only));
                    }),
      control_nodes_(process.get_network(), get_rotated_control_addresses(process), Role::Control) {
  timebase_options_.store = this;
  process_.get_loop().add_state_machine(follower_);
}

RoleHost::~RoleHost() { process_.get_loop().remove_state_machine(follower_); }

void RoleHost::run_callbacks(const RoleCallbacks& role) {
  role_ = &role;
  EventLoop& loop = process_.get_loop();
  const Role own_role = process_.get_node().role;
  LogPeers log_peers(connectivity_.get_role_transport(), role.handler, follower_.get_replica(),
                     own_role);
  connectivity_.set_handler(log_peers);
  connectivity_.set_membership(get_membership());
  process_.serve_status(std::bind_front(&RoleHost::get_status, this));
  add_log_routes();
  if (own_role == Role::Relay) {
    is_fetching_peer_logs_ = true;
    tasks_.start_task(follower_.fetch_peer_logs(), [this](const Status&) {
      is_fetching_peer_logs_ = false;
      update_role_membership();
    });
  }
  update_role_membership();
  loop.start_periodic_timer(write_retry_interval, [this](TimePoint) {
    file_writer_.retry_failed_writes();
    log_files_.retry_failed_writes();
  });
  loop.start_periodic_timer(host_address_check_interval, [this](TimePoint) {
    host_address_file_.save_if_changed(file_writer_);
  });
  if (process_.get_node().role == Role::Encoder) {
    loop.start_periodic_timer(stage_routes::time_report_interval,
                              std::bind_front(&RoleHost::report_cluster_time, this));
  }
  if (own_role == Role::Rig || own_role == Role::Encoder || own_role == Role::Relay) {
    loop.start_periodic_timer(RealTimeMonitor::update_interval,
                              [monitor = RealTimeMonitor()](TimePoint now) mutable {
                                monitor.update_permission(now);
                                apply_media_priority(MediaPriority::EventLoop);
                              });
  }
  spdlog::info("listening on {}", format_address(process_.get_node().listen));
  loop.run();

  spdlog::info("draining");
  is_draining_ = true;
  role.start_drain(get_monotonic_time());
  const bool is_drained = loop.run_until(role.is_drained, drain_timeout);
  save_time(role.timebase.get_time_to_persist(get_monotonic_time()));
  spdlog::info(is_drained ? "drained" : "stopping before the drain is complete");
  role_ = nullptr;
}

void RoleHost::add_log_routes() {
  Network& network = process_.get_network();
  const auto serve_request = [this](TimePoint, HttpRequest request, HttpResponder responder) {
    follower_.handle_request(std::move(request), std::move(responder));
  };
  for (const char* target : {control_routes::get_cached_membership, control_routes::export_records})
    network.add_route(target, {Role::Operator}, serve_request);
  for (const char* target : {control_routes::poll_log, control_routes::await_command})
    network.add_route(target, {Role::Operator, Role::Relay}, serve_request);
}

void RoleHost::handle_membership_change() {
  if (role_ == nullptr) return;
  const Membership& membership = get_membership();
  spdlog::info("membership revision {} has {} nodes and {} stages",
               follower_.get_log().get_change_count(), membership.nodes.size(),
               membership.stages.size());
  connectivity_.set_membership(membership);
  update_role_membership();
  for (const auto& handle_membership : membership_handlers_) handle_membership(membership);
}

// A relay without a membership has no timebase, so it admits no viewer.
void RoleHost::update_role_membership() {
  if (!is_fetching_peer_logs_) role_->set_membership(get_monotonic_time());
}

nlohmann::json RoleHost::get_status(TimePoint now) const {
  const bool is_synchronized = role_->timebase.is_synchronized();
  nlohmann::json status = {{"is_ready", is_synchronized && !is_draining_},
                           {"is_draining", is_draining_},
                           {"is_outbound_only", connectivity_.is_outbound_only()},
                           {"has_control_connection", follower_.is_connected()}};
  status["has_unsigned_records"] = follower_.has_unsigned_records();
  status["revoked_ticket_count"] = follower_.get_log().get_revocations().count_revocations();
  const UdpCounters& udp = process_.get_network().get_udp_counters();
  status["udp"] = {{"sent_bytes_total", udp.sent_size.load()},
                   {"send_errors_total", udp.send_error_count.load()},
                   {"receive_drops_total", udp.receive_drop_count.load()}};
  if (is_synchronized)
    status["cluster_time_seconds"] =
        to_seconds(role_->timebase.get_cluster_time(now).time_since_epoch());
  const TimeService& time_service = role_->timebase.get_time_service();
  status["time_service"] = get_time_service_state_name(time_service.get_state(now));
  if (const std::optional<OffsetRange> utc_offset = time_service.find_utc_offset(now))
    status["time_service_error_seconds"] = to_seconds(utc_offset->get_width() / 2);
  if (role_->get_details) status.update(role_->get_details(now));
  return status;
}

void RoleHost::save_time(ClusterTime time) {
  ++pending_time_write_count_;
  save_file(timebase_file_name, dump_json(time));
  file_writer_.run_after_writes([this] { --pending_time_write_count_; });
}

void RoleHost::save_file(const char* file_name, std::string contents) {
  file_writer_.save_file(process_.get_data_directory() / file_name, std::move(contents));
}

// Lets the control nodes date an operator's command while no node runs.
void RoleHost::report_cluster_time(TimePoint now) {
  const std::optional<ClusterTime> time = role_->timebase.find_cluster_time(now);
  if (!time || !follower_.is_connected() || std::exchange(is_reporting_time_, true)) return;
  tasks_.start_task(
      control_nodes_.call_any_node({stage_routes::report_cluster_time, dump_json(*time)}),
      [this](const Result<std::string>&) { is_reporting_time_ = false; });
}

}  // namespace voxcast
