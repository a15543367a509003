#pragma once

#include <string>

#include <xxhash.h>

#include "codec/color/coefficient_model.h"
#include "codec/frame_decoder.h"
#include "codec/geometry/networks.h"
#include "codec/geometry/upsampler.h"
#include "codec/version1/occupancy_model.h"
#include "formats/vxc_records.h"

// Uses nothing but the decoder, so that it also compiles for arm64 and WebAssembly.
namespace voxcast {

struct FixtureFrame {
  std::vector<SharedLayer> layers;
  std::vector<std::vector<SharedLayer>> tiles;
};
using FixtureFrames = std::vector<FixtureFrame>;

// Extracts the frames of a trusted .vxc file.
inline FixtureFrames parse_fixture(ByteSpan contents) {
  FixtureFrames frames;
  for (ByteReader reader(contents.subspan(8)); reader.get_remaining_size() > 0;
       reader.read<std::uint64_t>()) {
    ByteReader body(reader.read_bytes(reader.read<std::uint32_t>()));
    constexpr int frame_type = 1, tiled_frame_type = 4;
    const int type = body.read<std::uint8_t>();
    if (type != frame_type && type != tiled_frame_type) continue;
    FixtureFrame& frame = frames.emplace_back(read_frame_record(body));
    if (type == tiled_frame_type) frame.tiles.resize(body.read_varint<std::size_t>());
    for (std::vector<SharedLayer>& tile : frame.tiles) tile = read_frame_record(body);
  }
  return frames;
}

// These two cover the trained tables, of which no fixture uses all. Version 3 has those of 2.
inline std::uint32_t hash_version2_tables() {
  std::uint32_t checksum = 0;
  const auto add_table = [&](const auto& table) {
    checksum = XXH32(&table, sizeof(table), checksum);
  };
  const auto [distributions, distribution_indices] = codec::get_coefficient_model();
  for (const auto& frequencies : distributions) add_table(frequencies);
  checksum = XXH32(distribution_indices.data(), distribution_indices.size(), checksum);
  for (int index = 0; index < codec::coder_model_count; ++index)
    add_table(codec::get_coder_network(index));
  for (int index = 0; index < codec::upsampler_model_count; ++index)
    add_table(codec::get_fine_upsampler_network(index));
  for (const int level : {2, 3}) add_table(codec::get_coarse_upsampler_network(level));
  return checksum;
}

inline std::uint32_t hash_version1_tables() {
  const auto& models = codec::version1::get_occupancy_models();
  std::uint32_t checksum = XXH32(&models.temporal, sizeof(models.temporal), 0);
  for (const auto& [distributions, indices] : models.spatial) {
    checksum =
        XXH32(&distributions, sizeof(distributions), XXH32(&indices, sizeof(indices), checksum));
  }
  return checksum;
}

// Returns one line for each rung and form, with a checksum of every frame's vertex buffer, and one
// for the trained tables.
inline std::string compute_fixture_checksums(const FixtureFrames& frames) {
  std::string lines;
  FrameDecoder decoder;
  PointCloud points;
  for (int limit = 1; limit <= std::ssize(frames[0].layers); ++limit) {
    for (const Form form : {Form::Key, Form::Delta}) {
      std::uint32_t checksum = 0;
      for (const auto& [layers, tiles] : frames) {
        FrameUnits frame = make_frame_units(layers, form, limit);
        for (const auto& tile : tiles) frame.tiles.push_back(make_frame_units(tile, form, limit));
        const Status status = decoder.decode(frame, points);
        if (!status) return status.error().message;
        checksum = XXH32(points.data(), points.size() * sizeof(Point), checksum);
      }
      lines += std::to_string(limit) + (form == Form::Key ? " key " : " delta ") +
               std::to_string(checksum) + "\n";
    }
  }
  const int version = frames[0].layers[0]->slices[0].key_payload[sizeof(std::uint32_t)];
  return lines + "tables " +
         std::to_string(version == 1 ? hash_version1_tables() : hash_version2_tables()) + "\n";
}

}  // namespace voxcast
