#pragma once

#include "control/log/command.h"
#include "control/log/subtree_report.h"

// What two replicas of the log exchange. See docs/protocol.md.
namespace voxcast {

// Tells the peer of a connection which commands the sender has.
struct LogStatus {
  static constexpr MessageType type = MessageType::LogStatus;
  static constexpr std::size_t max_id_count = 24;

  std::uint32_t probe_id = 0;  // Unless 0, the peer answers with its own status.
  std::uint32_t answered_probe_id = 0;
  // Set if the recipient may rely on the sender, a relay, for what the control nodes store. A relay
  // relies only on relays of a lower order, which rules out cycles.
  std::optional<std::uint64_t> source_order;
  bool uses_source = false;      // The recipient is one of the sender's sources.
  bool reports_subtree = false;  // It is the first of them.
  bool is_following = false;     // The sender is to be told of each change at once.
  bool is_current = false;       // As in LogReplica.
  std::uint64_t digest = 0;
  std::uint64_t change_count = 0;    // As in CommandLog.
  std::uint64_t received_count = 0;  // The last announced_count from the recipient.
  // With last_ids, the recipient knows of the sender's changes up to this one.
  std::uint64_t announced_count = 0;
  std::vector<CommandId> last_ids;       // Of the runs that have changed.
  std::optional<SubtreeReport> subtree;  // Until the recipient has answered it.
  static auto get_fields(auto& self) {
    return std::tie(self.probe_id, self.answered_probe_id, self.source_order, self.uses_source,
                    self.reports_subtree, self.is_following, self.is_current, self.digest,
                    self.change_count, self.received_count, self.announced_count, self.last_ids,
                    self.subtree);
  }
};

// Requests pages of the serialized result of CommandLog::list_later_batches().
struct LogRequest {
  static constexpr MessageType type = MessageType::LogRequest;
  static constexpr std::size_t max_id_count = 48;
  static constexpr std::size_t max_page_count = 64;

  std::uint32_t transfer_id = 0;  // Increases with each new known_ids.
  std::vector<CommandId> known_ids;
  std::vector<std::uint16_t> page_indices;  // If empty, the first max_page_count.
  static auto get_fields(auto& self) {
    return std::tie(self.transfer_id, self.known_ids, self.page_indices);
  }
};

struct LogPage {
  static constexpr MessageType type = MessageType::LogPage;
  static constexpr std::size_t max_size = 1100;
  static constexpr std::size_t max_count = 2048;

  std::uint32_t transfer_id = 0;
  std::uint16_t index = 0;
  std::uint16_t count = 0;
  std::string bytes;
  static auto get_fields(auto& self) {
    return std::tie(self.transfer_id, self.index, self.count, self.bytes);
  }
};

// The body of control_routes::poll_log.
struct LogPoll {
  std::uint64_t digest = 0;
  // Omitted if digest was that of the last response.
  std::optional<std::vector<CommandId>> summary;
  bool waits = false;  // For a difference, up to control_routes::max_poll_duration.
  bool offers_batches = false;
  std::vector<CommandBatch> batches;  // For the server: what it has requested.
  static auto get_fields(auto& self) {
    return std::tie(self.digest, self.summary, self.waits, self.offers_batches, self.batches);
  }
};

struct LogPollResponse {
  static constexpr std::size_t max_size = std::size_t{256} * 1024;

  std::uint64_t digest = 0;
  // False if the poll had no summary although the digests differ, or if batches reached max_size.
  bool is_complete = true;
  bool is_confirmed = true;  // As in MembershipFollower.
  std::vector<CommandBatch> batches;
  // The server's last commands of the runs in which the client has more.
  std::vector<CommandId> requested_ids;
  static auto get_fields(auto& self) {
    return std::tie(self.digest, self.is_complete, self.is_confirmed, self.batches,
                    self.requested_ids);
  }
};

}  // namespace voxcast
