// Reads a .vxc file from standard input. Prints its checksums or, with the argument "time", the
// fastest decode time of each frame.

#include <chrono>
#include <cmath>
#include <cstdio>

#ifdef _WIN32
#include <fcntl.h>
#include <io.h>
#endif

#include "codec/fixture_checksums.h"

namespace voxcast {
namespace {

int print_decode_times(const FixtureFrames& frames) {
  constexpr int repeat_count = 100;
  FrameDecoder decoder;
  PointCloud points;
  std::vector<double> times_ms(frames.size(), HUGE_VAL);
  for (int repetition = 0; repetition < repeat_count; ++repetition) {
    for (std::size_t index = 0; index < frames.size(); ++index) {
      const FrameUnits frame = make_frame_units(frames[index].layers, Form::Delta);
      const auto start = std::chrono::steady_clock::now();
      if (!decoder.decode(frame, points)) return 1;
      const std::chrono::duration<double, std::milli> elapsed =
          std::chrono::steady_clock::now() - start;
      times_ms[index] = std::min(times_ms[index], elapsed.count());
    }
  }
  for (const double time_ms : times_ms) std::printf("%.2f ", time_ms);
  std::puts("ms");
  return 0;
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) {
#ifdef _WIN32
  for (std::FILE* stream : {stdin, stdout}) _setmode(_fileno(stream), _O_BINARY);
#endif
  voxcast::Bytes contents;
  for (int byte = 0; (byte = std::getchar()) != EOF;) contents.push_back(byte);
  const voxcast::FixtureFrames frames = voxcast::parse_fixture(contents);
  if (argument_count > 1 && std::string_view(arguments[1]) == "time")
    return voxcast::print_decode_times(frames);
  std::fputs(voxcast::compute_fixture_checksums(frames).c_str(), stdout);
}
