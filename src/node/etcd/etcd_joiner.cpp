#include "node/etcd/etcd_joiner.h"

#include <algorithm>
#include <set>

#include "control/json_types.h"

namespace voxcast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdMemberState, name, run_id, cluster_token, has_data,
                                   is_damaged, is_running, has_quorum, log_position, revision,
                                   cluster_id, requester_address, is_disk_unwritable)

namespace {

using Json = nlohmann::json;

struct EtcdMember {
  std::string id;
  std::string peer_url;
  NodeName name;  // Empty until the member has started.
};

Result<std::vector<EtcdMember>> parse_members(const Result<std::string>& body) {
  VOXCAST_RETURN_IF_ERROR(body);
  return convert_json(*body, [](const Json& json) {
    std::vector<EtcdMember> members;
    for (const Json& member : json.at("members"))
      members.push_back({member.at("ID"), member.at("peerURLs").at(0), member.value("name", "")});
    return members;
  });
}

Task<Result<EtcdMemberState>> fetch_state(HttpClient& client, Address address) {
  const Result<std::string> body =
      co_await call_node(client, address, Role::Control, {.target = etcd_state_route});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  co_return convert_json(*body, [](const Json& json) { return json.get<EtcdMemberState>(); });
}

Task<Result<std::string>> call_member_api(HttpClient& client, const Address& address,
                                          const std::string& operation, const Json& body) {
  return call_node(client, address, Role::Control,
                   {etcd_member_route + operation, dump_json(body)});
}

}  // namespace

std::string get_etcd_peer_url(const NodeConfig& node) {
  return "https://" + format_address(node.control.get_advertised_address());
}

std::string format_member_state(const EtcdMemberState& state) { return dump_json(state); }

EtcdJoiner::EtcdJoiner(NodeProcess& process, TaskTimer& timer)
    : process_(process),
      client_(process.get_network()),
      timer_(timer),
      node_(process.get_node()),
      initial_cluster_(node_.name + "=" + get_etcd_peer_url(node_)) {
  for (const NodeConfig& other : process.get_config().nodes) {
    if (other.role != Role::Control || other.name == node_.name) continue;
    peer_nodes_.push_back(other);
    initial_cluster_ += "," + other.name + "=" + get_etcd_peer_url(other);
  }
}

Task<std::vector<Result<EtcdMemberState>>> EtcdJoiner::fetch_peer_states() {
  std::vector<Task<Result<EtcdMemberState>>> requests;
  for (const NodeConfig& peer : peer_nodes_)
    requests.push_back(fetch_state(client_, peer.get_advertised_address()));
  auto answers = co_await gather_results(timer_, std::move(requests));
  // A replacement at the same address may have another name, but no machine counts twice.
  std::set<NodeName> names = {node_.name};
  for (Result<EtcdMemberState>& answer : answers) {
    if (answer && !names.insert(answer->name).second)
      answer = make_error(ErrorCode::Conflict, answer->name + " answers at two control addresses");
  }
  co_return answers;
}

Task<Result<bool>> EtcdJoiner::check_recovery(EtcdMemberState member) {
  std::vector<EtcdMemberState> peers;
  for (const Result<EtcdMemberState>& answer : co_await fetch_peer_states()) {
    VOXCAST_CO_RETURN_IF_ERROR(answer);
    peers.push_back(*answer);
  }
  exclude_other_clusters(member, peers);
  co_return member.has_data&& may_recover(member, peers);
}

Task<std::vector<std::int64_t>> EtcdJoiner::fetch_peer_revisions() {
  std::vector<std::int64_t> revisions;
  for (const Result<EtcdMemberState>& answer : co_await fetch_peer_states()) {
    if (answer && answer->revision > 0) revisions.push_back(answer->revision);
  }
  co_return revisions;
}

Task<Result<EtcdStartPlan>> EtcdJoiner::plan_start(EtcdMemberState member,
                                                   bool forces_new_cluster) {
  const auto answers = co_await fetch_peer_states();
  std::vector<EtcdMemberState> peers;
  for (std::size_t index = 0; index < answers.size(); ++index) {
    if (!answers[index]) continue;
    if (answers[index]->has_quorum) {
      // A second node with this name would remove the first one's member, or add a voter.
      if (const Result<Address> address = parse_address(answers[index]->requester_address))
        VOXCAST_CO_RETURN_IF_ERROR(co_await process_.check_name_is_unique(*address));
      co_return co_await replace_member(peer_nodes_[index].get_advertised_address());
    }
    peers.push_back(*answers[index]);
  }
  if (!member.has_data && !forces_new_cluster) co_return plan_bootstrap(member, peers);
  exclude_other_clusters(member, peers);
  co_return forces_new_cluster ? plan_recovery(member, peers) : plan_resumption(member, peers);
}

