#include "control/log/log_poller.h"

#include <algorithm>

#include "control/control_routes.h"

namespace voxcast {
namespace {

// One unit of LogReplica::Links::download_count.
class DownloadMarker {
 public:
  explicit DownloadMarker(LogReplica& replica) : replica_(replica) {}

  bool has_other_download() const { return replica_.get_links().download_count > int{is_set_}; }

  void set_downloading(bool is_downloading) {
    LogReplica::Links links = replica_.get_links();
    links.download_count += int{is_downloading} - int{std::exchange(is_set_, is_downloading)};
    replica_.set_links(links);
  }

 private:
  LogReplica& replica_;
  bool is_set_ = false;
};

}  // namespace

LogPollResponse make_poll_response(const CommandLog& log, std::uint64_t client_digest,
                                   const std::optional<CommandLog::Summary>& summary) {
  LogPollResponse response{.digest = log.get_digest()};
  if (client_digest == response.digest) return response;
  if (summary) response.batches = log.list_missing_batches(*summary, LogPollResponse::max_size);
  std::size_t size = 0;
  for (const CommandBatch& batch : response.batches) size += estimate_size(batch);
  response.is_complete = summary && size < LogPollResponse::max_size;
  return response;
}

Task<Result<LogPollResponse>> LogPoller::synchronize_log(bool waits, Duration timeout) {
  const CommandLog& log = replica_.get_log();
  const bool is_control = server_role_ == Role::Control;
  DownloadMarker marker(replica_);
  std::vector<CommandBatch> returned_batches;
  while (true) {
    // A peer has mostly the same commands, and may be behind the venue's uplink.
    if (!is_control && marker.has_other_download()) {
      marker.set_downloading(false);
      std::ignore = co_await replica_.wait_for_downloads();
    }
    LogPoll poll{
        .digest = log.get_digest(),
        .waits = std::exchange(waits, false),
        .offers_batches = is_control && (!refusing_digest_ || refusing_digest_ != server_digest_),
        .batches = std::exchange(returned_batches, {})};
    if (server_digest_ != poll.digest) poll.summary = log.get_summary();
    const HttpCall call{control_routes::poll_log, serialize_fields(poll), timeout};
    Result<LogPollResponse> response = parse_fields<LogPollResponse>(co_await call_server_(call));
    if (!response) {
      marker.set_downloading(false);
      co_return response;
    }
    if (std::exchange(server_digest_, response->digest) == response->digest &&
        !poll.batches.empty())
      refusing_digest_ = server_digest_;

    if (!response->is_complete && poll.summary) marker.set_downloading(true);
    co_await replica_.merge_batches(std::exchange(response->batches, {}),
                                    is_control ? BatchTrust::Trusted : BatchTrust::Untrusted);
    if (is_control && refusing_digest_ != server_digest_)
      returned_batches = log.list_later_batches(response->requested_ids, LogPollResponse::max_size);
    // A server may repeat commands that a checkpoint of this node has replaced.
    const bool has_more =
        !response->is_complete && (!poll.summary || log.get_digest() != poll.digest);
    if (has_more || !returned_batches.empty()) continue;
    marker.set_downloading(false);
    co_return response;
  }
}

}  // namespace voxcast
