import OpusDecoder from "opus-decoder/synchronous";
import { CoreModule } from "../core_module";
import type { AudioCommand } from "../messages";

declare const currentTime: number;
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: typeof PlayoutProcessor): void;

const CHANNEL_COUNT = 2;
const PACKET_FRAME_COUNT = 960;
/** The header of a 20 ms stereo packet without data, which makes libopus conceal one packet. */
const LOST_PACKET = Uint8Array.of(0xfc);

/** Runs the C++ AudioPlayer, which conceals loss and follows the picture's clock. */
class PlayoutProcessor extends AudioWorkletProcessor {
  private readonly decoder = new OpusDecoder();
  private core?: CoreModule;
  private playoutOffsetMs?: number;

  constructor(options: { processorOptions: { module: WebAssembly.Module } }) {
    super();
    void this.initializePlayer(options.processorOptions.module);
  }

  process(_inputs: Float32Array[][], [channels]: Float32Array[][]): boolean {
    if (!this.core || this.playoutOffsetMs === undefined || !channels?.[0]) return true;
    const sampleCount = CHANNEL_COUNT * channels[0].length;
    const pointer = this.core.exports.reserveArguments(
      sampleCount * Float32Array.BYTES_PER_ELEMENT,
    );
    this.core.exports.pullAudio(1000 * currentTime + this.playoutOffsetMs, pointer, sampleCount);
    const samples = this.core.viewFloats(pointer, sampleCount);
    channels.forEach((channel, channelIndex) => {
      for (let index = 0; index < channel.length; ++index) {
        channel[index] = samples[CHANNEL_COUNT * index + channelIndex] ?? 0;
      }
    });
    return true;
  }

  private async initializePlayer(module: WebAssembly.Module): Promise<void> {
    await this.decoder.ready;
    const core: CoreModule = await CoreModule.instantiate(module, {
      decodeOpus: (payload, size, output) =>
        this.decodePacket(
          size > 0 ? core.viewBytes(payload, size) : LOST_PACKET,
          core.viewFloats(output, CHANNEL_COUNT * PACKET_FRAME_COUNT),
        ),
    });
    this.core = core;
    this.listenToPort(core, this.port);
  }

  private listenToPort(core: CoreModule, port: MessagePort): void {
    port.onmessage = ({ data: command }: MessageEvent<AudioCommand>) => {
      switch (command.type) {
        case "attachWorker":
          return this.listenToPort(core, command.port);
        case "addPacket": {
          const { sourceId, captureTimeMs, payload } = command;
          return core.exports.addAudioPacket(
            sourceId,
            captureTimeMs,
            core.writeBytes(payload),
            payload.length,
          );
        }
        case "restartPlayout":
          this.playoutOffsetMs = undefined;
          return core.exports.clearAudio();
        case "clearPackets":
          return core.exports.clearAudio();
        case "setPlayoutOffset":
          this.playoutOffsetMs = command.offsetMs;
      }
    };
  }

  private decodePacket(payload: Uint8Array, output: Float32Array): boolean {
    const { channelData, samplesDecoded } = this.decoder.decodeFrame(payload);
    if (samplesDecoded !== PACKET_FRAME_COUNT) return false;
    channelData.forEach((channel, channelIndex) =>
      channel.forEach((sample, index) => (output[CHANNEL_COUNT * index + channelIndex] = sample)),
    );
    return true;
  }
}

registerProcessor("playout", PlayoutProcessor);
