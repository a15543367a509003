#include "viewing/viewing_copier.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <set>
#include <utility>
#include <vector>

#include "cluster/topology.h"
#include "protocol/field_serialization.h"
#include "viewing/viewing_uploader.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 2s;
constexpr Duration show_list_timeout = 3s;
constexpr Duration page_timeout = 15s;
// Leaves most of both nodes' time to uploads and reports.
constexpr Duration full_page_delay = 200ms;

bool is_collector_of(const NodeName& name, const NodeName& relay, const Membership& archives) {
  std::vector<const NodeRecord*> nodes = rank_nodes(archives, Role::Archive, relay);
  nodes.resize(std::min(nodes.size(), viewing_copy_count));
  return std::ranges::count(nodes, name, &NodeRecord::name) > 0;
}

}  // namespace

ViewingCopier::ViewingCopier(EventLoop& loop, HttpClient& client, ViewingCollector& collector,
                             NodeName name, std::function<const Membership&()> get_membership)
    : loop_(loop),
      client_(client),
      collector_(collector),
      name_(std::move(name)),
      get_membership_(std::move(get_membership)) {
  loop_.add_state_machine(timer_);
  tasks_.start_task(copy_from_peers());
}

ViewingCopier::~ViewingCopier() { loop_.remove_state_machine(timer_); }

Task<Status> ViewingCopier::copy_from_peers() {
  std::set<NodeName> copied_names{name_};
  for (int quarantine_count = 0;;) {
    co_await timer_.sleep_for(check_interval);
    if (const int count = collector_.get_quarantine_count(); count != quarantine_count) {
      quarantine_count = count;
      copied_names = {name_};
    }
    const auto archives = std::make_shared<Membership>();
    std::ranges::copy_if(get_membership_().nodes, std::back_inserter(archives->nodes),
                         [](const NodeRecord& node) { return node.role == Role::Archive; });
    // is_collector_of() would reject every record.
    if (std::ranges::count(archives->nodes, name_, &NodeRecord::name) == 0) continue;
    for (const NodeRecord& peer : archives->nodes) {
      if (copied_names.contains(peer.name)) continue;
      if (co_await copy_from_peer(peer, archives)) copied_names.insert(peer.name);
    }
  }
}

Task<Status> ViewingCopier::copy_from_peer(NodeRecord peer,
                                           std::shared_ptr<const Membership> archives) {
  const HttpCall list_call{viewing_routes::list_shows, "", show_list_timeout};
  auto shows = parse_fields<std::vector<StoredShow>>(co_await call_node(client_, peer, list_call));
  VOXCAST_CO_RETURN_IF_ERROR(shows);
  std::ranges::sort(*shows, std::greater(), &StoredShow::end_time);
  for (const StoredShow& show : *shows) {
    for (ViewingQuery query{.show = show.key};;) {
      const HttpCall call{viewing_routes::find_records, serialize_fields(query), page_timeout};
      Result<std::string> page = co_await call_node(client_, peer, call);
      VOXCAST_CO_RETURN_IF_ERROR(page);
      Completion<ViewingCollector::CopyResult> completion;
      collector_.add_copied_page(
          std::move(*page),
          [name = name_, archives](const ViewingRecord& record) {
            return is_collector_of(name, record.relay, *archives);
          },
          completion.make_callback());
      const ViewingCollector::CopyResult last_record = co_await completion;
      VOXCAST_CO_RETURN_IF_ERROR(last_record);
      if (!*last_record) break;
      query.last_record = *last_record;
      co_await timer_.sleep_for(full_page_delay);
    }
  }
  co_return Status();
}

}  // namespace voxcast
