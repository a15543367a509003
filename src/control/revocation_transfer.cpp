#include "control/revocation_transfer.h"

#include <utility>

#include "control/chunk_index.h"
#include "control/json_types.h"
#include "control/membership_follower.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 1s;
constexpr Duration status_retry_interval = 50ms, page_retry_interval = 250ms;
// The owner of a connection may close it without notice.
constexpr Duration peer_lifetime = 1min;
// A text and its chunk index share the 16-bit page indices.
constexpr std::uint64_t max_text_size = std::uint64_t{UINT16_MAX} / 2 * RevocationPage::max_size;

std::size_t count_pages(std::size_t size) {
  return (size + RevocationPage::max_size - 1) / RevocationPage::max_size;
}

std::string join_pages(const std::map<std::size_t, std::string>& pages) {
  std::string text;
  for (const auto& [index, bytes] : pages) text += bytes;
  return text;
}

}  // namespace

bool serve_revocation_request(Transport& transport, ConnectionId connection, ByteSpan message,
                              MembershipFollower* follower, bool is_current) {
  const auto request = parse_message<RevocationRequest>(message);
  if (!request) return false;
  if (follower == nullptr || request->page_indices.size() > RevocationRequest::max_page_count)
    return true;
  const auto& [summary, text, chunk_index] =
      is_current && !request->page_indices.empty()
          ? follower->retain_signed_revocations(request->text_digest)
          : follower->get_signed_revocations();
  for (const std::uint16_t index : request->page_indices) {
    const bool is_text = index < count_pages(text.size());
    const std::string& source = is_text ? text : chunk_index;
    const std::size_t offset =
        (is_text ? index : index - count_pages(text.size())) * RevocationPage::max_size;
    if (offset >= source.size()) continue;
    send_control_message(transport, connection,
                         RevocationPage{summary.text_digest, index,
                                        source.substr(offset, RevocationPage::max_size)});
  }
  send_control_message(transport, connection,
                       RevocationStatus{request->sequence_number, summary, is_current});
  return true;
}

void RevocationFetcher::handle_connected(TimePoint now, ConnectionId connection) {
  if (!is_current_) send_request(now, connection, find_or_add_peer(now, connection));
}

void RevocationFetcher::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (follower_ == nullptr || (is_current_ && follower_->is_connected())) return peers_.clear();
  Peer& peer = find_or_add_peer(now, connection);
  if (const auto status = parse_message<RevocationStatus>(message))
    return handle_status(now, connection, peer, *status);
  if (auto page = parse_message<RevocationPage>(message))
    return handle_page(peer, *std::move(page));

  if (!is_current_ && get_message_type(message) == MessageType::Media) {
    peer.has_sent_media = true;
    is_current_ = allows_media(peer);
  }
  Duration interval = peer.has_sent_media && !is_current_ ? status_retry_interval : poll_interval;
  if (!is_merged(peer)) interval = page_retry_interval;
  if (now - interval >= peer.request_time) send_request(now, connection, peer);
}

RevocationFetcher::Peer& RevocationFetcher::find_or_add_peer(TimePoint now,
                                                             ConnectionId connection) {
  if (!peers_.contains(connection)) {
    std::erase_if(
        peers_, [&](const auto& entry) { return entry.second.request_time < now - peer_lifetime; });
  }
  return peers_[connection];
}

bool RevocationFetcher::is_merged(const Peer& peer) const {
  const std::uint64_t digest = peer.summary.ids_digest;
  return digest == 0 || digest == peer.merged_ids_digest ||
         digest == follower_->get_signed_revocations().summary.ids_digest;
}

// With etcd's list, a relay waits only for a difference that it knows of.
bool RevocationFetcher::allows_media(const Peer& peer) const {
  return is_merged(peer) && (peer.is_current || follower_->is_connected());
}

void RevocationFetcher::handle_status(TimePoint now, ConnectionId connection, Peer& peer,
                                      const RevocationStatus& status) {
  if (status.request_sequence_number <= peer.answered_sequence_number ||
      std::max(status.summary.text_size, status.summary.chunk_index_size) > max_text_size)
    return;
  peer.answered_sequence_number = status.request_sequence_number;
  peer.is_current = status.is_current;
  if (std::exchange(peer.summary, status.summary) != status.summary) {
    peer.pages.clear();
    peer.chunk_index_pages.clear();
  }
  if (!is_merged(peer) && status.request_sequence_number == peer.sequence_number)
    send_request(now, connection, peer);
}

void RevocationFetcher::handle_page(Peer& peer, RevocationPage page) {
  const std::size_t page_count = count_pages(peer.summary.text_size);
  const std::size_t index_page_count = count_pages(peer.summary.chunk_index_size);
  if (page.text_digest != peer.summary.text_digest || page.index >= page_count + index_page_count ||
      is_merged(peer))
    return;
  if (page.index < page_count) {
    peer.pages.emplace(page.index, std::move(page.bytes));
  } else if (peer.chunk_index_pages.emplace(page.index, std::move(page.bytes)).second &&
             peer.chunk_index_pages.size() == index_page_count) {
    peer.pages.merge(find_known_pages(join_pages(peer.chunk_index_pages), peer.summary.text_size,
                                      RevocationPage::max_size,
                                      follower_->get_signed_revocations().text));
  }
  if (peer.pages.size() < page_count) return;
  const std::string text = join_pages(std::exchange(peer.pages, {}));
  peer.chunk_index_pages.clear();
  peer.merged_ids_digest = peer.summary.ids_digest;
  const auto copies = parse_json_value<std::vector<std::string>>(text);
  if (!copies) return;
  // A copy with an invalid signature counts as absent.
  std::ignore = follower_->add_signed_revocations(
      *copies,
      {.is_control_signature = std::bind_front(&Transport::verify_control_signature, &transport_)});
}

void RevocationFetcher::send_request(TimePoint now, ConnectionId connection, Peer& peer) {
  RevocationRequest request{.sequence_number = ++peer.sequence_number,
                            .text_digest = peer.summary.text_digest};
  const auto add_missing_pages = [&](const auto& pages, std::size_t first_index,
                                     std::size_t count) {
    for (std::size_t index = first_index;
         index < first_index + count &&
         request.page_indices.size() < RevocationRequest::max_page_count;
         ++index) {
      if (!pages.contains(index)) request.page_indices.push_back(index);
    }
  };
  if (!is_merged(peer)) {
    const std::size_t page_count = count_pages(peer.summary.text_size);
    add_missing_pages(peer.chunk_index_pages, page_count,
                      count_pages(peer.summary.chunk_index_size));
    add_missing_pages(peer.pages, 0, page_count);
  }
  peer.request_time = now;
  send_control_message(transport_, connection, request);
}

}  // namespace voxcast
