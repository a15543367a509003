// Prints what the browser viewer displays and plays, in the format of record_viewer.py.
// Usage: node record_browser.mjs CHROMIUM_PATH URL PATTERN_WASM_PATH EDGE_LENGTH
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const { chromium } = createRequire(new URL("../../web/", import.meta.url))("@playwright/test");

/** Runs in the page. */
function installRecorder({ patternBytes, edgeLength }) {
  const PAGE_COUNT = 256; // 16 MiB, for 1,000,000 points.
  const VOXELS_PER_SLICE = 40_000;
  const FIELDS = [
    "stage_index",
    "frame_index",
    "wrong_point_count",
    "missing_voxel_count",
    "color_mean_square_error",
    "cell_color_mean_square_error",
    "checksum",
  ];
  const RESULT_LENGTH = FIELDS.length + 36 * 36; // The tile checksums follow the fields.
  const pattern = new WebAssembly.Instance(new WebAssembly.Module(Uint8Array.from(patternBytes))).exports;
  const resultAddress = pattern.memory.grow(PAGE_COUNT) * 65536;
  const pointsAddress = resultAddress + 4 * RESULT_LENGTH;
  function compareFrame({ buffer, pointCount }, layerCount) {
    new Uint8Array(pattern.memory.buffer).set(new Uint8Array(buffer, 0, 16 * pointCount), pointsAddress);
    pattern.compare_frame(edgeLength, pointsAddress, pointCount, layerCount, resultAddress);
    const values = new Int32Array(pattern.memory.buffer, resultAddress, RESULT_LENGTH);
    const fields = Object.fromEntries(FIELDS.map((name, index) => [name, values[index]]));
    const tileBytes = new Uint8Array(values.slice(FIELDS.length).buffer);
    const hasSlices = edgeLength ** 2 >= VOXELS_PER_SLICE;
    return { ...fields, tile_checksums: hasSlices ? btoa(String.fromCharCode(...tileBytes)) : "" };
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
      display_delay_s: 0,
      capture_time_us: Math.round(detail.captureTimeMs * 1000),
      layer_count: detail.layerCount,
      point_count: decodedFrames.get(detail.captureTimeMs).pointCount,
      ...compareFrame(decodedFrames.get(detail.captureTimeMs), detail.layerCount),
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

/** Runs in the page. Identifies the tone at the audio output, as identify_tone() in source_pattern.py does. */
function installAudioRecorder() {
  const TONE_SPACING_HZ = 1000;
  const SAMPLE_INTERVAL_MS = 50;
  const connect = AudioNode.prototype.connect;
  AudioNode.prototype.connect = function (destination) {
    if (destination instanceof AudioDestinationNode) {
      const analyser = new AnalyserNode(this.context, { fftSize: 512, smoothingTimeConstant: 0 });
      const levelsDb = new Float32Array(analyser.frequencyBinCount);
      const MIN_TONE_LEVEL_DB = -35;
      connect.call(this, analyser);
      setInterval(() => {
        analyser.getFloatFrequencyData(levelsDb);
        const peakDb = Math.max(...levelsDb);
        const frequencyHz = (levelsDb.indexOf(peakDb) * this.context.sampleRate) / analyser.fftSize;
        const event = { kind: "audio", stage_index: Math.round(frequencyHz / TONE_SPACING_HZ) - 1 };
        // The end of a concealment can peak below the lowest tone.
        const isTone = peakDb > MIN_TONE_LEVEL_DB && event.stage_index >= 0;
        if (isTone) console.info(JSON.stringify({ ...event, time: Date.now() / 1000 }));
      }, SAMPLE_INTERVAL_MS);
    }
    return connect.call(this, destination);
  };
}

/** Runs in the page. The stage list offers only the stages that the ticket allows. */
function selectStage(stageIndex) {
  const picker = document.getElementById("stage-picker");
  if (![...picker.options].some(({ value }) => value === `stage-${stageIndex}`)) return;
  console.info(JSON.stringify({ kind: "switch_stage", time: Date.now() / 1000, stage_index: stageIndex }));
  picker.value = `stage-${stageIndex}`;
  picker.dispatchEvent(new Event("change"));
}

const [executablePath, url, patternPath, edgeLength] = process.argv.slice(2);
// Sound needs a secure context, and the cluster under test serves plain HTTP.
const secureOriginFlag = `--unsafely-treat-insecure-origin-as-secure=${new URL(url).origin}`;
const browser = await chromium.launch({ executablePath, args: ["--enable-unsafe-swiftshader", secureOriginFlag] });
browser.on("disconnected", () => process.exit());
const page = await browser.newPage({ viewport: { width: 160, height: 120 } });
page.on("console", (message) => message.type() === "info" && console.log(message.text()));
page.on("pageerror", (error) => console.error(error));
await page.addInitScript(installRecorder, {
  patternBytes: [...readFileSync(patternPath)],
  edgeLength: Number(edgeLength),
});
await page.addInitScript(installAudioRecorder);
await page.goto(url);
await page.waitForSelector("body[data-state=playing]", { state: "attached" });
await page.focus("#sound-button");
await page.keyboard.press("Enter");
// The viewport's size limits the layers that the relay sends.
const RESIZE_INTERVAL_MS = 5000;
setInterval(() => {
  const scale = page.viewportSize().width === 160 ? 5 : 1;
  page.setViewportSize({ width: 160 * scale, height: 120 * scale });
}, RESIZE_INTERVAL_MS);
for await (const line of createInterface({ input: process.stdin })) {
  const [command, value] = JSON.parse(line);
  if (command === "switch_stage") await page.evaluate(selectStage, value);
}
