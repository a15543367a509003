#include "operator/alarms.h"

#include <array>
#include <map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "node/metrics_format.h"
#include "operator/cluster_status.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr double max_archive_lag_s = 10;
constexpr double max_relay_silence_s = 2;  // A failover takes less.
constexpr double max_spool_usage_ratio = 0.5;
constexpr double min_certificate_remaining_s = 14 * 86400;
constexpr double min_free_disk_bytes = 20e9;
constexpr double min_spare_viewer_fraction = 0.05;
constexpr double max_late_viewer_fraction = 0.1;
constexpr double max_late_frames_per_second = 3;
constexpr double max_incomplete_frames_per_second = 1;
constexpr double max_freezes_per_viewer_second = 2.0 / 60;
constexpr std::size_t max_listed_subject_count = 8;

// A node, stage or rig that an alarm is about.
struct Subject {
  std::string name;
  std::string detail;
  std::string role;  // Of a node.
};
using Subjects = std::vector<Subject>;

struct AlarmRule {
  std::string_view name;
  std::string_view severity;
  std::string_view summary;
  std::string_view advice;
  Subjects (*find_subjects)(const Json& status);
};

double get_number(const Json& object, const char* key) { return object.value(key, 0.0); }

template <typename Predicate>
Subjects select_subjects(const Json& candidates, Predicate is_affected) {
  Subjects subjects;
  for (const Json& candidate : candidates) {
    if (!is_affected(candidate)) continue;
    subjects.push_back({candidate["name"],
                        candidate.value("is_reachable", false) ? candidate.value("error", "") : "",
                        candidate.value("role", "")});
  }
  return subjects;
}

template <typename Predicate>
Subjects select_nodes_by_stage(const Json& status, Predicate is_affected) {
  return select_subjects(status["nodes"], [&](const Json& node) {
    return node.contains("stages") && std::ranges::any_of(node["stages"], is_affected);
  });
}

Subjects select_cluster(bool is_affected) {
  return is_affected ? Subjects{{"cluster", ""}} : Subjects();
}

bool has_archive_node(const Json& status) {
  return std::ranges::any_of(status["nodes"],
                             [](const Json& node) { return node["role"] == "archive"; });
}

Subjects find_cluster_without_relay(const Json& status) {
  return select_cluster(std::ranges::none_of(status["nodes"], [](const Json& node) {
    return node["role"] == "relay" && node["is_ready"];
  }));
}

Subjects find_cluster_without_quorum(const Json& status) {
  return select_cluster(!status["has_control_quorum"]);
}

Subjects find_nodes_of_other_versions(const Json& status) {
  return select_subjects(status["nodes"], has_other_protocol_version);
}

Subjects find_full_cluster(const Json& status) {
  double viewer_count = 0;
  for (const Json& node : status["nodes"]) viewer_count += get_number(node, "viewer_count");
  const bool has_relay = find_cluster_without_relay(status).empty();
  return select_cluster(status["spare_viewer_count"] <
                        std::max(min_spare_viewer_fraction * viewer_count, has_relay ? 1.0 : 0.0));
}

Subjects find_live_stages_without_frames(const Json& status) {
  return select_subjects(status["stages"], [](const Json& stage) {
    return stage["state"] == "live" && !stage["is_streaming"];
  });
}

// A relay without viewers need not subscribe.
Subjects find_relays_without_frames(const Json& status) {
  const auto is_produced = [&](const Json& name) {
    return std::ranges::any_of(status["stages"], [&](const Json& stage) {
      return stage["name"] == name && stage["state"] == "live" && stage["is_streaming"];
    });
  };
  return select_subjects(status["nodes"], [&](const Json& node) {
    return node["role"] == "relay" && node["is_ready"] &&
           std::ranges::any_of(node.value("stages", Json::array()), [&](const Json& stage) {
             return is_produced(stage["name"]) &&
                    get_silence_seconds(node, stage) > max_relay_silence_s &&
                    (get_number(stage, "viewer_count") > 0 ||
                     stage.value("is_disconnected", false));
           });
  });
}

