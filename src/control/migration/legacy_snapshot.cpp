#include "control/migration/legacy_snapshot.h"

#include <algorithm>

#include <boost/algorithm/hex.hpp>

#include "control/json_types.h"
#include "control/store_keys.h"

namespace voxcast {
namespace {

using namespace store_keys;
using Texts = std::vector<std::string>;

// Returns an empty string for invalid input.
std::string decode_hex(std::string_view text) {
  try {
    return boost::algorithm::unhex(std::string(text));
  } catch (const boost::algorithm::hex_decode_error&) {
    return {};
  }
}

void apply_peer_state(const LegacyStageRecord& peer_state, std::vector<LegacyStageRecord>& stages) {
  const auto stage = std::ranges::find(stages, peer_state.name, &LegacyStageRecord::name);
  if (stage == stages.end() || stage->state_change_time >= peer_state.state_change_time) return;
  record_state_change(*stage, peer_state.state, peer_state.state_change_time);
  stage->state_changes.back().follows_gap = true;
  stage->show = peer_state.show;
}

template <typename Record>
Status parse_entries(const std::vector<KeyValue>& entries, std::vector<Record>& records,
                     Result<Record> (*parse_record)(std::string_view)) {
  for (const KeyValue& entry : entries) {
    Result<Record> record = parse_record(entry.value);
    VOXCAST_RETURN_IF_ERROR(record);
    records.push_back(std::move(*record));
  }
  return {};
}

}  // namespace

Result<LegacySnapshot> parse_legacy_snapshot(std::string_view text) {
  Result<MembershipSnapshot> base = parse_membership_json<MembershipSnapshot>(text);
  VOXCAST_RETURN_IF_ERROR(base);
  return convert_json(text, [&](const nlohmann::json& json) {
    LegacySnapshot snapshot{*std::move(base), json["membership"].value("revoked_tickets", Texts()),
                            json.value("stage_copies", Texts())};
    std::ranges::move(json.value("signed_copies", Texts()),
                      std::back_inserter(snapshot.signed_copies));
    snapshot.membership.stages.clear();
    for (const nlohmann::json& stage :
         json["membership"].value("stages", nlohmann::json::array())) {
      Result<LegacyStageRecord> record = parse_legacy_stage(dump_json(stage));
      if (!record) throw std::invalid_argument(record.error().message);
      snapshot.stages.push_back(*std::move(record));
    }
    for (const nlohmann::json& state : json.value("peer_states", nlohmann::json::array())) {
      if (const auto record = parse_legacy_stage(dump_json(state)))
        apply_peer_state(*record, snapshot.stages);
    }
    return snapshot;
  });
}

std::string format_legacy_snapshot(const LegacySnapshot& snapshot) {
  auto json = nlohmann::json::parse(format_membership_json<MembershipSnapshot>(snapshot));
  json["membership"]["revoked_tickets"] = snapshot.revoked_tickets;
  for (const LegacyStageRecord& stage : snapshot.stages)
    json["membership"]["stages"].push_back(nlohmann::json::parse(format_legacy_stage(stage)));
  json["signed_copies"] = snapshot.signed_copies;
  return dump_json(json);
}

Result<LegacySnapshot> verify_signed_copy(std::string_view text, const DocumentSigner& signer) {
  constexpr std::string_view prefix = R"({"signature":")", suffix = R"(",)";
  const std::size_t end_index = text.find(suffix, prefix.size());
  if (text.starts_with(prefix) && end_index != std::string_view::npos) {
    const std::string signed_text = std::string("{").append(text.substr(end_index + suffix.size()));
    const auto author = signer.verify_text(
        signed_text, decode_hex(text.substr(0, end_index).substr(prefix.size())));
    if (author && (author->role == Role::Control || author->role == Role::Operator))
      return parse_legacy_snapshot(signed_text);
  }
  return make_error(ErrorCode::InvalidInput, "no control node has signed this membership");
}

void merge_stage_file(LegacySnapshot stage_file, bool is_before_0_2_0, LegacySnapshot& snapshot) {
  const bool has_same_store =
      !snapshot.store_id.empty() && snapshot.store_id == stage_file.store_id;
  std::vector<LegacyStageRecord>& stages = snapshot.stages;
  for (LegacyStageRecord& stage : stage_file.stages) {
    const auto cached = std::ranges::lower_bound(stages, stage.name, {}, &LegacyStageRecord::name);
    if (cached == stages.end() || cached->name != stage.name) {
      if (!has_same_store || snapshot.revision < stage_file.revision)
        stages.insert(cached, std::move(stage));
    } else if (stage.state_change_time > cached->state_change_time ||
               (!is_before_0_2_0 &&
                !(has_same_store && snapshot.revision >= stage_file.revision))) {
      *cached = has_same_store ? stage : merge_stage_records(stage, *cached);
    }
  }
  // The store of snapshot may lack the later records.
  if (!has_same_store || snapshot.revision < stage_file.revision) snapshot.store_id.clear();
}

Task<Result<std::optional<LegacySnapshot>>> read_legacy_store(KeyValueStore& store) {
  const Transaction read{.reads = {{store_id_key},
                                   {version_key},
                                   make_prefix_range(node_prefix),
                                   make_prefix_range(node_version_prefix),
                                   make_prefix_range(stage_prefix),
                                   make_prefix_range(revoked_ticket_prefix),
                                   make_prefix_range(revocation_list_prefix)}};
  const Result<TransactionResult> result = co_await store.await_transaction(read);
  VOXCAST_CO_RETURN_IF_ERROR(result);
  const auto& reads = result->reads;
  if (reads[0].empty() || reads[1].empty()) co_return std::optional<LegacySnapshot>();
  LegacySnapshot snapshot{{.store_id = reads[0][0].value, .revision = reads[1][0].revision}};
  VOXCAST_CO_RETURN_IF_ERROR(
      parse_entries(reads[2], snapshot.membership.nodes, parse_membership_json<NodeRecord>));
  for (const KeyValue& entry : reads[3]) {
    const Result<std::int64_t> version = parse_json_value<std::int64_t>(entry.value);
    VOXCAST_CO_RETURN_IF_ERROR(version);
    snapshot.node_versions[entry.key.substr(node_version_prefix.size())] = *version;
  }
  VOXCAST_CO_RETURN_IF_ERROR(parse_entries(reads[4], snapshot.stages, parse_legacy_stage));
  for (const KeyValue& entry : reads[5]) snapshot.revoked_tickets.push_back(entry.value);
  for (const KeyValue& entry : reads[6]) {
    Result<Texts> ids = parse_json_value<Texts>(entry.value);
    VOXCAST_CO_RETURN_IF_ERROR(ids);
    std::ranges::move(*ids, std::back_inserter(snapshot.revoked_tickets));
  }
  co_return std::optional(std::move(snapshot));
}

}  // namespace voxcast
