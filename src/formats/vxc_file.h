#pragma once

#include <filesystem>
#include <iosfwd>
#include <variant>

#include "core/result.h"
#include "formats/ply.h"
#include "formats/vxc_records.h"
#include "runtime/file.h"

// A .vxc file is a signature, a version and a sequence of records, of which the last marks the end.
// Each record's checksum also covers the checksum before it. Both classes hold one record at a
// time.
namespace voxcast {

inline constexpr std::uint32_t vxc_version = 3;

class VxcWriter {
 public:
  // An existing file at path stays intact until finish() succeeds.
  static Result<VxcWriter> create(const std::filesystem::path& path);

  // Writes every payload that is present; a delta form needs its reference earlier in the file.
  Status write_frame(std::span<const SharedLayer> layers,
                     std::span<const std::vector<SharedLayer>> tiles = {});
  Status write_audio(const AudioPacket& packet);
  // Applies to the points of the frames that follow.
  Status write_coordinate_offset(const CoordinateOffset& offset);
  // A regular file without frames of version 3 gets version 2, so that release 0.2.0 reads it.
  Status finish();

  std::uint64_t get_size() const { return size_; }

 private:
  explicit VxcWriter(OutputFile file) : file_(std::move(file)) {}
  Status write_record(ByteSpan body);

  OutputFile file_;
  std::uint64_t checksum_ = 0, size_ = 0;
  std::uint32_t min_version_ = 2;  // Of the records so far.
};

// The layers of the stream that covers the whole stage, and those of each tile that replaces a
// part.
struct VxcTiledFrame {
  std::vector<SharedLayer> layers;
  std::vector<std::vector<SharedLayer>> tiles;
};
struct VxcEnd {};
using VxcRecord =
    std::variant<std::vector<SharedLayer>, AudioPacket, CoordinateOffset, VxcEnd, VxcTiledFrame>;

class VxcReader {
 public:
  // input may be untrusted, and must outlive the reader.
  static Result<VxcReader> open(std::istream& input);

  // Fails if the input is truncated or corrupt, or continues after VxcEnd.
  Result<VxcRecord> read_record();

  std::uint64_t get_offset() const { return offset_; }
  // Returns a reader that continues here once the input is at get_offset() again.
  VxcReader copy_position() const {
    VxcReader copy(*input_);
    copy.version_ = version_;
    copy.checksum_ = checksum_;
    copy.offset_ = offset_;
    return copy;
  }

 private:
  explicit VxcReader(std::istream& input) : input_(&input) {}
  Status read_into_buffer(std::size_t size);

  std::istream* input_;
  Bytes buffer_;
  std::uint32_t version_ = 0;
  std::uint64_t checksum_ = 0, offset_ = 0;
};

}  // namespace voxcast
