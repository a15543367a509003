#pragma once

#include <array>
#include <filesystem>
#include <vector>

#include <sndfile.hh>

#include "audio/playout/audio_decoder.h"

namespace voxcast {

using StereoGain = std::array<float, audio_channel_count>;

// Returns a gain for each channel of file, which was opened from path. Their sums cannot clip.
std::vector<StereoGain> make_downmix_gains(SndfileHandle& file, const std::filesystem::path& path);

}  // namespace voxcast
