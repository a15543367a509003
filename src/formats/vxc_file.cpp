#include "formats/vxc_file.h"

#include <algorithm>
#include <fstream>

#include <fmt/format.h>
#include <xxhash.h>

#include "codec/frame_decoder.h"

namespace voxcast {
namespace {

constexpr std::uint8_t signature[] = {0x89, 'V', 'X', 'C'};
constexpr std::size_t file_header_size = sizeof(signature) + sizeof(vxc_version);

// The first byte of a record's body.
constexpr std::uint8_t end_record = 0, frame_record = 1, audio_record = 2, offset_record = 3,
                       tiled_frame_record = 4;

VxcTiledFrame read_tiled_frame(ByteReader& reader) {
  VxcTiledFrame frame{read_frame_record(reader)};
  frame.tiles.resize(reader.read_varint<std::size_t>(max_tile_count));
  for (std::vector<SharedLayer>& tile : frame.tiles) tile = read_frame_record(reader);
  return frame;
}

VxcRecord parse_record_body(ByteReader& reader) {
  const auto type = reader.read<std::uint8_t>();
  if (type == frame_record) return read_frame_record(reader);
  if (type == tiled_frame_record) return read_tiled_frame(reader);
  if (type == audio_record) return read_audio_record(reader);
  if (type == offset_record)
    return CoordinateOffset{reader.read<double>(), reader.read<double>(), reader.read<double>()};
  if (type != end_record) reader.set_failed();
  return VxcEnd{};
}

// Both return the first .vxc version that can hold their argument.
std::uint32_t get_min_version(std::span<const SharedLayer> layers) {
  const bool has_roles = std::ranges::any_of(
      layers, [](const SharedLayer& layer) { return layer->role != LayerRole{}; });
  const Result<int> version = read_bitstream_version(layers.front()->slices[0].key_payload);
  return has_roles ? std::max(version ? *version : 2, 2) : 1;
}

std::uint32_t get_min_version(const VxcRecord& record) {
  if (std::holds_alternative<VxcTiledFrame>(record)) return 3;
  const auto* layers = std::get_if<std::vector<SharedLayer>>(&record);
  return layers != nullptr ? get_min_version(std::span(*layers)) : 1;
}

// A forgotten output name before a glob makes the first input the output.
Status check_replaceable(const std::filesystem::path& path) {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored) || std::filesystem::is_empty(path, ignored))
    return {};
  if (std::ifstream input(path, std::ios::binary);
      path.extension() == ".vxc" || VxcReader::open(input))
    return {};
  return make_error(
      ErrorCode::InvalidInput,
      fmt::format("{}: the output would replace a file that is not a .vxc file", path.string()));
}

}  // namespace

Result<VxcWriter> VxcWriter::create(const std::filesystem::path& path) {
  VOXCAST_RETURN_IF_ERROR(check_replaceable(path));
  Result<OutputFile> file = OutputFile::create(path, {.is_unnamed = true});
  VOXCAST_RETURN_IF_ERROR(file);
  Bytes header(std::begin(signature), std::end(signature));
  ByteWriter(header).write<std::uint32_t>(vxc_version);
  VOXCAST_RETURN_IF_ERROR(file->write(header));
  VxcWriter writer(*std::move(file));
  writer.size_ = header.size();
  return writer;
}

Status VxcWriter::write_record(ByteSpan body) {
  checksum_ = XXH3_64bits_withSeed(body.data(), body.size(), checksum_);
  Bytes record;
  ByteWriter writer(record);
  writer.write<std::uint32_t>(body.size());
  writer.write_bytes(body);
  writer.write<std::uint64_t>(checksum_);
  size_ += record.size();
  return file_.write(record);
}

Status VxcWriter::write_frame(std::span<const SharedLayer> layers,
                              std::span<const std::vector<SharedLayer>> tiles) {
  min_version_ = std::max(min_version_, tiles.empty() ? get_min_version(layers) : 3);
  Bytes body{tiles.empty() ? frame_record : tiled_frame_record};
  write_frame_record(layers, ByteWriter(body));
  if (!tiles.empty()) ByteWriter(body).write_varint(tiles.size());
  for (const std::vector<SharedLayer>& tile : tiles) write_frame_record(tile, ByteWriter(body));
  return write_record(body);
}

