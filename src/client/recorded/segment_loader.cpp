#include "client/recorded/segment_loader.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace voxcast {
namespace {

// Of heads and of detail. They overlap, so that the link is not idle for a round trip between them.
constexpr int min_concurrent_count = 2;
// One more is in progress, and one more segment has detail, for each such part of the latency.
constexpr Duration latency_per_segment = 300ms, max_latency = 1200ms;
// A head is more urgent than the detail of the segments before it, up to this distance.
constexpr Duration head_precedence = 2500ms;
constexpr Duration read_retry_delay = 500ms;
// A download that takes this long is replaced by a smaller one.
constexpr Duration max_download_duration = 1500ms;
// A buffered segment's detail is chosen again once an estimate has risen by this factor, as the
// first ones do, which come from a head and from a cold decoder.
constexpr double upgrade_factor = 1.5;

constexpr double link_utilization = 0.8;
constexpr double decoder_utilization = 0.7;
// A small download says little about the link, so it proves at most this many times its size.
constexpr double max_rate_extrapolation = 10;
constexpr double rate_increase_gain = 0.4, rate_decrease_gain = 0.5;
constexpr double min_link_rate = 20e3;

}  // namespace

void SegmentLoader::load_segments(TimePoint now, const ShowTimeline& timeline,
                                  SegmentIndex first_index, const PlaybackLimits& limits) {
  std::erase_if(entries_, [&](const auto& item) {
    const bool is_obsolete = item.first < first_index ||
                             item.second.on_air_ranges != timeline.list_segment_ranges(item.first);
    if (is_obsolete) cancel_reads(item.first);
    return is_obsolete;
  });
  next_timeout_ = no_timeout;
  const auto extra_count = static_cast<int>(latency_ / latency_per_segment);
  const int max_concurrent_count = min_concurrent_count + extra_count;
  const Duration download_timeout = max_download_duration + 2 * latency_;
  int head_read_count = 0, download_count = 0;
  std::size_t detail_count = 0;
  bool lacks_earlier_head = false;
  std::optional<ClusterTime> time = timeline.find_playable_time(get_segment_start(first_index));
  for (std::size_t count = 0; time && count < head_count_; ++count) {
    const SegmentIndex index = get_segment_index(*time);
    time = timeline.find_playable_time(get_segment_start(index + 1));
    Entry& entry = entries_[index];
    if (entry.on_air_ranges.empty()) entry.on_air_ranges = timeline.list_segment_ranges(index);
    if (!entry.segment) {
      lacks_earlier_head = true;
      // On an unknown link, nothing competes with the head of the first picture.
      if (++head_read_count > (count == 1 && !link_rate_ ? 1 : max_concurrent_count)) break;
      if (now < entry.retry_time) {
        next_timeout_ = std::min(next_timeout_, entry.retry_time);
      } else if (!std::exchange(entry.is_head_requested, true)) {
        reads_[allocate_read_id()] = {.segment_index = index, .start_time = now};
        reader_.start_read(
            now, {last_read_id_, {index}, 0, 0, get_segment_start(index) - head_precedence});
      }
      continue;
    }
    if (entry.is_started || lacks_earlier_head ||
        ++detail_count > min_detail_segment_count + extra_count)
      continue;
    if (entry.download && now >= entry.download->start_time + download_timeout)
      abandon_download(now, index, entry);
    const bool may_gain_detail = !entry.download && count > 0 &&
                                 (link_rate_ > upgrade_factor * entry.chosen_link_rate ||
                                  limits.decode_rate > upgrade_factor * entry.chosen_decode_rate);
    if ((!entry.is_detail_chosen || may_gain_detail) && download_count < max_concurrent_count)
      start_download(now, index, entry, limits);
    if (!entry.download) continue;
    // A second download would only delay the one that playback waits for.
    download_count += count == 0 && extra_count == 0 ? max_concurrent_count : 1;
    next_timeout_ = std::min(next_timeout_, entry.download->start_time + download_timeout);
  }
}

