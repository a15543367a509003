// Prints the bytes and the CPU time of the command log on the production relay tree, with real
// signatures and without sockets. See journal/command-log.md.
#include <algorithm>
#include <deque>

#include <fmt/core.h>

#include "cluster/topology.h"
#include "control/log/command_log.h"
#include "control/log/stage_commands.h"
#include "core/random.h"
#include "runtime/cpu_time.h"

namespace voxcast {
namespace {

constexpr Duration wall_time = 1'800'000'000s;
constexpr int region_count = 5;

double measure_cpu_ms(auto&& function) {
  const Duration start_time = get_thread_cpu_time();
  function();
  return 1000 * to_seconds(get_thread_cpu_time() - start_time);
}

// Returns the size of batch on the wire.
std::size_t transfer_batch(const CommandBatch& batch, CommandLog& target) {
  const std::string bytes = serialize_fields(batch);
  if (const auto result = target.merge_batch(*parse_fields<CommandBatch>(bytes)); !result)
    throw std::runtime_error(result.error().message);
  return bytes.size();
}

std::size_t transfer_missing_batches(const CommandLog& source, CommandLog& target) {
  const CommandLog::Summary summary = target.get_summary();
  std::size_t size = serialize_fields(summary).size();
  for (const CommandBatch& batch : source.list_missing_batches(summary))
    size += transfer_batch(batch, target);
  return size;
}

Command make_revocation(Random& random) {
  return {.key = {CommandKind::Revocation, fmt::format("order-{:016x}", random.draw_bits())},
          .wall_time = wall_time,
          .payload = serialize_fields(Revocation{wall_time + 24h})};
}

Command make_registration(const NodeRecord& node) {
  return {.key = {CommandKind::Node, node.name},
          .wall_time = wall_time,
          .payload = serialize_fields(node.region) + serialize_fields(node.address) +
                     serialize_fields(node.web_url)};
}

NodeRecord make_relay(int index) {
  const std::string host = fmt::format("relay-{}.relays.example.com", index);
  return {.name = fmt::format("relay-{}", index),
          .region = fmt::format("region-{}", index % region_count),
          .address = {host, 7400},
          .web_url = "https://" + host};
}

// Each node pushes a new batch to the relays whose first or second parent it is.
class RelayTree {
 public:
  RelayTree(int relay_count, const DocumentSigner& signer) : store_(signer) {
    Membership membership{.nodes = {{"encoder-1", Role::Encoder}, {"encoder-2", Role::Encoder}},
                          .stages = {{"main"}}};
    for (int index = 0; index < relay_count; ++index) membership.nodes.push_back(make_relay(index));
    std::ranges::sort(membership.nodes, {}, &NodeRecord::name);
    for (const NodeRecord& node : membership.nodes) {
      logs_.emplace(node.name, signer);
      const auto candidates = compute_upstream_candidates(membership, "main", node.name);
      if (node.role == Role::Encoder) children_.emplace("", node.name);
      for (std::size_t index = 0; index < std::min<std::size_t>(candidates.size(), 2); ++index)
        children_.emplace(candidates[index].name, node.name);
    }
  }

  struct Cost {
    std::size_t size = 0;
    int hop_count = 0;
  };

  Cost publish_batch(const CommandBatch& batch) {
    Cost cost{transfer_batch(batch, store_)};
    std::size_t receiver_count = 0;
    for (std::deque<std::pair<NodeName, int>> senders{{"", 0}}; !senders.empty();
         senders.pop_front()) {
      const auto [sender, hop_count] = senders.front();
      cost.hop_count = hop_count;
      for (auto [child, end] = children_.equal_range(sender); child != end; ++child) {
        CommandLog& log = logs_.at(child->second);
        const bool is_new = !log.contains_command(batch.first_id);
        cost.size += transfer_batch(batch, log);
        if (is_new) senders.emplace_back(child->second, hop_count + 1);
        receiver_count += is_new;
      }
    }
    if (receiver_count != logs_.size()) throw std::runtime_error("a node did not get the batch");
    return cost;
  }

  const CommandLog& get_store() const { return store_; }

 private:
  CommandLog store_;
  std::map<NodeName, CommandLog> logs_;
  std::multimap<NodeName, NodeName> children_;  // The store's name is empty.
};

void measure_tree(int relay_count, const DocumentSigner& signer) {
  RelayTree tree(relay_count, signer);
  CommandAuthor author(1, signer);
  std::vector<Command> registrations;
  registrations.reserve(relay_count);
  for (int index = 0; index < relay_count; ++index)
    registrations.push_back(make_registration(make_relay(index)));
  tree.publish_batch(*author.sign_commands(registrations));

  const Command hold{{CommandKind::StageState, "main"},
                     {{2, 1}},
                     wall_time,
                     serialize_fields(StageCommand{StageState::Hold, {ClusterTime(wall_time)}})};
  RelayTree::Cost hold_cost;
  const double hold_ms =
      measure_cpu_ms([&] { hold_cost = tree.publish_batch(*author.sign_commands({hold})); });
  CommandLog new_relay(signer);
  const std::size_t join_size =
      tree.publish_batch(*author.sign_commands({make_registration(make_relay(relay_count))})).size +
      transfer_missing_batches(tree.get_store(), new_relay);
  fmt::print(
      "{:6} relays: a hold sends {:.2f} MB over {} hops, at {:.2f} ms a relay; a join {:.2f} MB\n",
      relay_count, 1e-6 * static_cast<double>(hold_cost.size), hold_cost.hop_count,
      hold_ms / relay_count, 1e-6 * static_cast<double>(join_size));
}

void measure_revocations(int revocation_count, const DocumentSigner& signer) {
  constexpr int repetition_count = 200;
  Random random(1);
  CommandAuthor author(1, signer);
  CommandLog store(signer), relay(signer);
  std::vector<Command> revocations(revocation_count);
  std::ranges::generate(revocations, [&] { return make_revocation(random); });
  transfer_batch(*author.sign_commands(revocations), store);
  std::size_t start_size = 0, size = 0;
  const double start_ms =
      measure_cpu_ms([&] { start_size = transfer_missing_batches(store, relay); });
  double total_ms = 0;
  for (int index = 0; index < repetition_count; ++index) {
    const CommandBatch batch = *author.sign_commands({make_revocation(random)});
    total_ms += measure_cpu_ms([&] { size = transfer_batch(batch, relay); });
  }
  fmt::print(
      "{:6} revocations: one more takes {} B and {:.2f} ms a relay; an empty relay {:.2f} MB and "
      "{:.0f} ms\n",
      revocation_count, size, total_ms / repetition_count, 1e-6 * static_cast<double>(start_size),
      start_ms);
}

}  // namespace
}  // namespace voxcast

int main() {
  using namespace voxcast;
  const CertifiedKey authority = *create_certificate_authority("benchmark");
  const DocumentSigner signer = make_document_signer(
      {authority.certificate_pem,
       *issue_certificate(authority, {Role::Control, "control-1", {"control-1.example.com"}})});
  for (const int relay_count : {100, 1000, 2000}) measure_tree(relay_count, signer);
  for (const int revocation_count : {1000, 20'000, 150'000})
    measure_revocations(revocation_count, signer);
}
