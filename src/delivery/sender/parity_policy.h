#pragma once

#include <cstdint>
#include <limits>

#include "delivery/sender/link_state.h"

namespace voxcast {

struct ParityOptions {
  double max_packet_count = std::numeric_limits<double>::infinity();  // For one block.
  // By how many rows the parity may exceed a block's fragments.
  double max_excess_row_count = std::numeric_limits<double>::infinity();
  // How much later than the original a retransmission may arrive, whatever the block's deadline.
  Duration max_repair_delay = Duration::max();
  // A base layer's parity follows the detail, so that one loss burst rarely takes both. It then
  // needs no more packets than the base layer has.
  bool defers_base_parity = false;
  // If no retransmission fits max_repair_delay, a block gets a row even while losses are too rare
  // to estimate their rate.
  bool covers_rare_loss = false;
};

// Estimates the random loss of a path, and decides how much parity a block gets.
class ParityPolicy {
 public:
  // Call with the packets that feedback reports as received or lost, then with each of its gaps.
  void add_packets(std::uint64_t packet_count);
  void add_gap(std::uint64_t packet_count, const LinkState& link);
  // Call for each parity packet that is sent.
  void count_parity_packet() { ++parity_packet_count_; }
  void set_options(const ParityOptions& options) { options_ = options; }
  const ParityOptions& get_options() const { return options_; }

  // Returns the parity rows for each group of a block that must arrive within lifetime: the fewest
  // with which, together with the retransmissions that fit that time, it almost certainly does.
  std::uint32_t choose_row_count(std::uint32_t fragment_count, Duration lifetime,
                                 const LinkState& link) const;

  // Returns how many packets in a row random loss takes, except with a negligible probability.
  int get_max_burst_length() const;

  // Both are fractions of the recent packets.
  double get_loss_fraction() const;
  double get_parity_fraction() const;

 private:
  std::uint32_t compute_row_count(std::uint32_t fragment_count, Duration lifetime,
                                  const LinkState& link) const;

  ParityOptions options_;
  double packet_count_since_gap_ = 0;
  double mean_gap_distance_ = 0;  // In packets. Zero before the first gap.
  // Sums in which older packets count less.
  double packet_count_ = 0;
  double lost_packet_count_ = 0;
  double gap_count_ = 0;
  double parity_packet_count_ = 0;
};

}  // namespace voxcast
