import { CoreModule } from "../core_module";
import { POINT_SIZE, type DecodedPoints, type DecodeRequest, type DecodeResult } from "../messages";

/** Has each decoder's worker decode its part of a frame, and merges the parts. One frame at a time. */
export class DecoderPool {
  private readonly freeBuffers: ArrayBuffer[] = [];
  private readonly partBuffers: ArrayBuffer[] = [];
  private selectedRuns: { partIndex: number; offset: number; pointCount: number }[] = [];
  private core!: CoreModule;

  private constructor(private readonly ports: MessagePort[]) {}

  /** ports has one for each part. */
  static async create(module: WebAssembly.Module, ports: MessagePort[]): Promise<DecoderPool> {
    const pool = new DecoderPool(ports);
    pool.core = await CoreModule.instantiate(module, {
      selectPoints: (partIndex, offset, pointCount) =>
        pool.selectedRuns.push({ partIndex, offset, pointCount }),
    });
    return pool;
  }

  /** Copies job before it returns. Resolves to undefined if the frame is invalid. */
  async decodeFrame(job: Uint8Array): Promise<DecodedPoints | undefined> {
    // The only part is the frame, and needs no copy.
    const isWhole = this.ports.length === 1;
    const buffers = isWhole ? this.freeBuffers : this.partBuffers;
    const parts = await Promise.all(
      this.ports.map((port) => requestPart(port, job.slice(), buffers.shift())),
    );
    const hasSucceeded = parts.every((part) => part.hasSucceeded);
    const { points } = parts[0] as DecodeResult;
    if (hasSucceeded && isWhole) return points;
    buffers.push(...parts.map((part) => part.points.buffer));
    return hasSucceeded ? this.mergeParts(parts, points) : undefined;
  }

  /** Takes the buffer of a result for a later frame. */
  recycleBuffer(buffer: ArrayBuffer): void {
    this.freeBuffers.push(buffer);
  }

  private mergeParts(parts: DecodeResult[], first: DecodedPoints): DecodedPoints | undefined {
    const runs = Uint8Array.from(parts.flatMap((part) => [...part.runs]));
    this.selectedRuns = [];
    if (!this.core.exports.mergeParts(this.core.writeBytes(runs), runs.length)) return undefined;
    const pointCount = this.selectedRuns.reduce((sum, run) => sum + run.pointCount, 0);
    let buffer = this.freeBuffers.pop();
    if (!buffer || buffer.byteLength < pointCount * POINT_SIZE)
      buffer = new ArrayBuffer(1.25 * pointCount * POINT_SIZE);
    const output = new Uint8Array(buffer);
    let outputOffset = 0;
    for (const run of this.selectedRuns) {
      const source = (parts[run.partIndex] as DecodeResult).points.buffer;
      const size = run.pointCount * POINT_SIZE;
      output.set(new Uint8Array(source, run.offset * POINT_SIZE, size), outputOffset);
      outputOffset += size;
    }
    return { ...first, buffer, pointCount };
  }
}

function requestPart(
  port: MessagePort,
  job: Uint8Array<ArrayBuffer>,
  buffer = new ArrayBuffer(0),
): Promise<DecodeResult> {
  port.postMessage({ job, buffer } satisfies DecodeRequest, [job.buffer, buffer]);
  return new Promise((resolve) => {
    port.onmessage = ({ data }: MessageEvent<DecodeResult>) => resolve(data);
  });
}
