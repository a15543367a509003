#include "codec/frame_decoder.h"

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "codec/bitstream/frame_header.h"
#include "codec/bitstream/unit_checksum.h"
#include "codec/cues/cue_trailer.h"
#include "codec/decoder/version_decoder.h"
#include "codec/version1/frame_header.h"

namespace voxcast {

using namespace codec;

Result<int> read_bitstream_version(ByteSpan base_layer_payload) {
  ByteReader reader(base_layer_payload);
  reader.read<Checksum>();
  const int version = reader.read<std::uint8_t>();
  if (version >= 1 && version <= bitstream_version) return version;
  return make_error(ErrorCode::Corrupt, "invalid frame header with bitstream version " +
                                            std::to_string(version) + "; this decoder reads 1 to " +
                                            std::to_string(bitstream_version));
}

namespace {

// What a decoder remembers of one stream's frame.
struct StreamReference {
  int version = 0;
  DecodedUnits units;
  Checksum checksum = 0;
};

// Returns what frame, without its tiles, leaves for the next.
Result<StreamReference> check_units(const FrameUnits& frame, const StreamReference& reference) {
  if (frame.units.empty()) return make_error(ErrorCode::NotFound, "the frame has no units");
  DecodedUnits units{.frame_id = frame.frame_id};
  ChecksumChain chain{.reference = reference.checksum};
  int previous_order = -1;
  for (const FrameUnit& unit : frame.units) {
    if (!is_unit_decodable(unit, frame.reference_time, units, reference.units))
      return make_unit_error(ErrorCode::NotFound, unit, "its lower layer or reference is missing");
    const int order = unit.layer_index * max_slice_count + unit.slice_index;
    if (order <= previous_order)
      return make_unit_error(ErrorCode::Corrupt, unit, "the unit is out of order");
    if (unit.payload.size() < sizeof(Checksum) ||
        read_stored_checksum(unit.payload) != compute_unit_checksum(unit, chain)) {
      return make_unit_error(ErrorCode::Corrupt, unit, "the checksum does not match");
    }
    previous_order = order;
    chain.frame = read_stored_checksum(frame.units[0].payload);
    units.add_unit(unit);
  }
  const Result<int> version = read_bitstream_version(frame.units[0].payload);
  VOXCAST_RETURN_IF_ERROR(version);
  const auto delta = std::ranges::find(frame.units, Form::Delta, &FrameUnit::form);
  if (*version != reference.version && delta != frame.units.end())
    return make_unit_error(ErrorCode::Corrupt, *delta, "its reference has another version");
  return StreamReference{*version, units, chain.frame};
}

StreamReference find_reference(std::span<const StreamReference> references, StreamId stream_id) {
  const auto match = std::ranges::find(references, stream_id, [](const StreamReference& reference) {
    return reference.units.frame_id.stream_id;
  });
  return match != references.end() ? *match : StreamReference();
}

}  // namespace

Status VersionDecoder::decode_part(const FrameUnits& frame, FramePart part, DecodedPart& output) {
  if (part.index > 0) return {};
  output.points.resize(std::max(output.points.size(), get_max_point_count(frame)));
  std::span<Point> remaining = output.points;
  VOXCAST_RETURN_IF_ERROR(decode(frame, remaining, {}));
  output.runs.push_back(
      {.point_count = static_cast<std::uint32_t>(output.points.size() - remaining.size())});
  return {};
}

class FrameDecoder::Implementation {
 public:
  explicit Implementation(FramePart part) : part_(part) {}

  FramePart get_part() const { return part_; }

  // Checks input, calls decode(VersionDecoder&, const FrameUnits&) without its cues, and makes it
  // the reference if that succeeds.
  Status decode_frame(const FrameUnits& input, auto decode) {
    const FrameUnits& frame = remove_cues(input);
    const Result<StreamReference> reference = check_units(frame, reference_);
    VOXCAST_RETURN_IF_ERROR(reference);
    const int version = reference->version;
    VOXCAST_RETURN_IF_ERROR(check_tiles(frame.tiles, version));
    std::unique_ptr<VersionDecoder>& decoder = decoders_[version > 1];
    if (!decoder) decoder = version == 1 ? make_version1_decoder() : make_sliced_decoder();
    VOXCAST_RETURN_IF_ERROR(decode(*decoder, frame));
    reference_ = *reference;
    tile_references_.swap(new_tile_references_);
    return {};
  }

  const DecodedUnits& get_reference() const { return reference_.units; }
  DecodedUnits get_tile_reference(StreamId stream_id) const {
    return find_reference(tile_references_, stream_id).units;
  }