Subjects find_filling_spools(const Json& status) {
  return select_subjects(status["nodes"], [&](const Json& node) {
    return get_number(node, "spool_usage_ratio") > max_spool_usage_ratio &&
           has_archive_node(status);
  });
}

Subjects find_overflowed_spools(const Json& status) {
  return select_subjects(status["nodes"], [&](const Json& node) {
    return get_number(node, "dropped_spool_segments_total") > 0 && has_archive_node(status);
  });
}

Subjects find_nodes_with_lost_segments(const Json& status) {
  return select_subjects(
      status["nodes"], [](const Json& node) { return get_number(node, "lost_segment_count") > 0; });
}

Subjects find_unarchived_stages(const Json& status) {
  const bool is_archive_down =
      has_archive_node(status) && std::ranges::none_of(status["nodes"], [](const Json& node) {
        return node["role"] == "archive" && node["is_reachable"];
      });
  return select_subjects(status["stages"], [&](const Json& stage) {
    const Json& lag_s = stage["archive_lag_seconds"];
    if (lag_s > max_archive_lag_s) return true;
    return stage["is_streaming"] &&
           (is_archive_down || (lag_s.is_null() && has_archive_node(status)));
  });
}

Subjects find_freezing_stages(const Json& status) {
  return select_subjects(status["stages"], [](const Json& stage) {
    const double viewer_count = get_number(stage, "viewer_count");
    return viewer_count > 0 &&
           get_number(stage, "freezes_per_second") > max_freezes_per_viewer_second * viewer_count;
  });
}

Subjects find_unhealthy_rigs(const Json& status) {
  Subjects subjects;
  for (const Json& stage : status["stages"]) {
    if (stage["state"] == "ended") continue;
    for (const Json& rig : stage["rigs"]) {
      if (rig["is_healthy"]) continue;
      std::string detail = rig["health"];
      if (detail == "misaligned" && rig.contains("surface_distance_meters"))
        detail += fmt::format(", {:.0f} mm from the other rigs",
                              1000 * get_number(rig, "surface_distance_meters"));
      subjects.push_back({rig["name"], detail});
    }
  }
  return subjects;
}

Subjects find_unreachable_nodes(const Json& status) {
  return select_subjects(status["nodes"], [&](const Json& node) {
    const auto is_ended_stage_of_rig = [&](const Json& stage) {
      return stage["state"] == "ended" && stage["name"] == node.value("stage", "");
    };
    return !node["is_reachable"] &&
           !(node["role"] == "rig" && std::ranges::any_of(status["stages"], is_ended_stage_of_rig));
  });
}

Subjects find_faulty_nodes(const Json& status) {
  return select_subjects(status["nodes"], [](const Json& node) {
    return node["is_reachable"] && !node.value("is_draining", false) &&
           (!node["is_ready"] || (node["role"] != "archive" && !node.value("error", "").empty()));
  });
}

Subjects find_overloaded_encoders(const Json& status) {
  return select_nodes_by_stage(status, [](const Json& stage) {
    return get_number(stage, "reduced_frames_per_second") +
               get_number(stage, "dropped_frames_per_second") >
           max_incomplete_frames_per_second;
  });
}

Subjects find_overloaded_relays(const Json& status) {
  return select_subjects(status["nodes"],
                         [](const Json& node) { return node.value("is_overloaded", false); });
}

Subjects find_nodes_with_late_frames(const Json& status) {
  return select_nodes_by_stage(status, [](const Json& stage) {
    return get_number(stage, "late_frames_per_second") > max_late_frames_per_second ||
           get_number(stage, "late_viewer_count") >
               max_late_viewer_fraction * get_number(stage, "viewer_count");
  });
}

Subjects find_unsigned_records(const Json& status) {
  return select_subjects(
      status["nodes"], [](const Json& node) { return node.value("has_unsigned_records", false); });
}

Subjects find_faulty_clocks(const Json& status) {
  return select_subjects(
      status["nodes"], [](const Json& node) { return node.value("time_service", "") == "faulty"; });
}