void SegmentLoader::start_download(TimePoint now, SegmentIndex index, Entry& entry,
                                   const PlaybackLimits& limits) {
  entry.is_detail_chosen = true;
  entry.chosen_link_rate = link_rate_.value_or(0);
  entry.chosen_decode_rate = limits.decode_rate;
  const SegmentHead& head = entry.segment->get_head();
  double rate = link_utilization * link_rate_.value_or(0);
  if (limits.bandwidth_mbps > 0) rate = std::min(rate, limits.bandwidth_mbps / 8e-6 / 1.1);
  for (const AudioPacket& packet : head.audio_packets)
    rate -= static_cast<double>(packet.payload.size());
  const double interval_s = to_seconds(entry.segment->get_frame_interval());
  std::vector<RunChoice> choices = selector_.choose_sequences(
      head, {rate * interval_s, decoder_utilization * limits.decode_rate * interval_s,
             limits.max_point_count, limits.head_pose});

  entry.download = {now};
  for (int layer_index = 0; layer_index < max_layer_count; ++layer_index) {
    for (std::size_t run_index = 0; run_index < choices.size(); ++run_index) {
      const SliceMask slices = choices[run_index].sequences[layer_index] &
                               ~entry.segment->get_loaded_sequences(run_index)[layer_index];
      if (slices != 0) read_sequences(now, {index, run_index, layer_index, slices}, entry);
    }
  }
  for (std::size_t run_index = 0; run_index < choices.size(); ++run_index)
    entry.segment->set_choice(run_index, std::move(choices[run_index]));
  if (entry.download->read_count == 0) entry.download.reset();
}

// Starts one read for each group of read.slices that are close together in their part.
void SegmentLoader::read_sequences(TimePoint now, Read read, Entry& entry) {
  const auto& sequences =
      entry.segment->get_head().runs[*read.run_index].layers[read.layer_index].sequences;
  const SliceMask needed_slices = std::exchange(read.slices, 0);
  PartRead part_read{
      .part = {read.segment_index, get_part_index(*read.run_index, read.layer_index)},
      .due_time = get_segment_start(read.segment_index)};
  const auto start_read = [&] {
    if (read.slices == 0) return;
    part_read.id = allocate_read_id();
    reads_[part_read.id] = read;
    reader_.start_read(now, part_read);
    ++entry.download->read_count;
    entry.download->size += read.needed_size;
    read.slices = read.needed_size = 0;
  };
  std::uint32_t offset = 0;
  for (std::size_t slice = 0; slice < sequences.size(); offset += sequences[slice++].size) {
    if ((needed_slices >> slice & 1) == 0 || sequences[slice].size == 0) continue;
    if (offset - (part_read.offset + part_read.size) > reader_.get_max_gap_size()) start_read();
    if (read.slices == 0) part_read.offset = offset;
    part_read.size = offset + sequences[slice].size - part_read.offset;
    read.slices |= get_slice_bit(slice);
    read.needed_size += sequences[slice].size;
  }
  start_read();
}

