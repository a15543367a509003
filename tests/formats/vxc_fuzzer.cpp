#include <sstream>

#include "codec/frame_decoder.h"
#include "codec/slice_summary.h"
#include "formats/vxc_file.h"

namespace voxcast {
namespace {

void decode_layers(std::span<const SharedLayer> layers,
                   std::span<const std::vector<SharedLayer>> tiles = {}) {
  static FrameDecoder decoder;
  static PointCloud points(100'000);
  FrameUnits frame = make_frame_units(layers, Form::Delta);
  for (const auto& tile : tiles) frame.tiles.push_back(make_frame_units(tile, Form::Delta));
  static_cast<void>(decoder.decode(frame, std::span(points)));
  if (!layers.empty()) summarize_slices(layers);
}

void read_as_file(ByteSpan bytes) {
  std::istringstream input{std::string(as_string_view(bytes))};
  for (Result<VxcReader> reader = VxcReader::open(input); reader;) {
    const Result<VxcRecord> record = reader->read_record();
    if (!record || std::holds_alternative<VxcEnd>(*record)) return;
    if (const auto* layers = std::get_if<std::vector<SharedLayer>>(&*record))
      decode_layers(*layers);
    if (const auto* frame = std::get_if<VxcTiledFrame>(&*record))
      decode_layers(frame->layers, frame->tiles);
  }
}

// A file's checksums would keep most mutations from these parsers.
void read_as_records(ByteSpan bytes) {
  ByteReader frame_reader(bytes), audio_reader(bytes);
  const std::vector<SharedLayer> layers = read_frame_record(frame_reader);
  if (!frame_reader.has_failed()) decode_layers(layers);
  read_audio_record(audio_reader);
}

}  // namespace
}  // namespace voxcast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  voxcast::read_as_file({data, size});
  voxcast::read_as_records({data, size});
  return 0;
}
