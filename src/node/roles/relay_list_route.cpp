#include "node/roles/relay_list_route.h"

#include "control/json_types.h"
#include "core/random.h"
#include "node/web_assets.h"

namespace voxcast {
namespace {

constexpr std::size_t max_origins_per_group = 16;

std::string format_relay_list(const Membership& membership, const std::string& region) {
  std::vector<const NodeRecord*> nodes;
  for (const NodeRecord& node : membership.nodes) {
    if (!node.web_url.empty()) nodes.push_back(&node);
  }
  Random(generate_run_seed()).shuffle_range(nodes);
  nlohmann::json list = {{"local", nlohmann::json::array()}, {"remote", nlohmann::json::array()}};
  for (const NodeRecord* node : nodes) {
    nlohmann::json& group = list[node->region == region ? "local" : "remote"];
    if (group.size() < max_origins_per_group) group.push_back(node->web_url);
  }
  return dump_json(list);
}

}  // namespace

void serve_relay_list(RoleHost& host) {
  const auto response = std::make_shared<HttpResponse>(HttpResponse{
      .headers = {{"Access-Control-Allow-Origin", "*"}, {"Cache-Control", short_cache_control}}});
  const auto update_list =
      [response, region = host.get_process().get_node().region](const Membership& membership) {
        response->body = format_relay_list(membership, region);
      };
  update_list(host.get_membership());
  host.add_membership_handler(update_list);
  host.get_process().get_network().add_web_route(
      "/relays.json", [response](TimePoint, const HttpRequest&, const HttpResponder& respond) {
        respond(*response);
      });
}

}  // namespace voxcast