Status SegmentLoader::handle_read_result(TimePoint now, PartReadResult result) {
  const auto node = reads_.extract(result.id);
  if (node.empty()) return {};
  const Read& read = node.mapped();
  Entry& entry = entries_.at(read.segment_index);
  if (read.run_index) {
    Download& download = *entry.download;
    if (result.bytes) {
      download.first_byte_time = std::min(download.first_byte_time, result.first_byte_time);
      download.received_size += read.needed_size;
      // Missing or damaged detail leaves the segment on a lower rung.
      std::ignore = entry.segment->add_sequences(*read.run_index, read.layer_index, read.slices,
                                                 *std::move(result.bytes));
    }
    if (--download.read_count > 0) return {};
    if (download.received_size > 0) {
      add_rate_sample(download.received_size,
                      now - std::max(download.first_byte_time, download_end_time_));
    }
    download_end_time_ = now;
    entry.download.reset();
    return {};
  }

  entry.is_head_requested = false;
  entry.retry_time = now + read_retry_delay;
  if (!result.bytes) {
    if (result.bytes.error().code != ErrorCode::NotFound) return result.bytes.error();
    entry.segment = std::make_shared<BufferedSegment>();
    return {};
  }
  // A wait behind other reads, or an outage, raises it only slowly.
  const Duration latency =
      std::clamp<Duration>(result.first_byte_time - read.start_time, 0us, max_latency);
  latency_ = link_rate_ ? std::min(latency, latency_ + (latency - latency_) / 4) : latency;
  // While the viewer gets no detail, heads are its only measure of the link.
  if (std::ranges::none_of(entries_,
                           [](const auto& item) { return item.second.download.has_value(); }) &&
      (!link_rate_ || *link_rate_ < max_rate_extrapolation * result.bytes->size()))
    add_rate_sample(static_cast<double>(result.bytes->size()), now - result.first_byte_time);
  Result<BufferedSegment> segment = BufferedSegment::parse(*result.bytes, read.segment_index);
  entry.segment = std::make_shared<BufferedSegment>();
  VOXCAST_RETURN_IF_ERROR(segment);
  *entry.segment = *std::move(segment);
  return {};
}

void SegmentLoader::add_rate_sample(double size, Duration duration) {
  const double rate = size / to_seconds(std::max<Duration>(duration, 1ms));
  const double proven_rate = std::min(rate, max_rate_extrapolation * size);
  if (!link_rate_) {
    link_rate_ = proven_rate;
  } else if (rate < *link_rate_) {
    // By the harmonic mean, since the rate of a short download can be far above the need.
    link_rate_ = 1 / std::lerp(1 / *link_rate_, 1 / rate, rate_decrease_gain);
  } else if (proven_rate > *link_rate_) {
    link_rate_ = std::lerp(*link_rate_, proven_rate, rate_increase_gain);
  }
  link_rate_ = std::max(*link_rate_, min_link_rate);
}

void SegmentLoader::abandon_download(TimePoint now, SegmentIndex index, Entry& entry) {
  const Download download = *std::exchange(entry.download, std::nullopt);
  cancel_reads(index);
  entry.is_detail_chosen = false;
  const Duration duration = now - std::max(download.start_time + latency_, download_end_time_);
  // A download that had little time, as the first after a seek, says nothing about the link.
  if (duration < 1s) return;
  // The reads in progress have probably delivered something too.
  const double size = std::lerp(download.received_size, download.size, 0.25);
  link_rate_ = std::max(std::min(*link_rate_, size / to_seconds(duration)), min_link_rate);
}

void SegmentLoader::start_segment(TimePoint now, SegmentIndex index) {
  Entry& entry = entries_.at(index);
  if (std::exchange(entry.is_started, true)) return;
  if (entry.download) abandon_download(now, index, entry);
  entry.segment->select_loaded_rungs();
}

void SegmentLoader::cancel_reads(SegmentIndex index) {
  std::erase_if(reads_, [&](const auto& item) {
    if (item.second.segment_index == index) reader_.cancel_read(item.first);
    return item.second.segment_index == index;
  });
}

void SegmentLoader::clear_segments() {
  for (const auto& [id, read] : std::exchange(reads_, {})) reader_.cancel_read(id);
  entries_.clear();
  next_timeout_ = no_timeout;
}

std::shared_ptr<const BufferedSegment> SegmentLoader::find_segment(SegmentIndex index) const {
  const auto entry = entries_.find(index);
  return entry == entries_.end() ? nullptr : entry->second.segment;
}

bool SegmentLoader::has_detail(SegmentIndex index) const {
  const Entry& entry = entries_.at(index);
  return entry.is_started || (entry.is_detail_chosen && !entry.download);
}

}  // namespace voxcast
