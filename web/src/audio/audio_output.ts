import { toClockMs } from "../clock";
import { createScriptUrl } from "../embedded_script";
import type { AudioCommand } from "../messages";
import workletScript from "./audio_worklet.ts?script";

const workletUrl = createScriptUrl(workletScript);
const SAMPLE_RATE_HZ = 48000;
/** Time constant of a volume change; a step would click. */
const VOLUME_RAMP_S = 0.02;

/** The page's audio graph. Create it during a user gesture, or the browser keeps it suspended. */
export class AudioOutput {
  private readonly context = new AudioContext({ sampleRate: SAMPLE_RATE_HZ });
  private readonly volume = new GainNode(this.context, { gain: 0 });
  private playout?: AudioWorkletNode;

  constructor() {
    // Without this, an iPhone's silent switch mutes the show.
    const session: unknown = Reflect.get(navigator, "audioSession");
    if (session) Reflect.set(session, "type", "playback");
    // A phone call or a change of device suspends the context.
    this.context.onstatechange = () => {
      if (!["running", "closed"].includes(this.context.state)) void this.context.resume();
    };
  }

  /** Returns the port on which the worker sends packets, bypassing the rendering thread. */
  async startPlayout(module: WebAssembly.Module): Promise<MessagePort> {
    await this.context.audioWorklet.addModule(workletUrl);
    this.playout = new AudioWorkletNode(this.context, "playout", {
      numberOfInputs: 0,
      outputChannelCount: [2],
      processorOptions: { module },
    });
    this.playout.connect(this.volume).connect(this.context.destination);
    const { port1, port2 } = new MessageChannel();
    this.postCommand({ type: "attachWorker", port: port1 }, [port1]);
    return port2;
  }

  /** level runs from 0 to 1. Its square approximates perceived loudness. */
  setVolume(level: number): void {
    void this.context.resume();
    this.volume.gain.setTargetAtTime(level ** 2, this.context.currentTime, VOLUME_RAMP_S);
  }

  /** Returns the longest time from rendering a sample to hearing it. */
  getOutputDelayMs(): number {
    // Some browsers have no outputLatency.
    return 1000 * (this.context.baseLatency + (this.context.outputLatency ?? 0));
  }

  /** Aligns the sound at the speaker with the picture, given ClientStatus.playoutOffsetMs. */
  setPlayoutOffset(playoutOffsetMs: number): void {
    const { contextTime, performanceTime } = this.context.getOutputTimestamp();
    if (!contextTime || !performanceTime) return;
    const outputTimeMs = toClockMs(performanceTime);
    this.postCommand({
      type: "setPlayoutOffset",
      offsetMs: outputTimeMs + playoutOffsetMs - 1000 * contextTime,
    });
  }

  clearPackets(): void {
    this.postCommand({ type: "clearPackets" });
  }

  closeOutput(): void {
    void this.context.close();
  }

  private postCommand(command: AudioCommand, transfer: Transferable[] = []): void {
    this.playout?.port.postMessage(command, transfer);
  }
}
