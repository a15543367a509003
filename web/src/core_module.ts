type Pointer = number;

/** The functions of web/wasm/*_exports.cpp. */
interface CoreExports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  reserveArguments(size: number): Pointer;

  addFrame(nowMs: number, description: Pointer): void;
  selectFrame(nowMs: number, displayLeadMs: number): number;
  isFramePending(captureTimeMs: number): 0 | 1;

  addAudioPacket(sourceId: number, captureTimeMs: number, payload: Pointer, size: number): void;
  clearAudio(): void;
  pullAudio(playoutPositionMs: number, output: Pointer, sampleCount: number): void;

  decodePart(job: Pointer, size: number, partIndex: number, partCount: number): 0 | 1;
  mergeParts(runs: Pointer, size: number): 0 | 1;

  startClient(
    origin: Pointer,
    ticket: Pointer,
    stage: Pointer,
    resumeToken: Pointer,
    seed: number,
    hasWebRtc: boolean,
  ): 0 | 1;
  startRecording(): void;
  handleReadResult(
    id: number,
    outcome: number,
    bytes: Pointer,
    size: number,
    firstByteTimeMs: number,
  ): void;
  seek(isBeforeLive: boolean, offsetMs: number): void;
  setPaused(isPaused: boolean): void;
  goLive(): void;
  handleConnected(id: number): void;
  handleMessage(id: number, message: Pointer, size: number, arrivalTimeMs: number): void;
  handleClosed(id: number): void;
  handleRefused(id: number, retryDelayMs: number): void;
  handleTimeout(): void;
  handleDecodeResult(hasSucceeded: boolean, durationMs: number): void;
  publishMedia(canDecode: boolean): number;
  switchStage(stage: Pointer): void;
  setBandwidthLimit(megabitsPerSecond: number): void;
  setMaxPointCount(pointCount: number): void;
  setDisplayLead(leadMs: number): void;
  recordDisplay(captureTimeMs: number, ageMs: number): void;
  setAudioOutputDelay(delayMs: number): void;
  setHeadPose(...components: number[]): void;
  reportStatus(): void;
}

type HostFunctions = Record<string, (...parameters: number[]) => unknown>;

/**
 * One instance of the C++ client core. The page, the workers and the audio worklet each have their
 * own, and supply only the imports of the part that they use.
 */
export class CoreModule {
  readonly exports: CoreExports;

  private constructor(instance: WebAssembly.Instance) {
    this.exports = instance.exports as unknown as CoreExports;
    this.exports._initialize();
  }

  static async instantiate(module: WebAssembly.Module, host: HostFunctions): Promise<CoreModule> {
    const imports: WebAssembly.Imports = {};
    for (const { module: namespace, name } of WebAssembly.Module.imports(module)) {
      (imports[namespace] ??= {})[name] =
        host[name] ??
        (() => {
          throw new Error(`WebAssembly import ${namespace}.${name} is unavailable on this thread`);
        });
    }
    return new CoreModule(await WebAssembly.instantiate(module, imports));
  }

  /** A view is valid until the next call of an export. */
  viewBytes(pointer: Pointer, size: number): Uint8Array {
    return new Uint8Array(this.exports.memory.buffer, pointer, size);
  }

  viewFloats(pointer: Pointer, count: number): Float32Array {
    return new Float32Array(this.exports.memory.buffer, pointer, count);
  }

  readText(pointer: Pointer): string {
    const bytes = new Uint8Array(this.exports.memory.buffer, pointer);
    return new TextDecoder().decode(bytes.subarray(0, bytes.indexOf(0)));
  }

  /** Copies an argument for the next call of an export, replacing earlier arguments. */
  writeBytes(bytes: Uint8Array): Pointer {
    const pointer = this.exports.reserveArguments(bytes.length);
    this.viewBytes(pointer, bytes.length).set(bytes);
    return pointer;
  }

  /** Like writeBytes, for texts. */
  writeTexts<Texts extends string[]>(...texts: Texts): { [Index in keyof Texts]: Pointer } {
    const bytes: number[] = [];
    const offsets = texts.map((text) => {
      const offset = bytes.length;
      bytes.push(...new TextEncoder().encode(text), 0);
      return offset;
    });
    const pointer = this.writeBytes(Uint8Array.from(bytes));
    return offsets.map((offset) => pointer + offset) as { [Index in keyof Texts]: Pointer };
  }
}
