#pragma once

#include <cstdint>
#include <string>

namespace voxcast {

// The best transport that the browser appears to support.
enum class BrowserTransport : std::uint8_t { Srtp, DataChannel, WebSocket };

// The function that takes each of the probe's events, as JSON text for a PageRecorder.
inline constexpr const char* probe_binding_name = "reportToHarness";
// The probe defines this function of a stage's name.
inline constexpr const char* probe_switch_stage_name = "switchStageForHarness";
// The probe defines this function of a HeadPose of web/src/messages.ts once the client has started.
inline constexpr const char* probe_set_head_pose_name = "setHeadPoseForHarness";

// Returns the script that runs before the unmodified viewer page. It observes the messages between
// the page and its worker (web/src/messages.ts), and the frames that the page displays.
std::string make_page_probe(BrowserTransport transport);

}  // namespace voxcast
