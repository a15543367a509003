#include "node/status_group.h"

#include <algorithm>
#include <map>

#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

// The members are in the region of the relay that asks them.
constexpr Duration member_timeout = 700ms;

struct GroupMember {
  NodeName name;
  Address address;
  static auto get_fields(auto& self) { return std::tie(self.name, self.address); }
};

using Statuses = std::vector<Result<std::string>>;

// indices refers to nodes and statuses.
struct GroupQuery {
  Task<Status> fetch_status(std::size_t index) {
    const HttpCall call{status_route, "", timeout};
    statuses[index] = co_await call_node(client, nodes[index], call);
    co_return Status();
  }

  Task<Status> fetch_group(std::vector<std::size_t> indices) {
    std::vector<GroupMember> members;
    members.reserve(indices.size());
    for (const std::size_t index : indices)
      members.push_back({nodes[index].name, nodes[index].address});
    const HttpCall call{group_status_route, serialize_fields(members), timeout};
    auto answers = parse_fields<std::vector<std::optional<std::string>>>(
        co_await call_node(client, nodes[indices.front()], call));
    std::vector<Task<Status>> fetches;
    for (std::size_t position = 0; position < indices.size(); ++position) {
      if (answers && position < answers->size() && (*answers)[position]) {
        statuses[indices[position]] = *std::move((*answers)[position]);
      } else {
        fetches.push_back(fetch_status(indices[position]));
      }
    }
    co_await gather_results(timer, std::move(fetches));
    co_return Status();
  }

  HttpClient& client;
  TaskTimer& timer;
  const std::vector<NodeRecord>& nodes;
  Duration timeout;
  Statuses statuses{nodes.size(), make_error(ErrorCode::Timeout, "no answer in time")};
};

}  // namespace

Task<Result<std::string>> serve_group_status(HttpClient& client, TaskTimer& timer,
                                             std::string body) {
  const auto members = parse_fields<std::vector<GroupMember>>(std::move(body));
  VOXCAST_CO_RETURN_IF_ERROR(members);
  if (members->size() > max_status_group_size) {
    co_return make_error(ErrorCode::InvalidInput,
                         "the group has " + std::to_string(members->size()) +
                             " members; expected at most " + std::to_string(max_status_group_size));
  }
  std::vector<Task<Result<std::string>>> calls;
  for (const GroupMember& member : *members) {
    calls.push_back(call_node(client, member.address, Role::Relay,
                              {member_status_route, "", member_timeout, member.name}));
  }
  std::vector<std::optional<std::string>> answers;
  for (Result<std::string>& status : co_await gather_results(timer, std::move(calls)))
    answers.push_back(status ? std::optional(*std::move(status)) : std::nullopt);
  co_return serialize_fields(answers);
}

Task<Statuses> fetch_statuses(HttpClient& client, TaskTimer& timer, std::vector<NodeRecord> nodes,
                              Duration timeout) {
  GroupQuery query{client, timer, nodes, timeout};
  const bool uses_groups = std::cmp_greater(
      std::ranges::count(nodes, Role::Relay, &NodeRecord::role), max_status_group_size);
  std::vector<Task<Status>> fetches;
  std::map<std::string, std::vector<std::size_t>> groups_by_region;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!uses_groups || nodes[index].role != Role::Relay) {
      fetches.push_back(query.fetch_status(index));
      continue;
    }
    std::vector<std::size_t>& group = groups_by_region[nodes[index].region];
    group.push_back(index);
    if (group.size() == max_status_group_size)
      fetches.push_back(query.fetch_group(std::exchange(group, {})));
  }
  for (auto& [region, group] : groups_by_region) {
    if (!group.empty()) fetches.push_back(query.fetch_group(std::move(group)));
  }
  co_await gather_results(timer, std::move(fetches));
  co_return std::move(query.statuses);
}

}  // namespace voxcast
