import type { Cue, DecodedFrame } from "../messages";

/** For a page that displays no frames, such as a hidden one. The oldest cues are dropped. */
const MAX_PENDING_FRAME_COUNT = 1024;

type CuedFrame = Pick<DecodedFrame, "captureTimeMs" | "playbackEpoch" | "cues">;

/** Holds cues from the decoding of their frame until its display, and tracks those in effect. */
export class CueQueue {
  private pendingFrames: CuedFrame[] = [];
  private playbackEpoch = 0;
  private readonly latestCues = new Map<string, Cue>();

  addFrame({ captureTimeMs, playbackEpoch, cues }: CuedFrame): void {
    if (cues.length > 0) this.pendingFrames.push({ captureTimeMs, playbackEpoch, cues });
    if (this.pendingFrames.length > MAX_PENDING_FRAME_COUNT) this.pendingFrames.shift();
  }

  /** Returns the cues of the displayed frame, and of the frames that were skipped before it. */
  takeCues({ captureTimeMs, playbackEpoch }: CuedFrame): Cue[] {
    if (playbackEpoch !== this.playbackEpoch) this.endCues();
    this.playbackEpoch = playbackEpoch;
    const isDue = (frame: CuedFrame): boolean =>
      frame.playbackEpoch === playbackEpoch && frame.captureTimeMs <= captureTimeMs;
    const cues = this.pendingFrames.filter(isDue).flatMap((frame) => frame.cues);
    this.pendingFrames = this.pendingFrames.filter(
      (frame) => frame.playbackEpoch >= playbackEpoch && !isDue(frame),
    );
    for (const cue of cues) if (!cue.isReplaced) this.latestCues.set(cue.channel, cue);
    for (const [channel, cue] of this.latestCues)
      if (cue.endTimeMs <= captureTimeMs) this.latestCues.delete(channel);
    return cues;
  }

  getCue(channel: string): Cue | undefined {
    return this.latestCues.get(channel);
  }

  endCues(): void {
    this.latestCues.clear();
  }
}
