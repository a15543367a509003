#include "harness/simulator/roles/simulated_node.h"

#include "harness/scenario/plan/server_resources.h"

namespace voxcast::simulation {
namespace {

constexpr UniformRange server_clock_offset_s{0, 1e6};
constexpr UniformRange server_clock_drift_ppm{-30, 30};  // An undisciplined crystal.

LocalClock draw_clock(const NodePlan& plan) {
  Random random = Random(plan.seed).derive_stream("clock");
  const Duration offset = from_seconds(draw_value(random, server_clock_offset_s));
  return LocalClock(offset, plan.role == Role::Rig ? plan.clock_drift_ppm
                                                   : draw_value(random, server_clock_drift_ppm));
}

}  // namespace

std::vector<Address> get_node_addresses(const Plan& plan, const std::vector<int>& node_indices) {
  std::vector<Address> addresses;
  for (const int node_index : node_indices) {
    addresses.push_back(get_simulated_address(plan.nodes[node_index].name));
  }
  return addresses;
}

DocumentSigner make_simulated_signer(Role role, const NodeName& name) {
  constexpr std::size_t signature_size = 520;
  const auto sign_text = [role, name](std::string_view text) {
    std::string signature = static_cast<char>(role) + name + '\0' +
                            std::to_string(Random(0).derive_stream(text).draw_bits());
    signature.resize(signature_size);
    return Result(signature);
  };
  const auto verify_text = [](std::string_view text,
                              std::string_view signature) -> Result<CertificateIdentity> {
    if (signature.size() == signature_size) {
      const CertificateIdentity signer{static_cast<Role>(signature[0]),
                                       NodeName(signature.substr(1, signature.find('\0', 1) - 1))};
      if (*make_simulated_signer(signer.role, signer.name).sign_text(text) == signature)
        return signer;
    }
    return make_error(ErrorCode::PermissionDenied, "the document's signature is invalid");
  };
  return {sign_text, verify_text};
}

SimulatedNode::SimulatedNode(Kernel& kernel, Fabric& fabric, const ClusterEnvironment& environment,
                             int node_index)
    : environment(environment),
      plan(environment.plan.nodes[node_index]),
      wall_clock_offset(environment.plan.first_timestamp.time_since_epoch() +
                        draw_wall_clock_error(environment.plan.scenario, plan)),
      machine(kernel, draw_clock(plan)),
      endpoint(fabric, machine, {plan.name, plan.role, node_index, plan.region_index}),
      disk(endpoint, Random(plan.seed).derive_stream("disk")) {
  // An encoder has one event loop, and gives its other threads to EncoderCores.
  if (const std::optional<int> core_count = find_core_count(environment.plan.scale, plan.role))
    machine.start_metering(plan.role == Role::Relay ? *core_count : 1);
}

Duration SimulatedNode::get_cpu_time() const {
  double time_ns = 0;
  for (std::size_t index = 0; index < std::size(cpu_costs); ++index)
    time_ns += machine.get_operation_counts()[index] * cpu_costs[index].nanoseconds;
  return from_seconds(1e-9 * time_ns);
}

}  // namespace voxcast::simulation
