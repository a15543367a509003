#pragma once

#include <map>

#include "protocol/revocation_messages.h"

// Carries signed revocations over the connections that carry media, which work even if a relay can
// reach neither a control node nor a peer over TCP.
namespace voxcast {

class MembershipFollower;

// Answers message and returns true if it is a RevocationRequest. follower may be null.
bool serve_revocation_request(Transport& transport, ConnectionId connection, ByteSpan message,
                              MembershipFollower* follower, bool is_current);

// Merges the revocations of a relay's publishers and registrars into its MembershipFollower: before
// its first frame, and once a second while no control node answers. It has no timer; a request is
// repeated when another message arrives on the connection.
class RevocationFetcher {
 public:
  // If follower is null, nothing is fetched and is_current() is true.
  RevocationFetcher(Transport& transport, MembershipFollower* follower)
      : transport_(transport), follower_(follower), is_current_(follower == nullptr) {}

  // Stays true once media has arrived from a node whose revocations are merged. Until then, the
  // relay must forward no media.
  bool is_current() const { return is_current_; }

  // For a new connection to a publisher.
  void handle_connected(TimePoint now, ConnectionId connection);
  // For every message from a publisher or a registrar. It may change the membership.
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message);

 private:
  struct Peer {
    TimePoint request_time = TimePoint::min();
    std::uint32_t sequence_number = 0;           // Of the last request.
    std::uint32_t answered_sequence_number = 0;  // Of the last RevocationStatus.
    RevocationSummary summary;
    bool is_current = false;
    bool has_sent_media = false;
    std::uint64_t merged_ids_digest = 0;
    std::map<std::size_t, std::string> pages;  // Of summary's text.
    std::map<std::size_t, std::string> chunk_index_pages;
  };

  Peer& find_or_add_peer(TimePoint now, ConnectionId connection);
  bool is_merged(const Peer& peer) const;
  bool allows_media(const Peer& peer) const;
  void handle_status(TimePoint now, ConnectionId connection, Peer& peer,
                     const RevocationStatus& status);
  void handle_page(Peer& peer, RevocationPage page);
  void send_request(TimePoint now, ConnectionId connection, Peer& peer);

  Transport& transport_;
  MembershipFollower* follower_;
  bool is_current_;
  std::map<ConnectionId, Peer> peers_;
};

}  // namespace voxcast
