#include "harness/loadtest/browser/page_probe.h"

namespace voxcast {
namespace {

constexpr const char* probe_script = R"js({
const REFRESH_INTERVAL_MS = 1000 / 60;
const FRAMES_PER_CHECKSUM = 10;

const report = (type, fields, timeMs = performance.now()) =>
  reportToHarness(JSON.stringify({ ...fields, type, timeMs: performance.timeOrigin + timeMs }));

// Without a GPU, drawing the points would take several cores.
for (const name of ["drawArrays", "drawElements", "drawArraysInstanced", "drawElementsInstanced",
                    "bufferSubData", "clear"]) {
  WebGL2RenderingContext.prototype[name] = () => {};
}

// compute_point_checksum(): XXH32 of whole 16-byte stripes.
const computeChecksum = ({ buffer, pointCount }) => {
  const primes = [0x9e3779b1, 0x85ebca77, 0xc2b2ae3d, 0x27d4eb2f, 0x165667b1];
  const rotate = (value, count) => (value << count) | (value >>> (32 - count));
  const lanes = Int32Array.of(primes[0] + primes[1], primes[1], 0, -primes[0]);
  const words = new Int32Array(buffer, 0, 4 * pointCount);
  for (let index = 0; index < words.length; ++index) {
    const sum = lanes[index & 3] + Math.imul(words[index], primes[1]);
    lanes[index & 3] = Math.imul(rotate(sum, 13), primes[0]);
  }
  let hash = [1, 7, 12, 18].reduce((sum, count, lane) => sum + rotate(lanes[lane], count), 0);
  hash = (pointCount > 0 ? hash : primes[4]) + words.byteLength;
  hash = Math.imul(hash ^ (hash >>> 15), primes[1]);
  hash = Math.imul(hash ^ (hash >>> 13), primes[2]);
  return (hash ^ (hash >>> 16)) >>> 0;
};

const decodedFrames = new Map();  // By capture time, until they or later ones are displayed.
let decodedFrameCount = 0;

const handleWorkerEvent = ({ data: { type, status, frame } }) => {
  if (type === "status") report(type, status);
  if (type !== "frame") return;
  const hasChecksum = decodedFrameCount++ % FRAMES_PER_CHECKSUM === 0;
  decodedFrames.set(frame.captureTimeMs, {
    description: [...frame.description],
    pointBudget: frame.pointBudget,
    checksum: hasChecksum ? computeChecksum(frame) : undefined,
  });
};

const postCommand = Worker.prototype.postMessage;
Worker.prototype.postMessage = function (command, transfer) {
  if (command.type === "setHeadPose") return;  // The plan has the pose, not the page's camera.
  postCommand.call(this, command, transfer);
  if (command.type !== "start") return;
  report("start", {});
  this.addEventListener("message", handleWorkerEvent);
  window.switchStageForHarness = (stage) => this.postMessage({ type: "switchStage", stage });
  window.setHeadPoseForHarness = (pose) => postCommand.call(this, { type: "setHeadPose", pose });
  const { port1, port2: port } = new MessageChannel();
  port1.onmessage = ({ data: { type, sourceId, captureTimeMs } }) => {
    if (type === "addPacket") report("audio", { sourceId: sourceId >>> 0, captureTimeMs });
  };
  this.postMessage({ type: "attachAudio", port }, [port]);
};

// A frame appears at the first refresh after the page has drawn it.
addEventListener("voxcastframe", ({ detail: { captureTimeMs } }) => {
  const refreshTimeMs = document.timeline.currentTime;
  const refreshCount = Math.floor((performance.now() - refreshTimeMs) / REFRESH_INTERVAL_MS);
  report("display", decodedFrames.get(captureTimeMs),
         refreshTimeMs + (Math.max(refreshCount, 0) + 1) * REFRESH_INTERVAL_MS);
  for (const key of decodedFrames.keys()) if (key <= captureTimeMs) decodedFrames.delete(key);
});
})js";

}  // namespace

std::string make_page_probe(BrowserTransport transport) {
  std::string script = probe_script;
  if (transport == BrowserTransport::DataChannel) script += "delete window.RTCRtpScriptTransform;";
  if (transport == BrowserTransport::WebSocket) script += "delete window.RTCPeerConnection;";
  return script;
}

}  // namespace voxcast
