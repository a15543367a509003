#include <cstdlib>

#include "codec/cues/cue_trailer.h"

// Any cue that parses travels unchanged behind any coded bytes.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  const Bytes bytes(data, data + size);
  if (remove_cue_trailer(bytes).size() == size && !read_cues(bytes).empty()) std::abort();
  ByteReader reader(bytes);
  const std::vector<Cue> cues = {read_cue(reader)};
  if (reader.has_failed()) return 0;
  if (read_cues(*replace_cues({.slices = {{.key_payload = bytes}}}, cues)) != cues) std::abort();
  return 0;
}