 private:
  const FrameUnits& remove_cues(const FrameUnits& frame) {
    if (frame.units.empty()) return frame;
    const ByteSpan payload = remove_cue_trailer(frame.units[0].payload);
    if (payload.size() == frame.units[0].payload.size()) return frame;
    frame_without_cues_ = frame;
    frame_without_cues_.units[0].payload = payload;
    frame_without_cues_.units[0].payload_size = static_cast<std::uint32_t>(payload.size());
    return frame_without_cues_;
  }

  Status check_tiles(std::span<const FrameUnits> tiles, int version) {
    new_tile_references_.clear();
    if (tiles.size() > (version > 1 ? max_tile_count : 0)) {
      return make_error(ErrorCode::InvalidInput, "a frame of bitstream version " +
                                                     std::to_string(version) + " cannot have " +
                                                     std::to_string(tiles.size()) + " tiles");
    }
    for (const FrameUnits& tile : tiles) {
      if (!is_tile_displayed(tile)) continue;
      const StreamId stream_id = tile.frame_id.stream_id;
      if (find_reference(new_tile_references_, stream_id).version != 0)
        return make_error(ErrorCode::InvalidInput,
                          "two tiles have stream_id " + std::to_string(stream_id));
      const Result<StreamReference> reference =
          check_units(tile, find_reference(tile_references_, stream_id));
      if (!reference) {
        return make_error(reference.error().code, "tile " + std::to_string(tile.tile_id) + ", " +
                                                      reference.error().message);
      }
      new_tile_references_.push_back(*reference);
    }
    return {};
  }

  FramePart part_;
  FrameUnits frame_without_cues_;  // Keeps its capacity.
  std::array<std::unique_ptr<VersionDecoder>, 2> decoders_;
  StreamReference reference_;
  std::vector<StreamReference> tile_references_, new_tile_references_;
};

FrameDecoder::FrameDecoder() : FrameDecoder(FramePart()) {}
FrameDecoder::FrameDecoder(FramePart part)
    : implementation_(std::make_unique<Implementation>(part)) {}
FrameDecoder::FrameDecoder(FrameDecoder&&) noexcept = default;
FrameDecoder& FrameDecoder::operator=(FrameDecoder&&) noexcept = default;
FrameDecoder::~FrameDecoder() = default;

Result<std::size_t> FrameDecoder::decode(const FrameUnits& frame, std::span<Point> output,
                                         const Executor& executor) {
  std::span<Point> remaining = output.first(std::min(output.size(), max_frame_point_count));
  VOXCAST_RETURN_IF_ERROR(
      implementation_->decode_frame(frame, [&](VersionDecoder& decoder, const FrameUnits& units) {
        return decoder.decode(units, remaining, executor.limit_threads(max_decode_thread_count, 1));
      }));
  return static_cast<std::size_t>(remaining.data() - output.data());
}

Status FrameDecoder::decode_part(const FrameUnits& frame, DecodedPart& output) {
  output.runs.clear();
  return implementation_->decode_frame(
      frame, [&](VersionDecoder& decoder, const FrameUnits& units) {
        return decoder.decode_part(units, implementation_->get_part(), output);
      });
}

Status FrameDecoder::decode(const FrameUnits& frame, PointCloud& output, const Executor& executor) {
  output.resize(get_max_point_count(frame));
  const Result<std::size_t> point_count = decode(frame, std::span(output), executor);
  VOXCAST_RETURN_IF_ERROR(point_count);
  output.resize(*point_count);
  return {};
}

const DecodedUnits& FrameDecoder::get_reference() const { return implementation_->get_reference(); }

DecodedUnits FrameDecoder::get_tile_reference(StreamId stream_id) const {
  return implementation_->get_tile_reference(stream_id);
}

Result<std::optional<Tile>> read_tile(ByteSpan base_layer_payload) {
  const Result<int> version = read_bitstream_version(base_layer_payload);
  VOXCAST_RETURN_IF_ERROR(version);
  if (*version == 1) return std::optional<Tile>();
  ByteReader reader(base_layer_payload.subspan(sizeof(Checksum)));
  const FrameHeader header = read_frame_header(reader);
  if (reader.has_failed()) return make_error(ErrorCode::Corrupt, "invalid frame header");
  return header.tile;
}

Result<VoxelGrid> read_voxel_grid(ByteSpan base_layer_payload) {
  const Result<int> version = read_bitstream_version(base_layer_payload);
  VOXCAST_RETURN_IF_ERROR(version);
  ByteReader reader(base_layer_payload.subspan(sizeof(Checksum)));
  const VoxelGrid grid =
      *version == 1 ? version1::read_frame_header(reader).grid : read_frame_header(reader).grid;
  if (reader.has_failed()) return make_error(ErrorCode::Corrupt, "invalid frame header");
  return grid;
}

}  // namespace voxcast
