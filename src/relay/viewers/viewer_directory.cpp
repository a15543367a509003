#include "relay/viewers/viewer_directory.h"

#include <algorithm>
#include <utility>

#include "cluster/topology.h"
#include "protocol/handshake_claim.h"

namespace voxcast {
namespace {

constexpr std::size_t stage_list_header_size = 20;
constexpr std::size_t stages_per_message =
    (max_downlink_message_size - stage_list_header_size) / (max_name_size + 2);
// A viewer compares its version twice a second, unless its relay is overloaded.
constexpr std::size_t max_previous_version_count = 32;
// More contacts do not fit one RelayList.
constexpr std::size_t max_listed_relay_count = max_downlink_message_size / 8;
// For a viewer that is refused again. Otherwise any relay is drawn, since all nearby ones may be
// full.
constexpr double nearby_redirect_probability = 0.75;

RelayContact make_contact(const NodeRecord& node) {
  return {node.name, node.region, node.address, node.web_url};
}

std::map<NodeName, Bytes> serialize_contacts(const Membership& membership) {
  std::map<NodeName, Bytes> contacts;
  for (const NodeRecord& node : membership.nodes) {
    if (node.role != Role::Relay) continue;
    ByteWriter writer(contacts[node.name]);
    FieldCodec<RelayContact>::write_field(writer, make_contact(node));
  }
  return contacts;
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
    const std::uint32_t previous_relay_hash = relay_hash_;
    apply_membership(*membership_);
    if (previous && relay_hash_ != previous_relay_hash)
      record_changes(*previous, previous_relay_hash);
  }
  std::erase_if(source_candidates_, [&](const auto& entry) {
    return std::ranges::count(configuration.stages, entry.first, &ShardStage::id) == 0;
  });
  std::vector<StageListEntry> stages;
  for (const ShardStage& stage : configuration.stages) {
    stages.push_back({stage.name, stage.state.state});
  }
  if (stages != stages_) stage_hash_ = hash_message(StageList{.stages = stages});
  stages_ = std::move(stages);
}

RelayList ViewerDirectory::draw_relay_list() {
  RelayList list{.directory_version = get_version(), .sender = own_contact_};
  const std::array samples = {shuffle_relays(local_relays_), draw_remote_relays()};
  std::size_t size = serialize_message(list).size();
  for (std::size_t index = 0; index < std::max(samples[0].size(), samples[1].size()); ++index) {
    for (const auto& sample : samples) {
      if (index < sample.size() && !append_contact(*sample[index], list, size)) return list;
    }
  }
  return list;
}

// The top-level regions take turns, so a viewer that has reached a distant relay learns of its own
// region even if that is small.
std::vector<const RelayContact*> ViewerDirectory::draw_remote_relays() {
  std::vector<const RelayContact*> sample;
  std::vector<std::vector<std::size_t>*> groups;
  for (auto& [top_region, indexes] : remote_indexes_by_top_region_) groups.push_back(&indexes);
  random_.shuffle_range(groups);
  const std::size_t sample_size = std::min(remote_relays_.size(), max_listed_relay_count);
  for (std::size_t round = 0; sample.size() < sample_size; ++round) {
    for (std::vector<std::size_t>* indexes : groups) {
      if (round >= indexes->size()) continue;
      // A step of a Fisher-Yates shuffle.
      std::swap((*indexes)[round], (*indexes)[round + random_.draw_index(indexes->size() - round)]);
      sample.push_back(&remote_relays_[(*indexes)[round]]);
    }
  }
  return sample;
}

RelayList ViewerDirectory::make_relay_page(std::uint32_t first_index,
                                           std::uint64_t sample_id) const {
  if (first_index == DirectoryRequest::only_stages)
    return {.directory_version = get_version(), .sender = own_contact_};
  RelayList list{
      .directory_version = get_version(), .sender = own_contact_, .page = {{first_index}}};
  const std::vector<const RelayContact*> sample = select_sample(sample_id);
  std::size_t size = serialize_message(list).size();
  for (std::size_t index = first_index; index < sample.size(); ++index) {
    if (!append_contact(*sample[index], list, size)) {
      list.page->is_last = list.other_relays.empty();
      return list;
    }
  }
  list.page->is_last = true;
  return list;
}

RelayChanges ViewerDirectory::draw_relay_changes(std::uint32_t known_relay_hash) {
  RelayChanges changes{.known_relay_hash = known_relay_hash,
                       .relay_hash = relay_hash_,
                       .sample_size = static_cast<std::uint16_t>(std::min(
                           local_relays_.size() + remote_relays_.size(), max_relay_sample_size))};
  if (known_relay_hash == relay_hash_) return changes;
  const auto version =
      std::ranges::find(previous_versions_, known_relay_hash, &PreviousVersion::relay_hash);
  if (version == previous_versions_.end()) return {.known_relay_hash = known_relay_hash};
  for (const auto& [name, was_listed] : version->changed_relays) {
    if (was_listed) changes.removed_name_hashes.push_back(hash_relay_name(name));
    const NodeRecord* node = find_node(*membership_, name);
    if (node == nullptr || node->role != Role::Relay) continue;
    const RegionQuota& quota = quotas_[region_indexes_.at(node->region)];
    if (name == own_contact_.name || random_.draw_index(quota.relay_count) < quota.sample_size)
      changes.added_relays.push_back(make_contact(*node));
  }
  if (serialize_message(changes).size() > max_downlink_message_size)
    return {.known_relay_hash = known_relay_hash};
  return changes;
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

void ViewerDirectory::set_source_candidates(const ShardSourceCandidates& candidates) {
  source_candidates_[candidates.stage_id] = candidates.relays;
}

SourceHints ViewerDirectory::draw_source_hints(StageId stage_id) {
  const auto candidates = source_candidates_.find(stage_id);
  if (candidates == source_candidates_.end()) return {};
  std::vector<const RelayContact*> sample = shuffle_relays(candidates->second);
  std::ranges::stable_partition(
      sample, [&](const RelayContact* relay) { return relay->region == own_contact_.region; });
  sample.resize(std::min(sample.size(), max_source_hint_count));
  SourceHints hints;
  for (const RelayContact* relay : sample) hints.relays.push_back(*relay);
  while (serialize_message(hints).size() > max_downlink_message_size) hints.relays.pop_back();
  return hints;
}

std::optional<RelayContact> ViewerDirectory::draw_redirect(bool allows_other_region) {
  const std::size_t local_count = local_relays_.size();
  // Most other regions are too far for the viewer, unless they share this one's top-level region.
  const auto nearby = remote_indexes_by_top_region_.find(get_top_region(own_contact_.region));
  if (nearby != remote_indexes_by_top_region_.end() &&
      (allows_other_region ? random_.draw_bernoulli(nearby_redirect_probability)
                           : local_count == 0)) {
    return remote_relays_[nearby->second[random_.draw_index(nearby->second.size())]];
  }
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
  remote_indexes_by_top_region_.clear();
  for (std::size_t index = 0; index < remote_relays_.size(); ++index) {
    remote_indexes_by_top_region_[std::string(get_top_region(remote_relays_[index].region))]
        .push_back(index);
  }
  relay_hash_ = hash_message(all_relays);
  assign_quotas();
}

void ViewerDirectory::record_changes(const Membership& previous,
                                     std::uint32_t previous_relay_hash) {
  std::map<NodeName, bool> changed_relays;
  std::map<NodeName, Bytes> previous_contacts = serialize_contacts(previous);
  for (const auto& [name, contact] : serialize_contacts(*membership_)) {
    const auto entry = previous_contacts.extract(name);
    if (!entry || entry.mapped() != contact) changed_relays.emplace(name, !entry.empty());
  }
  for (const auto& [name, contact] : previous_contacts) changed_relays.emplace(name, true);

  previous_versions_.push_front({.relay_hash = previous_relay_hash});
  if (previous_versions_.size() > max_previous_version_count) previous_versions_.pop_back();
  for (PreviousVersion& version : previous_versions_)
    version.changed_relays.insert(changed_relays.begin(), changed_relays.end());
  std::erase_if(previous_versions_, [](const PreviousVersion& version) {
    return version.changed_relays.size() > max_relay_sample_size;
  });
}

// This relay's region gets half of a sample, and the others equal parts of the rest. What a small
// region cannot fill goes to the larger ones.
void ViewerDirectory::assign_quotas() {
  region_indexes_ = {{own_contact_.region, 0}};
  const std::size_t remote_size = std::min(remote_relays_.size(), max_relay_sample_size / 2);
  quotas_ = {{.relay_count = local_relays_.size(),
              .sample_size = std::min(local_relays_.size(), max_relay_sample_size - remote_size)}};
  remote_region_indexes_.clear();
  for (const RelayContact& relay : remote_relays_) {
    const auto [entry, is_new] = region_indexes_.emplace(relay.region, quotas_.size());
    if (is_new) quotas_.emplace_back();
    ++quotas_[entry->second].relay_count;
    remote_region_indexes_.push_back(entry->second);
  }
  std::vector<RegionQuota*> regions;
  for (std::size_t index = 1; index < quotas_.size(); ++index) regions.push_back(&quotas_[index]);
  std::ranges::stable_sort(regions, {}, &RegionQuota::relay_count);
  std::size_t free_count = max_relay_sample_size - quotas_[0].sample_size;
  std::size_t region_count = regions.size();
  for (RegionQuota* region : regions) {
    region->sample_size = std::min(region->relay_count, free_count / region_count--);
    free_count -= region->sample_size;
  }
}

// Selection sampling: every subset of a region is equally likely, so relays with adjacent names,
// which may share a rack, are not selected together.
std::vector<const RelayContact*> ViewerDirectory::select_sample(std::uint64_t sample_id) const {
  Random random = sample_random_.derive_stream(sample_id);
  std::vector<RegionQuota> remaining_quotas = quotas_;
  std::vector<const RelayContact*> sample;
  const auto consider_relay = [&](const RelayContact& relay, RegionQuota& quota) {
    if (random.draw_index(quota.relay_count--) >= quota.sample_size) return;
    --quota.sample_size;
    sample.push_back(&relay);
  };
  for (const RelayContact& relay : local_relays_) consider_relay(relay, remaining_quotas[0]);
  for (std::size_t index = 0; index < remote_relays_.size(); ++index)
    consider_relay(remote_relays_[index], remaining_quotas[remote_region_indexes_[index]]);
  return sample;
}

std::vector<const RelayContact*> ViewerDirectory::shuffle_relays(
    const std::vector<RelayContact>& relays) {
  std::vector<const RelayContact*> sample;
  for (const RelayContact& relay : relays) sample.push_back(&relay);
  random_.shuffle_range(sample);
  return sample;
}

}  // namespace voxcast
