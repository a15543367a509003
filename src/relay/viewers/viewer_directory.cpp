#include "relay/viewers/viewer_directory.h"

#include <utility>

#include "cluster/topology.h"

namespace voxcast {
namespace {

constexpr std::size_t stage_list_header_size = 20;
constexpr std::size_t stages_per_message =
    (max_downlink_message_size - stage_list_header_size) / (max_name_size + 2);

RelayContact make_contact(const NodeRecord& node) {
  return {node.name, node.region, node.address, node.web_url};
}

// Equal on every relay, whatever its build.
template <typename Message>
std::uint32_t hash_message(const Message& message) {
  Random random(0);
  for (const std::uint8_t byte : serialize_message(message)) random = random.derive_stream(byte);
  return static_cast<std::uint32_t>(random.draw_bits());
}

// Updates list_size, the serialized size of list. Returns false if contact does not fit a message.
bool append_contact(const RelayContact& contact, RelayList& list, std::size_t& list_size) {
  Bytes bytes;
  ByteWriter writer(bytes);
  FieldCodec<RelayContact>::write_field(writer, contact);
  list_size += bytes.size();
  // The element count may take one more byte.
  if (list_size >= max_downlink_message_size) return false;
  list.other_relays.push_back(contact);
  return true;
}

}  // namespace

void ViewerDirectory::apply_configuration(const ShardConfiguration& configuration) {
  if (const auto previous = std::exchange(membership_, configuration.membership);
      previous != membership_ && (!previous || previous->nodes != membership_->nodes)) {
    apply_membership(*membership_);
  }
  std::vector<StageListEntry> stages;
  for (const ShardStage& stage : configuration.stages) {
    stages.push_back({stage.name, stage.state.state});
  }
  if (stages != stages_) stage_hash_ = hash_message(StageList{.stages = stages});
  stages_ = std::move(stages);
}

RelayList ViewerDirectory::draw_relay_list() {
  RelayList list{.directory_version = get_version(), .sender = own_contact_};
  const std::array samples = {shuffle_relays(local_relays_), shuffle_relays(remote_relays_)};
  std::size_t size = serialize_message(list).size();
  for (std::size_t index = 0; index < std::max(samples[0].size(), samples[1].size()); ++index) {
    for (const auto& sample : samples) {
      if (index < sample.size() && !append_contact(*sample[index], list, size)) return list;
    }
  }
  return list;
}

RelayList ViewerDirectory::make_relay_page(std::uint32_t first_index) const {
  if (first_index == DirectoryRequest::only_stages)
    return {.directory_version = get_version(), .sender = own_contact_};
  RelayList list{
      .directory_version = get_version(), .sender = own_contact_, .page = {{first_index}}};
  const std::size_t local_count = local_relays_.size();
  std::size_t size = serialize_message(list).size();
  for (std::size_t index = first_index; index < local_count + remote_relays_.size(); ++index) {
    const RelayContact& contact =
        index < local_count ? local_relays_[index] : remote_relays_[index - local_count];
    if (!append_contact(contact, list, size)) {
      list.page->is_last = list.other_relays.empty();
      return list;
    }
  }
  list.page->is_last = true;
  return list;
}

std::vector<StageList> ViewerDirectory::make_stage_lists(const Ticket& ticket) const {
  std::vector<StageList> lists(1);
  std::uint16_t stage_count = 0;
  for (const StageListEntry& stage : stages_) {
    if (!ticket.allows_stage(stage.name)) continue;
    if (lists.back().stages.size() == stages_per_message) {
      lists.push_back({.first_index = stage_count});
    }
    lists.back().stages.push_back(stage);
    ++stage_count;
  }
  for (StageList& list : lists) {
    list.directory_version = get_version();
    list.total_count = stage_count;
  }
  return lists;
}

std::optional<RelayContact> ViewerDirectory::draw_redirect(bool allows_other_region) {
  const std::size_t local_count = local_relays_.size();
  const std::size_t count =
      local_count + (allows_other_region || local_count == 0 ? remote_relays_.size() : 0);
  if (count == 0) return std::nullopt;
  const std::size_t index = random_.draw_index(count);
  return index < local_count ? local_relays_[index] : remote_relays_[index - local_count];
}

void ViewerDirectory::apply_membership(const Membership& membership) {
  if (const NodeRecord* self = find_node(membership, own_contact_.name)) {
    own_contact_ = make_contact(*self);
  }
  local_relays_.clear();
  remote_relays_.clear();
  RelayList all_relays;
  for (const NodeRecord& node : membership.nodes) {
    if (node.role != Role::Relay) continue;
    const RelayContact& contact = all_relays.other_relays.emplace_back(make_contact(node));
    if (node.name == own_contact_.name) continue;
    (node.region == own_contact_.region ? local_relays_ : remote_relays_).push_back(contact);
  }
  relay_hash_ = hash_message(all_relays);
}

std::vector<const RelayContact*> ViewerDirectory::shuffle_relays(
    const std::vector<RelayContact>& relays) {
  std::vector<const RelayContact*> sample;
  for (const RelayContact& relay : relays) sample.push_back(&relay);
  random_.shuffle_range(sample);
  return sample;
}

}  // namespace voxcast
