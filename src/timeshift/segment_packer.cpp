#include "timeshift/segment_packer.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "codec/frame_units.h"

namespace voxcast {
namespace {

using Layers = std::span<const SharedLayer>;

struct RunSource {
  PackedRun run;
  std::vector<Layers> frames;
};

void add_frame(std::vector<RunSource>& sources, std::uint32_t frame_index, Layers layers) {
  const EncodedLayer& base = *layers.front();
  auto source = std::ranges::find_if(sources, [&](const RunSource& other) {
    return other.run.tile_id == base.tile_id && other.run.stream_id == base.frame_id.stream_id &&
           other.run.full_layer_count == base.full_layer_count;
  });
  if (source == sources.end()) {
    sources.push_back({{base.tile_id, base.frame_id.stream_id, base.full_layer_count}});
    source = sources.end() - 1;
  }
  // Only a layer with a delta form is sure to have the reference time.
  source->run.frames.push_back(
      {frame_index, base.frame_id.capture_time, layers.back()->reference_time});
  source->frames.push_back(layers);
}

// An overloaded encoder omits the top layers of some frames. Their best color track then stands in
// for each higher one, since the viewer has not downloaded the tracks that its rung supersedes.
const EncodedLayer* find_layer(Layers layers, const EncodedLayer& model) {
  if (model.layer_index < layers.size()) return layers[model.layer_index].get();
  if (model.role.kind != LayerKind::ColorTrack) return nullptr;
  for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer) {
    if ((*layer)->role.kind == LayerKind::ColorTrack) return layer->get();
  }
  return nullptr;
}

class RunPacker {
 public:
  explicit RunPacker(RunSource& source) : run_(source.run), frames_(source.frames) {}

  void pack_run(std::size_t run_index, PackedSegment& parts) {
    const Layers model = *std::ranges::max_element(frames_, {}, [](Layers layers) {
      return std::pair(layers.size(), layers.back()->slices.size());
    });
    if (model.size() > 1) run_.slice_table = model[1]->slice_table;
    for (const SharedLayer& layer : model) {
      part_.clear();
      run_.layers.push_back({layer->role, layer->voxel_size});
      for (std::size_t slice = 0; slice < layer->slices.size(); ++slice)
        run_.layers.back().sequences.push_back(append_sequence(*layer, slice));
      if (layer->layer_index == 0 && run_.tile_id == 0) {
        run_.base_part = part_;
      } else if (!part_.empty()) {
        parts[get_part_index(run_index, layer->layer_index)] = as_string_view(part_);
      }
    }
    run_.decode_cost_factor = static_cast<float>((decode_cost_ + 1) / (key_decode_cost_ + 1));
  }

 private:
  PackedRun::Sequence append_sequence(const EncodedLayer& model, std::size_t slice_index) {
    const std::size_t offset = part_.size();
    PackedRun::Sequence sequence{.bounds = model.slices[slice_index].bounds};
    for (std::uint32_t frame_index = 0; frame_index < frames_.size(); ++frame_index) {
      const EncodedLayer* layer = find_layer(frames_[frame_index], model);
      if (layer == nullptr) continue;
      const std::size_t end_index = slice_index + 1 == model.slices.size()
                                        ? layer->slices.size()
                                        : std::min(slice_index + 1, layer->slices.size());
      for (std::size_t index = slice_index; index < end_index; ++index) {
        const bool prefers_key = (frame_index == 0 || layer->layer_index == 0 ||
                                  layer->layer_index != model.layer_index) &&
                                 !layer->slices[index].key_payload.empty();
        FrameUnit unit =
            make_frame_unit(*layer, static_cast<int>(index), prefers_key ? Form::Key : Form::Delta);
        if (unit.payload.empty()) continue;
        append_packed_unit({frame_index, unit}, part_);
        sequence.point_count = std::max(sequence.point_count, unit.point_count);
        decode_cost_ += get_decode_cost(unit);
        unit.form = Form::Key;
        key_decode_cost_ += get_decode_cost(unit);
      }
    }
    sequence.size = static_cast<std::uint32_t>(part_.size() - offset);
    return sequence;
  }

  PackedRun& run_;
  const std::vector<Layers>& frames_;
  Bytes part_;
  double decode_cost_ = 0;
  double key_decode_cost_ = 0;
};

}  // namespace

std::size_t sum_part_sizes(const PackedSegment& segment) {
  std::size_t size = 0;
  for (const auto& [part_index, part] : segment) size += part.size();
  return size;
}

PackedSegment pack_segment(std::span<const RecordedFrame> frames,
                           std::vector<AudioPacket> audio_packets) {
  std::vector<RunSource> sources;
  for (std::uint32_t index = 0; index < frames.size(); ++index) {
    add_frame(sources, index, frames[index].layers);
    for (const std::vector<SharedLayer>& tile : frames[index].tiles)
      add_frame(sources, index, tile);
  }
  PackedSegment parts;
  SegmentHead head{.frame_count = static_cast<std::uint32_t>(frames.size()),
                   .audio_packets = std::move(audio_packets)};
  for (RunSource& source : sources) {
    RunPacker(source).pack_run(head.runs.size(), parts);
    head.runs.push_back(std::move(source.run));
  }
  parts[PartId::head_index] = serialize_head(head);
  return parts;
}

}  // namespace voxcast