Status VxcWriter::write_audio(const AudioPacket& packet) {
  Bytes body{audio_record};
  write_audio_record(packet, ByteWriter(body));
  return write_record(body);
}

Status VxcWriter::write_coordinate_offset(const CoordinateOffset& offset) {
  Bytes body{offset_record};
  for (const double value : offset) ByteWriter(body).write<double>(value);
  return write_record(body);
}

Status VxcWriter::finish() {
  VOXCAST_RETURN_IF_ERROR(write_record(Bytes{end_record}));
  Bytes version;
  ByteWriter(version).write<std::uint32_t>(min_version_);
  VOXCAST_RETURN_IF_ERROR(file_.overwrite(sizeof(signature), version));
  return file_.commit();
}

Result<VxcReader> VxcReader::open(std::istream& input) {
  VxcReader reader(input);
  const Status status = reader.read_into_buffer(file_header_size);
  ByteReader header(reader.buffer_);
  if (!status || !std::ranges::equal(header.read_bytes(sizeof(signature)), signature)) {
    return make_error(ErrorCode::InvalidInput, "not a .vxc file: the signature is missing");
  }
  const auto version = reader.version_ = header.read<std::uint32_t>();
  if (version < 1 || version > vxc_version) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format(".vxc version {} is not supported; this program reads 1 to {}",
                                  version, vxc_version));
  }
  return reader;
}

// Grows the buffer as bytes arrive, so that a corrupt size allocates no more than the input holds.
Status VxcReader::read_into_buffer(std::size_t size) {
  constexpr std::size_t chunk_size = 1 << 18;
  buffer_.clear();
  while (buffer_.size() < size) {
    const std::size_t begin = buffer_.size(), count = std::min(size - begin, chunk_size);
    buffer_.resize(begin + count);
    input_->read(reinterpret_cast<char*>(&buffer_[begin]), static_cast<std::streamsize>(count));
    offset_ += input_->gcount();
    if (input_->bad())
      return make_error(ErrorCode::Io, fmt::format("cannot read byte {}", offset_));
    if (input_->fail()) {
      return make_error(
          ErrorCode::Corrupt,
          fmt::format(
              "the file is truncated or corrupt: a record continues past its end at byte {}",
              offset_));
    }
  }
  return {};
}

Result<VxcRecord> VxcReader::read_record() {
  const auto make_corruption_error = [record_offset = offset_](std::string_view problem) {
    return make_error(ErrorCode::Corrupt,
                      fmt::format("the record at byte {} {}", record_offset, problem));
  };
  VOXCAST_RETURN_IF_ERROR(read_into_buffer(sizeof(std::uint32_t)));
  const std::size_t size = ByteReader(buffer_).read<std::uint32_t>();
  VOXCAST_RETURN_IF_ERROR(read_into_buffer(size + sizeof(checksum_)));
  checksum_ = XXH3_64bits_withSeed(buffer_.data(), size, checksum_);
  if (ByteReader(ByteSpan(buffer_).subspan(size)).read<std::uint64_t>() != checksum_) {
    return make_corruption_error("is corrupt: its checksum does not match");
  }
  ByteReader body(ByteSpan(buffer_).first(size));
  VxcRecord record = parse_record_body(body);
  if (!body.is_complete()) return make_corruption_error("is invalid");
  // No checksum covers the version, so the records must agree with it.
  if (const std::uint32_t min_version = get_min_version(record); version_ < min_version) {
    return make_corruption_error(fmt::format(
        "needs version {}, but the file's header has version {}", min_version, version_));
  }
  if (std::holds_alternative<VxcEnd>(record) &&
      input_->peek() != std::istream::traits_type::eof()) {
    return make_corruption_error("marks the end, but more bytes follow");
  }
  return record;
}

}  // namespace voxcast
