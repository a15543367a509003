import type { FrameReport, PlayerStatus } from "../player";
import { bindToggleButton, getElement } from "./elements";

const UPDATE_INTERVAL_MS = 1000;

/** The optional overlay with playback figures. */
export class StatisticsPanel {
  private readonly list = getElement("statistics-list", HTMLDListElement);
  private frames: FrameReport[] = [];
  private intervalStart = { timeMs: performance.now(), receivedSize: 0 };

  constructor() {
    bindToggleButton(getElement("statistics-button", HTMLButtonElement), (isPressed) => {
      getElement("statistics", HTMLElement).hidden = !isPressed;
    });
  }

  addFrame(report: FrameReport): void {
    this.frames.push(report);
  }

  updateStatus(status: PlayerStatus): void {
    const elapsedMs = performance.now() - this.intervalStart.timeMs;
    if (elapsedMs < UPDATE_INTERVAL_MS) return;
    const frame = this.frames.at(-1);
    const receivedBitCount = 8 * (status.receivedSize - this.intervalStart.receivedSize);
    this.showRows({
      "Frame rate": `${Math.round((1000 * this.frames.length) / elapsedMs)} fps`,
      "Frame age": frame && `${frame.ageMs.toFixed(0)} ms`,
      Layers: frame && `${frame.layerCount} of ${status.fullLayerCount}`,
      Points: frame?.pointCount.toLocaleString("en"),
      Bitrate: `${(receivedBitCount / elapsedMs / 1000).toFixed(1)} Mbit/s`,
      "Decode time": `${status.decodeMs.toFixed(1)} ms`,
      "Round trip": `${status.roundTripMs.toFixed(0)} ms`,
      Relay: status.relay,
      Transport: status.transport,
      "Standby relays": String(status.standbyCount),
    });
    this.frames = [];
    this.intervalStart = { timeMs: performance.now(), receivedSize: status.receivedSize };
  }

  private showRows(rows: Record<string, string | undefined>): void {
    this.list.replaceChildren(
      ...Object.entries(rows).flatMap(([name, value]) => [
        Object.assign(document.createElement("dt"), { textContent: name }),
        Object.assign(document.createElement("dd"), { textContent: value || "–" }),
      ]),
    );
  }
}