Result<EtcdStartPlan> EtcdJoiner::plan_recovery(const EtcdMemberState& member,
                                                std::span<const EtcdMemberState> peers) const {
  for (const EtcdMemberState& peer : peers) {
    if (would_lose_peer_data(member, peer)) {
      return make_error(ErrorCode::Conflict,
                        peer.name + " has newer etcd data; pass --recover to that node instead");
    }
  }
  return EtcdStartPlan{EtcdStartPlan::Mode::Recover, initial_cluster_};
}

Result<EtcdStartPlan> EtcdJoiner::plan_resumption(const EtcdMemberState& member,
                                                  std::span<const EtcdMemberState> peers) const {
  if (peers.size() < peer_nodes_.size()) {
    return make_error(ErrorCode::Unavailable,
                      "etcd has no quorum; waiting for all control nodes, to find the newest data. "
                      "If one is permanently lost, restart another with --recover");
  }
  if (may_quarantine(member, peers)) return EtcdStartPlan{EtcdStartPlan::Mode::Quarantine};
  if (!member.has_data || !may_resume(member, peers))
    return make_error(ErrorCode::Unavailable,
                      "waiting until the other etcd members elect a leader");
  return EtcdStartPlan{EtcdStartPlan::Mode::Resume, initial_cluster_};
}

Result<EtcdStartPlan> EtcdJoiner::plan_bootstrap(const EtcdMemberState& member,
                                                 std::span<const EtcdMemberState> peers) const {
  const std::uint64_t cluster_token = compute_cluster_token(member, peers);
  // A peer that has already bootstrapped with these same processes has data, and this token.
  const auto is_new = [&](const EtcdMemberState& peer) {
    return peer.cluster_token == 0 ? !peer.has_data : peer.cluster_token == cluster_token;
  };
  if (member.cluster_token != 0 || std::ranges::count_if(peers, is_new) < std::ssize(peer_nodes_)) {
    return make_error(ErrorCode::Unavailable,
                      "this etcd member has no data; waiting until the other control nodes have "
                      "a quorum or all report that they have no data");
  }
  return EtcdStartPlan{EtcdStartPlan::Mode::Bootstrap, initial_cluster_, cluster_token};
}

Task<Status> EtcdJoiner::register_peer_url(Address etcd_address) {
  const std::string own_url = get_etcd_peer_url(node_);
  const auto members =
      parse_members(co_await call_member_api(client_, etcd_address, "list", Json::object()));
  VOXCAST_CO_RETURN_IF_ERROR(members);
  for (const EtcdMember& member : *members) {
    if (member.name != node_.name || member.peer_url == own_url) continue;
    const Json body = {{"ID", member.id}, {"peerURLs", Json::array({own_url})}};
    VOXCAST_CO_RETURN_IF_ERROR(co_await call_member_api(client_, etcd_address, "update", body));
  }
  co_return Status();
}

Task<Result<EtcdStartPlan>> EtcdJoiner::replace_member(Address peer_address) {
  const auto call_peer = [&](const std::string& operation, const Json& body) {
    return call_member_api(client_, peer_address, operation, body);
  };
  const std::string own_url = get_etcd_peer_url(node_);
  auto members = parse_members(co_await call_peer("list", Json::object()));
  VOXCAST_CO_RETURN_IF_ERROR(members);
  for (const EtcdMember& member : *members) {
    if (member.peer_url == own_url || member.name == node_.name)
      VOXCAST_CO_RETURN_IF_ERROR(co_await call_peer("remove", {{"ID", member.id}}));
  }
  members = parse_members(co_await call_peer("add", {{"peerURLs", Json::array({own_url})}}));
  VOXCAST_CO_RETURN_IF_ERROR(members);

  // etcd matches the other members by URL, so their ids serve as names.
  EtcdStartPlan plan{EtcdStartPlan::Mode::Join, node_.name + "=" + own_url};
  for (const EtcdMember& member : *members) {
    if (member.peer_url != own_url) plan.initial_cluster += "," + member.id + "=" + member.peer_url;
  }
  co_return plan;
}

}  // namespace voxcast
