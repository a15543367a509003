// Prints what the browser viewer displays, in the format of record_viewer.py.
// Usage: node record_browser.mjs CHROMIUM_PATH URL PATTERN_WASM_PATH EDGE_LENGTH
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";

const { chromium } = createRequire(new URL("../../web/", import.meta.url))("@playwright/test");

/** Runs in the page. */
function installRecorder({ patternBytes, edgeLength }) {
  const PAGE_COUNT = 256; // 16 MiB, for 1,000,000 points.
  const FIELDS = [
    "stage_index",
    "frame_index",
    "wrong_point_count",
    "missing_voxel_count",
    "color_mean_square_error",
    "checksum",
  ];
  const pattern = new WebAssembly.Instance(new WebAssembly.Module(Uint8Array.from(patternBytes))).exports;
  const resultAddress = pattern.memory.grow(PAGE_COUNT) * 65536;
  const pointsAddress = resultAddress + 4 * FIELDS.length;
  function compareFrame({ buffer, pointCount }) {
    new Uint8Array(pattern.memory.buffer).set(new Uint8Array(buffer, 0, 16 * pointCount), pointsAddress);
    pattern.compare_frame(edgeLength, pointsAddress, pointCount, resultAddress);
    const values = new Int32Array(pattern.memory.buffer, resultAddress);
    return Object.fromEntries(FIELDS.map((name, index) => [name, values[index]]));
  }
  const printEvent = (kind, fields) =>
    console.info(JSON.stringify({ kind, time: Date.now() / 1000, ...fields }));

  const decodedFrames = new Map();
  let previousStatus = {};
  window.Worker = class extends Worker {
    constructor(...parameters) {
      super(...parameters);
      this.addEventListener("message", ({ data: { frame, status } }) => {
        if (frame) decodedFrames.set(frame.captureTimeMs, frame);
        if (!status) return;
        if (status.state !== previousStatus.state || status.relay !== previousStatus.relay)
          printEvent("state", { state: status.state, relay: status.relay, error: status.lastError });
        previousStatus = status;
      });
    }
  };
  addEventListener("voxcastframe", ({ detail }) => {
    const time = Date.now() / 1000;
    printEvent("frame", {
      time,
      return_time: time,
      capture_time_us: Math.round(detail.captureTimeMs * 1000),
      layer_count: detail.layerCount,
      ...compareFrame(decodedFrames.get(detail.captureTimeMs)),
    });
    decodedFrames.delete(detail.captureTimeMs);
  });

  const MIN_STALL_MS = 100;
  let previousTimeMs = Date.now();
  requestAnimationFrame(function detectStall() {
    const intervalMs = Date.now() - previousTimeMs;
    if (intervalMs > MIN_STALL_MS) printEvent("stall", { duration: intervalMs / 1000 });
    previousTimeMs += intervalMs;
    requestAnimationFrame(detectStall);
  });
}

const [executablePath, url, patternPath, edgeLength] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath, args: ["--enable-unsafe-swiftshader"] });
const page = await browser.newPage({ viewport: { width: 160, height: 120 } });
page.on("console", (message) => message.type() === "info" && console.log(message.text()));
page.on("pageerror", (error) => console.error(error));
await page.addInitScript(installRecorder, {
  patternBytes: [...readFileSync(patternPath)],
  edgeLength: Number(edgeLength),
});
await page.goto(url);
