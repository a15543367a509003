#include "archive/archive_node.h"
#include "config/cluster_config.h"
#include "control/control_service.h"
#include "control/remote_store.h"
#include "harness/simulator/roles/role_process.h"
#include "harness/simulator/roles/unsigned_verifier.h"
#include "relay/relay_node.h"
#include "relay/rewind/part_fetcher.h"

namespace voxcast::simulation {
namespace {

class MeteredVerifier : public UnsignedVerifier {
 public:
  explicit MeteredVerifier(Machine& machine) : machine_(machine) {}

  TicketVerdict verify_ticket(std::string_view token) const override {
    machine_.charge_operation(CpuOperation::TicketCheck);
    return UnsignedVerifier::verify_ticket(token);
  }

 private:
  Machine& machine_;
};

AdmissionOptions make_admission_options(const ScaleSpec& scale) {
  const RelayConfig config{.thread_count = scale.relay_core_count.value_or(1)};
  return {.egress_mbps = scale.relay_egress_mbps,
          .max_viewer_count = config.get_max_viewer_count()};
}

class RelayProcess : public RoleProcess {
 public:
  explicit RelayProcess(SimulatedNode& node)
      : RoleProcess(node),
        verifier_(node.machine),
        relay_(transport, verifier_,
               {.name = node.plan.name,
                .admission = make_admission_options(node.environment.plan.scale),
                .timebase = get_timebase_options(),
                .seed = node.get_run_random().draw_bits(),
                .log = &get_log_replica(),
                .part_cache = &part_cache_}) {
    start_role(relay_);
    if (!node.environment.plan.scenario.has_rewind()) return;
    add_state_machine(fetch_timer_);
    add_state_machine(part_fetcher_);
  }

  RelayStatus get_status() const { return relay_.get_status(); }
  const FrameTimingLog* find_timing_log() const override { return &relay_.get_timing_log(); }
  std::optional<StageState> find_stage_state(const StageName& name) const override {
    return find_state_in_status(relay_.get_status(), name);
  }

 private:
  MeteredVerifier verifier_;
  TaskTimer fetch_timer_;
  PartCache part_cache_{static_cast<std::size_t>(RelayConfig{}.rewind_cache_mib) << 20,
                        [this](const PartFetch& fetch) {
                          fetch_timer_.start_timer(0us, [this, fetch](TimePoint now, const Error&) {
                            part_fetcher_.start_fetch(now, fetch);
                          });
                        }};
  PartFetcher part_fetcher_{http, part_cache_};
  RelayNode relay_;
};

class ArchiveProcess : public RoleProcess {
 public:
  explicit ArchiveProcess(SimulatedNode& node)
      : RoleProcess(node),
        store_(http, get_control_addresses()),
        archive_(transport, http, store_, node.disk,
                 {.name = node.plan.name,
                  .timebase = get_timebase_options(),
                  .seed = node.get_run_random().draw_bits()}) {
    http.set_handler(std::bind_front(&ArchiveNode::handle_request, &archive_));
    start_role(archive_);
  }

 private:
  RemoteStore store_;
  ArchiveNode archive_;
};

class ControlProcess : public Process {
 public:
  explicit ControlProcess(SimulatedNode& node)
      : Process(node.endpoint),
        store_(node.environment.etcd, node.endpoint),
        service_(store_, {.name = node.plan.name,
                          .configuration = node.environment.initial_membership,
                          .signer = make_simulated_signer(Role::Control, node.plan.name),
                          .seed = node.get_run_random().draw_bits(),
                          .get_wall_time = [&node] { return node.get_wall_time(); },
                          .client = &http}) {
    add_state_machine(service_);
    http.set_handler([this](TimePoint, HttpRequest request, HttpResponder responder) {
      service_.handle_request(std::move(request), std::move(responder));
    });
  }

 private:
  SimulatedStore store_;
  ControlService service_;
};

}  // namespace

std::unique_ptr<Process> make_node_process(SimulatedNode& node) {
  switch (node.plan.role) {
    case Role::Rig:
      return make_rig_process(node);
    case Role::Encoder:
      return make_encoder_process(node);
    case Role::Relay:
      return std::make_unique<RelayProcess>(node);
    case Role::Archive:
      return std::make_unique<ArchiveProcess>(node);
    default:
      return std::make_unique<ControlProcess>(node);
  }
}

std::pair<int, int> count_relay_stages(const Process& relay_process) {
  int received_count = 0, unused_count = 0;
  for (const RelayStageStatus& stage :
       dynamic_cast<const RelayProcess&>(relay_process).get_status().stages) {
    if (stage.subscriber.level == SubscriptionLevel::None) continue;
    ++received_count;
    unused_count +=
        stage.children.empty() && stage.audience.viewer_count + stage.audience.standby_count == 0;
  }
  return {received_count, unused_count};
}

}  // namespace voxcast::simulation
