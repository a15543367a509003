/** Decodes a part of each frame, so that the client's worker is free to timestamp packets. */
import { CoreModule } from "../core_module";
import { POINT_SIZE, type DecodeRequest, type DecodeResult, type DecoderSetup } from "../messages";

async function serveRequests({ module, port, partIndex, partCount }: DecoderSetup): Promise<void> {
  let points: Uint8Array;
  let runs: Uint8Array;
  let parameters = { voxelSize: 0, pointBudget: 0 };
  const core: CoreModule = await CoreModule.instantiate(module, {
    publishPart: (pointer, pointCount, runsPointer, runsSize, voxelSize, pointBudget) => {
      points = core.viewBytes(pointer, pointCount * POINT_SIZE);
      runs = core.viewBytes(runsPointer, runsSize).slice();
      parameters = { voxelSize, pointBudget };
    },
  });

  port.onmessage = ({ data: { job, buffer } }: MessageEvent<DecodeRequest>) => {
    points = runs = new Uint8Array();
    const hasSucceeded =
      core.exports.decodePart(core.writeBytes(job), job.length, partIndex, partCount) === 1;
    if (buffer.byteLength < points.length) buffer = new ArrayBuffer(1.25 * points.length);
    new Uint8Array(buffer).set(points);
    const pointCount = points.length / POINT_SIZE;
    const result = { hasSucceeded, runs, points: { buffer, pointCount, ...parameters } };
    port.postMessage(result satisfies DecodeResult, [buffer]);
  };
}

self.onmessage = ({ data }: MessageEvent<DecoderSetup>) => serveRequests(data).catch(reportError);
