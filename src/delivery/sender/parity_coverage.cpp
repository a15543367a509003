#include "delivery/sender/parity_coverage.h"

#include <algorithm>
#include <utility>

#include "delivery/wire/media_packet.h"

namespace voxcast {

ParityCoverage::ParityCoverage(std::uint32_t fragment_count, std::uint32_t row_count)
    : fragment_count_(fragment_count),
      packet_count_(static_cast<std::uint32_t>(row_count * count_parity_groups(fragment_count))),
      spare_row_counts_(row_count == 0 ? 0 : count_parity_groups(fragment_count), row_count) {}

bool ParityCoverage::cover_loss(std::uint32_t first_index, std::uint32_t count) {
  if (count > packet_count_) return false;
  std::vector<std::uint32_t> row_counts = spare_row_counts_;
  for (std::uint32_t index = first_index; index < first_index + count; ++index) {
    const std::size_t group_index = index < fragment_count_
                                        ? index % row_counts.size()
                                        : locate_parity(index, fragment_count_).group_index;
    if (row_counts[group_index] == 0) return false;
    --row_counts[group_index];
  }
  spare_row_counts_ = std::move(row_counts);
  first_covered_index_ = std::min(first_covered_index_, first_index);
  return true;
}

}  // namespace voxcast
