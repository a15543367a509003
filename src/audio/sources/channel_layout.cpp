#include "audio/sources/channel_layout.h"

#include <algorithm>
#include <cstdlib>
#include <memory>

#include <FLAC/metadata.h>

namespace voxcast {
namespace {

// The channel of each bit of a WAVE channel mask.
constexpr int mask_channels[] = {SF_CHANNEL_MAP_LEFT,
                                 SF_CHANNEL_MAP_RIGHT,
                                 SF_CHANNEL_MAP_CENTER,
                                 SF_CHANNEL_MAP_LFE,
                                 SF_CHANNEL_MAP_REAR_LEFT,
                                 SF_CHANNEL_MAP_REAR_RIGHT,
                                 SF_CHANNEL_MAP_FRONT_LEFT_OF_CENTER,
                                 SF_CHANNEL_MAP_FRONT_RIGHT_OF_CENTER,
                                 SF_CHANNEL_MAP_REAR_CENTER,
                                 SF_CHANNEL_MAP_SIDE_LEFT,
                                 SF_CHANNEL_MAP_SIDE_RIGHT,
                                 SF_CHANNEL_MAP_TOP_CENTER,
                                 SF_CHANNEL_MAP_TOP_FRONT_LEFT,
                                 SF_CHANNEL_MAP_TOP_FRONT_CENTER,
                                 SF_CHANNEL_MAP_TOP_FRONT_RIGHT,
                                 SF_CHANNEL_MAP_TOP_REAR_LEFT,
                                 SF_CHANNEL_MAP_TOP_REAR_CENTER,
                                 SF_CHANNEL_MAP_TOP_REAR_RIGHT};

// Returns the channel mask tag (RFC 9639, section 8.6.2), which libsndfile ignores; 0 if absent.
std::uint64_t read_flac_channel_mask(const std::filesystem::path& path) {
  constexpr std::string_view tag_name = "WAVEFORMATEXTENSIBLE_CHANNEL_MASK";
  FLAC__StreamMetadata* tags = nullptr;
  if (FLAC__metadata_get_tags(path.c_str(), &tags) == 0) return 0;
  const std::unique_ptr<FLAC__StreamMetadata, decltype(&FLAC__metadata_object_delete)> owner(
      tags, FLAC__metadata_object_delete);
  const int index = FLAC__metadata_object_vorbiscomment_find_entry_from(tags, 0, tag_name.data());
  if (index < 0) return 0;
  const FLAC__StreamMetadata_VorbisComment_Entry& tag = tags->data.vorbis_comment.comments[index];
  const std::string value(tag.entry + tag_name.size() + 1, tag.entry + tag.length);
  return std::strtoull(value.c_str(), nullptr, 16);
}

// The orders of RFC 9639, section 9.1.3, or for Ogg of RFC 7845, section 5.1.1.2.
std::vector<int> make_default_channel_map(int channel_count, bool is_ogg) {
  const bool has_low_frequencies = channel_count >= 6;
  std::vector<int> map = {SF_CHANNEL_MAP_LEFT, SF_CHANNEL_MAP_RIGHT};
  if (channel_count == 3 || channel_count >= 5)
    map.insert(map.end() - is_ogg, SF_CHANNEL_MAP_CENTER);
  if (channel_count == 7 && !is_ogg) map.push_back(SF_CHANNEL_MAP_REAR_CENTER);
  while (std::ssize(map) + has_low_frequencies + 1 < channel_count) {
    map.insert(map.end(), {SF_CHANNEL_MAP_REAR_LEFT, SF_CHANNEL_MAP_REAR_RIGHT});
  }
  map.resize(channel_count - has_low_frequencies, SF_CHANNEL_MAP_REAR_CENTER);
  if (has_low_frequencies) map.insert(is_ogg ? map.end() : map.begin() + 3, SF_CHANNEL_MAP_LFE);
  return map;
}

// Returns an SF_CHANNEL_MAP value for each channel.
std::vector<int> read_channel_map(SndfileHandle& file, const std::filesystem::path& path) {
  const int channel_count = file.channels(), container = file.format() & SF_FORMAT_TYPEMASK;
  std::vector<int> map(channel_count, SF_CHANNEL_MAP_CENTER);
  if (channel_count == 1 ||
      file.command(SFC_GET_CHANNEL_MAP_INFO, map.data(), channel_count * sizeof(int)) == SF_TRUE)
    return map;
  const std::uint64_t mask = container == SF_FORMAT_FLAC ? read_flac_channel_mask(path) : 0;
  if (mask == 0) return make_default_channel_map(channel_count, container == SF_FORMAT_OGG);
  map.clear();
  for (std::size_t bit = 0; bit < std::size(mask_channels); ++bit) {
    if ((mask >> bit & 1) != 0) map.push_back(mask_channels[bit]);
  }
  map.resize(channel_count, SF_CHANNEL_MAP_INVALID);
  return map;
}

StereoGain get_channel_gain(int channel) {
  constexpr float half_power = 0.7071F;
  switch (channel) {
    case SF_CHANNEL_MAP_LEFT:
    case SF_CHANNEL_MAP_FRONT_LEFT:
      return {1, 0};
    case SF_CHANNEL_MAP_RIGHT:
    case SF_CHANNEL_MAP_FRONT_RIGHT:
      return {0, 1};
    case SF_CHANNEL_MAP_CENTER:
    case SF_CHANNEL_MAP_FRONT_CENTER:
      return {half_power, half_power};
    case SF_CHANNEL_MAP_REAR_LEFT:
    case SF_CHANNEL_MAP_SIDE_LEFT:
    case SF_CHANNEL_MAP_FRONT_LEFT_OF_CENTER:
    case SF_CHANNEL_MAP_TOP_FRONT_LEFT:
    case SF_CHANNEL_MAP_TOP_REAR_LEFT:
      return {half_power, 0};
    case SF_CHANNEL_MAP_REAR_RIGHT:
    case SF_CHANNEL_MAP_SIDE_RIGHT:
    case SF_CHANNEL_MAP_FRONT_RIGHT_OF_CENTER:
    case SF_CHANNEL_MAP_TOP_FRONT_RIGHT:
    case SF_CHANNEL_MAP_TOP_REAR_RIGHT:
      return {0, half_power};
    default:
      return {half_power / 2, half_power / 2};
  }
}

}  // namespace

std::vector<StereoGain> make_downmix_gains(SndfileHandle& file, const std::filesystem::path& path) {
  std::vector<StereoGain> gains;
  StereoGain sums{};
  for (const int channel : read_channel_map(file, path)) {
    const StereoGain& gain = gains.emplace_back(get_channel_gain(channel));
    sums = {sums[0] + gain[0], sums[1] + gain[1]};
  }
  const float sum = std::ranges::max(sums);
  for (StereoGain& gain : gains) gain = {gain[0] / sum, gain[1] / sum};
  return gains;
}

}  // namespace voxcast
