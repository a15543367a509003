import { DISPLAY_LEAD_MS, readClockMs } from "./clock";
import type { CoreModule } from "./core_module";
import type { DecodedFrame } from "./messages";

/** Holds the points of decoded frames while the C++ DisplayGate decides which to show. */
export class FrameQueue {
  private readonly frames = new Set<DecodedFrame>();

  constructor(
    private readonly core: CoreModule,
    private readonly recycleBuffer: (buffer: ArrayBuffer) => void,
  ) {}

  addFrame(frame: DecodedFrame): void {
    this.core.exports.addFrame(readClockMs(), this.core.writeBytes(frame.description));
    this.frames.add(frame);
    this.recycleFinishedFrames();
  }

  /** Calls showFrame if a new frame is due. The frame's buffer is valid only during that call. */
  presentDueFrame(showFrame: (frame: DecodedFrame, ageMs: number) => void): void {
    const nowMs = readClockMs();
    const captureTimeMs = this.core.exports.selectFrame(nowMs, DISPLAY_LEAD_MS);
    const frame = [...this.frames].find((pending) => pending.captureTimeMs === captureTimeMs);
    if (frame) showFrame(frame, nowMs + DISPLAY_LEAD_MS - frame.localCaptureTimeMs);
    this.recycleFinishedFrames();
  }

  private recycleFinishedFrames(): void {
    for (const frame of this.frames) {
      if (this.core.exports.isFramePending(frame.captureTimeMs)) continue;
      this.frames.delete(frame);
      this.recycleBuffer(frame.buffer);
    }
  }
}
