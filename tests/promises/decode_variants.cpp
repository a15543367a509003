// Decodes a .vxc file in each way in which a viewer may display one of its slices. `voxcast decode`
// cannot omit a color track or limit the upsampling, as a viewer does after a loss or without time.

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <iostream>
#include <map>
#include <utility>
#include <variant>
#include <vector>

#include "codec/frame_decoder.h"
#include "formats/vxc_file.h"

namespace voxcast {
namespace {

using Layers = std::vector<SharedLayer>;
using VariantCallback = void (*)(std::int64_t capture_time_us, int layer_count, const Point* points,
                                 int point_count);

// All geometry up to top_index, with the colors of the layer at track_index.
struct Variant {
  int track_index, top_index, upsampling_depth;
  // If not negative, this slice gets a finer layer. The decoder then upsamples each of the others
  // separately, which changes the points at their borders.
  int fine_slice_index = -1;
};

// Returns the first sliced layer with a key form for slice_index, or layers.end().
Layers::const_iterator find_fine_layer(const Layers& layers, int slice_index) {
  return std::ranges::find_if(layers, [&](const SharedLayer& layer) {
    return layer->slices.size() > 1 && !layer->slices[slice_index].key_payload.empty();
  });
}

bool has_variant(const Layers& layers, Variant variant) {
  const auto is_geometry = [&](int index) {
    return layers[index]->role.kind == LayerKind::Geometry;
  };
  if (variant.fine_slice_index >= 0) {
    const auto fine_layer = find_fine_layer(layers, variant.fine_slice_index);
    if (fine_layer == layers.end() ||
        (*fine_layer)->layer_index - (*fine_layer)->role.parent_distance != variant.top_index)
      return false;
  }
  return variant.top_index < std::ssize(layers) && !is_geometry(variant.track_index) &&
         (variant.top_index == variant.track_index || is_geometry(variant.top_index)) &&
         variant.upsampling_depth <= layers[variant.top_index]->role.upsampling_depth;
}

// The frames of one tile, or of the whole stage.
struct Stream {
  std::vector<Layers> frames;
  std::vector<Layers> stage_frames;  // Of a tile: the whole stage's layers for each of frames.
};

// Key 0 has the frames of the whole stage, and each other key is the stream id of a tile.
Result<std::map<StreamId, Stream>> read_streams(const char* path) {
  std::ifstream input(path, std::ios::binary);
  Result<VxcReader> reader = VxcReader::open(input);
  VOXCAST_RETURN_IF_ERROR(reader);
  std::map<StreamId, Stream> streams;
  while (true) {
    const Result<VxcRecord> record = reader->read_record();
    VOXCAST_RETURN_IF_ERROR(record);
    if (std::holds_alternative<VxcEnd>(*record)) return streams;
    if (const auto* layers = std::get_if<Layers>(&*record)) streams[0].frames.push_back(*layers);
    if (const auto* frame = std::get_if<VxcTiledFrame>(&*record)) {
      streams[0].frames.push_back(frame->layers);
      for (const Layers& tile : frame->tiles) {
        Stream& stream = streams[tile[0]->frame_id.stream_id];
        stream.frames.push_back(tile);
        stream.stage_frames.push_back(frame->layers);
      }
    }
  }
}

// A tile is decoded over the base layer, without the other tiles.
class VariantDecoder {
 public:
  explicit VariantDecoder(Stream stream)
      : frames_(std::move(stream.frames)), stage_frames_(std::move(stream.stage_frames)) {}

  Status decode_frames(Variant variant, VariantCallback report_variant) {
    for (std::size_t index = 0; index < frames_.size(); ++index) {
      if (!has_variant(frames_[index], variant)) continue;
      VOXCAST_RETURN_IF_ERROR(decode_frame(index, variant));
      const Layers& stage_layers = stage_frames_.empty() ? frames_[index] : stage_frames_[index];
      report_variant(stage_layers[0]->frame_id.capture_time.time_since_epoch().count(),
                     variant.top_index + 1, points_.data(), static_cast<int>(points_.size()));
    }
    return {};
  }

 private:
  // Unless is_reference, the previous frame was decoded last if it has variant.
  Status decode_frame(std::size_t frame_index, Variant variant, bool is_reference = false) {
    const Layers& layers = frames_[frame_index];
    DecodedSlices slices{1};
    for (int index = 1; index <= variant.top_index; ++index) {
      if (index == variant.track_index || layers[index]->role.kind == LayerKind::Geometry)
        slices[index] = all_slices;
    }
    if (const int index = variant.fine_slice_index; index >= 0)
      slices[(*find_fine_layer(layers, index))->layer_index] = get_slice_bit(index);
    FrameUnits frame = make_frame_units(layers, Form::Delta, slices);
    if (frame_index > 0 && std::ranges::count(frame.units, Form::Delta, &FrameUnit::form) > 0) {
      const Variant reference{variant.track_index, variant.track_index, 0};
      const Layers& previous = frames_[frame_index - 1];
      if ((is_reference || !has_variant(previous, variant)) && has_variant(previous, reference))
        VOXCAST_RETURN_IF_ERROR(decode_frame(frame_index - 1, reference, true));
    }
    frame.upsampling_depths.emplace().fill(static_cast<std::uint8_t>(variant.upsampling_depth));
    if (stage_frames_.empty()) return decoder_.decode(frame, points_);
    FrameUnits stage_frame = make_frame_units(stage_frames_[frame_index], Form::Key, 1);
    stage_frame.upsampling_depths.emplace().fill(0);
    stage_frame.tiles.push_back(std::move(frame));
    return decoder_.decode(stage_frame, points_);
  }

  std::vector<Layers> frames_, stage_frames_;
  FrameDecoder decoder_;
  PointCloud points_;
};

Status decode_stream(Stream stream, VariantCallback report_variant) {
  VariantDecoder decoder(std::move(stream));
  for (int top_index = 0; top_index < max_layer_count; ++top_index) {
    for (int track_index = 0; track_index <= top_index; ++track_index) {
      for (int depth = 0; depth <= max_upsampling_depth; ++depth) {
        for (const int fine_slice_index : {-1, 0, 1})
          VOXCAST_RETURN_IF_ERROR(decoder.decode_frames(
              {track_index, top_index, depth, fine_slice_index}, report_variant));
      }
    }
  }
  return {};
}

Status decode_file(const char* path, VariantCallback report_variant) {
  Result<std::map<StreamId, Stream>> streams = read_streams(path);
  VOXCAST_RETURN_IF_ERROR(streams);
  for (auto& [stream_id, stream] : *streams)
    VOXCAST_RETURN_IF_ERROR(decode_stream(std::move(stream), report_variant));
  return {};
}

}  // namespace

// Returns false after it has printed an error.
extern "C" [[gnu::visibility("default")]] bool decode_variants(const char* path,
                                                               VariantCallback report_variant) {
  const Status status = decode_file(path, report_variant);
  if (!status) std::cerr << path << ": " << status.error().message << '\n';
  return static_cast<bool>(status);
}

}  // namespace voxcast