Subjects find_degraded_archives(const Json& status) {
  return select_subjects(status["nodes"], [&](const Json& node) {
    // Without etcd, no node can compare its disk with the manifest.
    return !node.value("is_writable", true) ||
           (status["has_control_quorum"] && node.value("lacks_copies", false));
  });
}

Subjects find_full_disks(const Json& status) {
  return select_subjects(status["nodes"], [](const Json& node) {
    return node.value("free_disk_bytes", min_free_disk_bytes) < min_free_disk_bytes;
  });
}

Subjects find_damaged_disks(const Json& status) {
  return select_subjects(status["nodes"], [](const Json& node) {
    return get_number(node, "damaged_segments_total") > 0;
  });
}

Subjects find_expiring_certificates(const Json& status) {
  Subjects subjects;
  for (const Json& node : status["nodes"]) {
    std::vector<std::string> names;
    for (const Json& certificate : node.value("certificates", Json::array())) {
      if (certificate["remaining_seconds"] < min_certificate_remaining_s)
        names.push_back(certificate["name"]);
    }
    if (!names.empty()) subjects.push_back({node["name"], fmt::to_string(fmt::join(names, ", "))});
  }
  return subjects;
}

constexpr auto alarm_rules = std::to_array<AlarmRule>({
    {"NoRelay", "critical", "No relay is ready", "Start the relays. Nobody can watch.",
     find_cluster_without_relay},
    {"LiveStageWithoutFrames", "critical", "Live without frames",
     "Check the rigs, the stage network and the encoders.", find_live_stages_without_frames},
    {"RelayWithoutFrames", "critical", "Relay receives no frames of a live stage",
     "Check the network from the encoders to the relay, including UDP. Its viewers see nothing.",
     find_relays_without_frames},
    {"EtcdWithoutQuorum", "critical", "etcd has no quorum",
     "Start all control nodes. The show and the recording continue, but no stage can change its "
     "state.",
     find_cluster_without_quorum},
    {"RecordsNotImported", "critical", "etcd lacks unsigned revocations or stages of this node",
     "If you trust its disk, run `voxcast node import NAME` before the show.",
     find_unsigned_records},
    {"ArchiveLagging", "critical", "Not reported archived for over 10 s",
     "Check the archive nodes and etcd. Keep the encoders running: they hold the missing frames.",
     find_unarchived_stages},
    {"SpoolFilling", "critical", "Encoder's spool is over half full",
     "Restore the archive, or free the encoder's disk. A full spool drops unarchived seconds.",
     find_filling_spools},
    {"SpoolDroppedSeconds", "critical", "Encoder has dropped unarchived seconds since its start",
     "Find the gaps with `voxcast replay list`. Restart the encoder once its spool is empty.",
     find_overflowed_spools},
    {"ArchiveSegmentsLost", "critical", "No archive node has a copy of some reported seconds",
     "Start any removed archive node that has its disk, or restore a newer backup.",
     find_nodes_with_lost_segments},
    {"ProtocolMismatch", "critical", "Uses another node protocol version than this program",
     "Nodes of different versions refuse each other. Run the same release on all of them.",
     find_nodes_of_other_versions},
    {"NodeDown", "warning", "Down",
     "Restart each node. Other nodes of its role take over meanwhile, if there are any.",
     find_unreachable_nodes},
    {"NodeFaulty", "warning", "Not ready or reporting an error",
     "Read the node's log if this lasts.", find_faulty_nodes},
    {"RigUnhealthy", "warning", "Unhealthy rig",
     "Dead: restart it. Late: check its link and CPU. Misaligned: measure its pose again. Empty: "
     "check its lens and pose. Slow or "
     "unsynchronized: check its frame rate and genlock.",
     find_unhealthy_rigs},
    {"EncoderOverloaded", "warning", "Encoder omits layers or frames for lack of CPU",
     "Add an encoder, or raise its thread_count.", find_overloaded_encoders},
    {"RelayOverloaded", "warning", "Relay lowers detail for lack of egress or CPU", "Add relays.",
     find_overloaded_relays},
    {"NoSpareCapacity", "warning", "Room for under 5% more viewers", "Add relays.",
     find_full_cluster},
    {"ViewersFreezing", "warning", "Viewers freeze more than twice a minute",
     "If one relay or region has most of the freezes, stop that relay.", find_freezing_stages},
    {"FramesTooOld", "warning", "Frames arrive too old to be displayed",
     "Check the link to the node's parent, or add a relay nearer to its viewers.",
     find_nodes_with_late_frames},
    {"WallClockFaulty", "warning", "Wall clock has stepped, or contradicts nearby nodes",
     "Check the machine's NTP or PTP service. With a second such clock, distant viewers can lose "
     "their picture.",
     find_faulty_clocks},
    {"ArchiveDegraded", "warning", "Archive node cannot write or lacks copies",
     "Free or replace its disk if it names a disk error. Otherwise it is catching up.",
     find_degraded_archives},
    {"ArchiveDiskLow", "warning", "Under 20 GB free", "Export and delete old shows.",
     find_full_disks},
    {"ArchiveDiskDamaged", "warning", "Damaged segments found since the node's start",
     "They are repaired from other copies. Replace the disk after the show.", find_damaged_disks},
    {"CertificateExpiring", "warning", "A certificate expires within 14 days",
     "Renew the named certificate. An enrolled relay renews its own once it reaches a control "
     "node.",
     find_expiring_certificates},
});

