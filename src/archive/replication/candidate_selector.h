#pragma once

#include <set>

#include "archive/replication/segment_replica.h"
#include "archive/spool/spool_client.h"

namespace voxcast {

// Chooses the segment to commit for an interval. A report is final, so unless a holder's candidate
// is complete, it asks every holder and spool, and merges what they hold.
class CandidateSelector {
 public:
  CandidateSelector(SegmentReplica& replica, ArchivePeers& peers, SpoolClient& spools,
                    JobRunner& jobs, TaskTimer& timer)
      : replica_(replica), peers_(peers), spools_(spools), jobs_(jobs), timer_(timer) {}

  void set_membership(const Membership& membership);

  // Returns how long this node should leave the commit to the holders that rank before it.
  Task<Duration> compute_commit_delay(SegmentKey key);
  // A merged segment becomes this node's candidate. Fails with Unavailable while an encoder that
  // may hold missing frames does not answer, and with NotFound if no node has a recording.
  Task<Result<SegmentId>> select_segment(SegmentKey key);
  // Releases the interval in the spools that are known to hold no more than the reported segment.
  // The Backfiller compares the others' recordings when they offer them.
  void handle_report(const SegmentId& id);
  // Call once an archive node has started to write the commit records of id.
  void handle_commit(const SegmentId& id);

  Duration get_frame_interval(const StageName& stage) const;
  // Returns the encoder's recording in both forms. If that has tiles, the result also has those of
  // each other spool that answers and that holds more than reported, so that one supplement serves
  // them all.
  Task<Result<Segment>> read_supplement(NodeRecord encoder, SegmentKey key,
                                        SegmentSummary reported);

 private:
  struct Offer {
    NodeRecord node;
    SegmentSummary summary;
  };
  struct Survey {
    std::vector<Offer> offers;  // The holders' in rank order, then the spools'.
    std::size_t holder_answer_count = 0;
    std::size_t spool_answer_count = 0;
    std::optional<NodeName> unresponsive_source_name;
  };
  // The encoders whose recordings of an interval the segment with this hash contains.
  struct Selection {
    std::uint64_t hash = 0;
    std::set<NodeName> encoder_names;
  };

  SegmentId record_selection(const SegmentSummary& selected, const std::vector<Offer>& offers);
  Task<Survey> survey_nodes(SegmentKey key, std::vector<NodeRecord> encoders, Quorum quorum);
  bool should_wait_for_source(const SegmentKey& key, const std::vector<Offer>& offers) const;
  // Merges offers, which contain all_offers.
  Task<Result<SegmentId>> merge_offers(SegmentKey key, std::vector<Offer> offers,
                                       std::vector<Offer> all_offers);
  Error discard_frameless_tiles(const SegmentKey& key, const Survey& survey);
  Task<Result<std::vector<Segment>>> fetch_offers(SegmentKey key, std::vector<Offer> offers);
  Task<Result<Segment>> fetch_offer(Offer offer);
  Task<Result<std::string>> read_spooled_segment(NodeRecord encoder, SegmentKey key);

  SegmentReplica& replica_;
  ArchivePeers& peers_;
  SpoolClient& spools_;
  JobRunner& jobs_;
  TaskTimer& timer_;
  std::map<StageName, double> frame_rates_hz_;
  std::map<SegmentKey, Selection> selections_;
  std::map<SegmentKey, std::uint64_t> committed_hashes_;
  std::map<SegmentKey, Duration> spool_read_timeouts_;  // Of the intervals whose read has failed.
  int tile_fetch_count_ = 0;  // The running calls of fetch_offers() for many spools.
};

}  // namespace voxcast
