// Usage: viewer_probe HOST:PORT CA_PATH TICKET_PATH TRANSPORT
//
// Watches a show through the C API until standard input closes, and prints a line of JSON for each
// frame. TRANSPORT is the number of a voxcast_transport.

#include <algorithm>
#include <array>
#include <chrono>
#include <fstream>
#include <future>
#include <iostream>
#include <string>

#include <voxcast/voxcast.h>
#include <xxhash.h>

namespace {

constexpr std::int64_t tick_interval_us = 10000;
constexpr std::size_t audio_frames_per_tick =
    VOXCAST_AUDIO_SAMPLE_RATE_HZ * tick_interval_us / 1000000;

std::string read_text(const char* path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

void print_frame(const voxcast_viewer* viewer, const voxcast_frame& frame, float audio_peak) {
  voxcast_viewer_status status;
  voxcast_viewer_get_status(viewer, &status);
  std::cout << R"({"capture_time_us": )" << frame.capture_time_us                 //
            << R"(, "point_count": )" << frame.point_count                        //
            << R"(, "layer_count": )" << frame.layer_count                        //
            << R"(, "full_layer_count": )" << status.full_layer_count             //
            << R"(, "transport": )" << status.transport                           //
            << R"(, "audio_peak": )" << audio_peak << R"(, "checksum": )"         //
            << XXH64(frame.points, frame.point_count * sizeof(voxcast_point), 0)  //
            << R"(, "relay": ")" << status.relay << "\"}\n"
            << std::flush;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  const std::string certificate = read_text(arguments[2]), ticket = read_text(arguments[3]);
  const voxcast_viewer_options options{arguments[1], certificate.c_str(), ticket.c_str(), nullptr,
                                       static_cast<voxcast_transport>(std::stoi(arguments[4]))};
  voxcast_viewer* viewer = nullptr;
  if (voxcast_viewer_connect(&options, &viewer) != VOXCAST_OK) {
    std::cerr << voxcast_get_last_error() << '\n';
    return 1;
  }
  const auto end_of_input = std::async(std::launch::async, [] { return std::getchar(); });
  float audio_peak = 0;  // Since the previous frame.
  std::int64_t tick_time_us = voxcast_get_time_us();
  while (end_of_input.wait_for(std::chrono::microseconds(tick_time_us - voxcast_get_time_us())) !=
         std::future_status::ready) {
    tick_time_us += tick_interval_us;
    std::array<float, audio_frames_per_tick * VOXCAST_AUDIO_CHANNEL_COUNT> samples;
    voxcast_viewer_pull_audio(viewer, tick_time_us, samples.data(), audio_frames_per_tick);
    audio_peak = std::max(audio_peak, std::ranges::max(samples));
    voxcast_frame frame;
    if (!voxcast_viewer_get_frame(viewer, tick_time_us, &frame)) continue;
    print_frame(viewer, frame, audio_peak);
    audio_peak = 0;
  }
  voxcast_viewer_status status;
  voxcast_viewer_get_status(viewer, &status);
  std::cerr << "state " << status.state << ", " << status.decoded_frame_count
            << " decoded frames, last error: " << status.last_error << '\n';
  voxcast_viewer_close(viewer);
}