std::string format_message(std::string_view summary, const Subjects& subjects) {
  std::vector<std::string> parts, role_parts;
  std::map<std::string, int> omitted_counts_by_role;
  for (const Subject& subject : subjects) {
    if (parts.size() < max_listed_subject_count) {
      parts.push_back(subject.name + (subject.detail.empty() ? "" : " (" + subject.detail + ")"));
    } else if (!subject.role.empty()) {
      ++omitted_counts_by_role[subject.role];
    }
  }
  for (const auto& [role, count] : omitted_counts_by_role)
    role_parts.push_back(fmt::format("{}: {}", role, count));
  if (subjects.size() > parts.size())
    parts.push_back(fmt::format("and {} more", subjects.size() - parts.size()));
  if (!role_parts.empty()) parts.back() += fmt::format(" ({})", fmt::join(role_parts, ", "));
  return fmt::format("{}: {}", summary, fmt::join(parts, ", "));
}

}  // namespace

Json derive_alarms(const Json& status) {
  Json alarms = Json::array();
  for (const AlarmRule& rule : alarm_rules) {
    const Subjects subjects = rule.find_subjects(status);
    if (subjects.empty()) continue;
    Json names = Json::array();
    for (const Subject& subject : subjects) names.push_back(subject.name);
    alarms.push_back({{"name", rule.name},
                      {"severity", rule.severity},
                      {"subjects", std::move(names)},
                      {"message", format_message(rule.summary, subjects)},
                      {"advice", rule.advice}});
  }
  return alarms;
}

std::vector<std::string_view> list_alarm_names() {
  std::vector<std::string_view> names;
  std::ranges::transform(alarm_rules, std::back_inserter(names), &AlarmRule::name);
  return names;
}

std::string format_alarm_metrics(const Json& alarms, const Json& nodes) {
  Json document = {{"name", "dashboard"}, {"role", "operator"}, {"alarm_count", alarms.size()}};
  for (const Json& alarm : alarms) {
    Json subjects = Json::array();
    for (const Json& name : alarm["subjects"])
      subjects.push_back({{"name", name}, {"is_affected", true}});
    document[alarm["severity"].get<std::string>()]["alarms"].push_back(
        {{"name", alarm["name"]}, {"subjects", std::move(subjects)}});
  }
  for (const Json& node : nodes) {
    if (!node.contains("load_ratio") || node["is_ready"] != true) continue;
    const Json relay = {{"name", node["name"]}, {"load_ratio", node["load_ratio"]}};
    document["regions"].push_back({{"name", node["region"]}, {"relays", Json::array({relay})}});
  }
  return format_metrics(document);
}

}  // namespace voxcast
