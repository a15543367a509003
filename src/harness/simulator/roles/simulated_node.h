#pragma once

#include "control/log/log_replica.h"
#include "control/membership_json.h"
#include "harness/scenario/faults/fault_injector.h"
#include "harness/scenario/quality/content_catalog.h"
#include "harness/simulator/storage/etcd_model.h"
#include "harness/simulator/storage/simulated_disk.h"

namespace voxcast::simulation {

// What every node's process is configured with.
struct ClusterEnvironment {
  const Plan& plan;
  const ContentCatalog& catalog;
  EtcdModel& etcd;
  Membership initial_membership;
};

std::vector<Address> get_node_addresses(const Plan& plan, const std::vector<int>& node_indices);

// A signature has the real size and names its signer, but anyone could compute it.
DocumentSigner make_simulated_signer(Role role, const NodeName& name);

// One server of the plan: the state that outlives its processes.
struct SimulatedNode {
  SimulatedNode(Kernel& kernel, Fabric& fabric, const ClusterEnvironment& environment,
                int node_index);

  // Returns a generator that differs for each run of the node's process.
  Random get_run_random() const {
    return Random(plan.seed).derive_stream(endpoint.get_run_index());
  }

  Duration get_wall_time() const { return std::max(0us, machine.get_time() + wall_clock_offset); }

  // Of a node with a core count, in all its runs.
  Duration get_cpu_time() const;

  const ClusterEnvironment& environment;
  const NodePlan& plan;
  NodeConditions conditions;
  Duration wall_clock_offset{};  // The wall clock minus run time.
  // The two files that every node keeps for its own restart.
  std::vector<CommandBatch> saved_batches;
  ClusterTime saved_cluster_time;

  std::vector<CaptureRecord> captures;  // Rigs only.
  // Encoders only: the tiles that it published, each with the stage's index and its capture's.
  std::vector<std::tuple<int, std::int64_t, SimulatedTile>> published_tiles;
  Duration encode_cpu_time{};        // Encoders only.
  std::optional<double> core_limit;  // Under cpu_limit: encoders, and relays with a core count.

  Machine machine;
  Endpoint endpoint;
  SimulatedDisk disk;
};

}  // namespace voxcast::simulation
