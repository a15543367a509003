#include "delivery/sender/spare_parity.h"

#include <algorithm>
#include <cmath>

#include "delivery/wire/media_packet.h"

namespace voxcast {
namespace {

constexpr double gap_length_gain = 0.2;
// A burst of geometric length exceeds this multiple of its mean in under a seventh of the cases.
constexpr double covered_length_factor = 2;
constexpr double max_overhead = 0.07;
// A stream that uses more of its link would give up detail for the parity.
constexpr double max_link_use = 0.6;

}  // namespace

void SpareParity::add_gap(std::uint64_t packet_count) {
  if (packet_count > max_parity_row_count) return;
  mean_gap_length_ = std::lerp(mean_gap_length_, static_cast<double>(packet_count),
                               mean_gap_length_ == 0 ? 1 : gap_length_gain);
}

std::uint32_t SpareParity::choose_row_count(std::uint32_t fragment_count,
                                            const LinkState& link) const {
  if (link.send_rate > max_link_use * link.sustainable_rate) return 0;
  const auto group_count = static_cast<double>(count_parity_groups(fragment_count));
  const double row_count =
      std::min(std::ceil(covered_length_factor * mean_gap_length_ / group_count),
               std::floor(max_overhead * fragment_count / group_count));
  return row_count * group_count >= mean_gap_length_ ? static_cast<std::uint32_t>(row_count) : 0;
}

}  // namespace voxcast
