#include "node/role_host.h"

#include <spdlog/spdlog.h>

#include "control/control_routes.h"
#include "control/json_types.h"
#include "control/revocations.h"
#include "node/cache_files.h"
#include "node/wall_clock.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr const char* timebase_file_name = "timebase.json";
constexpr const char* outbound_only_file_name = "outbound_only.json";
constexpr Duration write_retry_interval = 250ms;
constexpr Duration stage_state_check_interval = 100ms;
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

void log_refused_revocations(std::size_t ticket_count) {
  spdlog::warn(
      "etcd lacks {} of the revoked_tickets in membership.json, and takes unsigned ones only at "
      "this node's "
      "first start; repeat them with `voxcast ticket revoke`",
      ticket_count);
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
      follower_(process.get_network(), get_rotated_control_addresses(process),
                make_node_record(process.get_node()),
                load_membership(process.get_data_directory(),
                                make_initial_membership(process.get_config())),
                {.handle_change = [this] { handle_membership_change(); },
                 .get_cluster_time =
                     [this] { return role_->timebase.find_cluster_time(get_monotonic_time()); },
                 .check_replacement = std::bind_front(&NodeProcess::check_name_is_unique, &process),
                 .handle_refused_revocations = log_refused_revocations,
                 .handle_poll_error = log_poll_error}),
      connectivity_(process, get_rotated_control_addresses(process), load_outbound_only(process),
                    [this](bool is_outbound_only) {
                      save_file(outbound_only_file_name, dump_json(is_outbound_only));
                    }),
      control_nodes_(process.get_network(), get_rotated_control_addresses(process), Role::Control) {
  timebase_options_.store = this;
  process_.get_loop().add_state_machine(follower_);
}

RoleHost::~RoleHost() {
  if (revocation_catch_up_) process_.get_loop().remove_state_machine(*revocation_catch_up_);
  process_.get_loop().remove_state_machine(follower_);
}

void RoleHost::run_callbacks(const RoleCallbacks& role) {
  role_ = &role;
  EventLoop& loop = process_.get_loop();
  connectivity_.set_handler(role.handler);
  connectivity_.set_membership(get_membership());
  process_.serve_status([this](TimePoint now) {
    save_stage_states();
    return get_status(now);
  });
  loop.start_periodic_timer(stage_state_check_interval, [this](TimePoint) { save_stage_states(); });
  const SnapshotSigner verifier{.is_control_signature = std::bind_front(
                                    &Network::verify_control_signature, &process_.get_network())};
  process_.get_network().add_route(
      control_routes::add_signed_revocations, {Role::Operator},
      [this, verifier](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
        const Status status = follower_.add_signed_revocations({request.body}, verifier);
        respond(status ? HttpResponse() : make_http_response(status.error()));
      });
  process_.get_network().add_route(
      control_routes::get_cached_membership, {Role::Operator, Role::Relay},
      [this](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
        respond({.body = request.body.empty() ? format_membership_json(follower_.get_snapshot())
                                              : format_peer_revocations(follower_, request.body)});
      });
  if (process_.get_node().role == Role::Relay) {
    loop.add_state_machine(revocation_catch_up_.emplace(process_.get_network(), follower_,
                                                        process_.get_node().name, verifier,
                                                        [this] { update_role_membership(); }));
  }
  update_role_membership();
  loop.start_periodic_timer(write_retry_interval,
                            [this](TimePoint) { file_writer_.retry_failed_writes(); });
  loop.start_periodic_timer(host_address_check_interval, [this](TimePoint) {
    host_address_file_.save_if_changed(file_writer_);
  });
  if (process_.get_node().role == Role::Encoder) {
    loop.start_periodic_timer(control_routes::time_report_interval,
                              std::bind_front(&RoleHost::report_cluster_time, this));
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

void RoleHost::handle_membership_change() {
  const MembershipSnapshot& snapshot = follower_.get_snapshot();
  spdlog::info("membership revision {} has {} nodes and {} stages", snapshot.revision,
               snapshot.membership.nodes.size(), snapshot.get_current_membership().stages.size());
  connectivity_.set_membership(get_membership());
  update_role_membership();
  if (handle_membership_) handle_membership_(get_membership());
  if (follower_.is_cacheable())
    save_membership(file_writer_, process_.get_data_directory(), follower_.get_cache());
}

// A relay without a membership has no timebase, so it admits no viewer.
void RoleHost::update_role_membership() {
  if (!revocation_catch_up_ || revocation_catch_up_->is_complete())
    role_->set_membership(get_monotonic_time());
}

void RoleHost::save_stage_states() {
  if (!list_stage_states_ || role_ == nullptr) return;
  for (const auto& [name, state] : list_stage_states_()) follower_.merge_applied_state(name, state);
}

nlohmann::json RoleHost::get_status(TimePoint now) const {
  const bool is_synchronized = role_->timebase.is_synchronized();
  nlohmann::json status = {{"is_ready", is_synchronized && !is_draining_},
                           {"is_draining", is_draining_},
                           {"is_outbound_only", connectivity_.is_outbound_only()},
                           {"has_control_connection", follower_.is_connected()}};
  const UdpCounters& udp = process_.get_network().get_udp_counters();
  status["udp"] = {{"send_errors_total", udp.send_error_count.load()},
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
      control_nodes_.call_any_node({control_routes::report_cluster_time, dump_json(*time)}),
      [this](const Result<std::string>&) { is_reporting_time_ = false; });
}

}  // namespace voxcast
