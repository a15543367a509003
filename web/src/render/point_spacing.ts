import { POINT_SIZE, type DecodedPoints } from "../messages";

const WORDS_PER_POINT = POINT_SIZE / Float32Array.BYTES_PER_ELEMENT;
const SAMPLE_COUNT = 256;
/** The points are in octree order, so one of this many on either side is usually the nearest. */
const NEIGHBOR_COUNT = 8;
/** Scattered points are not a surface, and must not grow into one. */
const MAX_SPACING = 8;
/** A level with a smaller share of the points may be only strays. */
const MIN_LEVEL_FRACTION = 0.1;

export interface PointSpacing {
  /** The finest size_log2 that many points have. Coarser slices of a frame are less sparse. */
  level: number;
  /**
   * The typical distance from such a point to its nearest neighbor, in edges of its cube. It is 1
   * for a closed surface, and more if the scene has fewer points than voxels.
   */
  factor: number;
}

export function estimatePointSpacing({
  buffer,
  pointCount,
  voxelSize,
}: DecodedPoints): PointSpacing {
  const words = new DataView(buffer);
  const readCoordinate = (index: number, axis: number): number =>
    words.getFloat32(4 * (index * WORDS_PER_POINT + axis), true);
  const samples: PointSpacing[] = [];
  for (let index = 0; index < pointCount; index += Math.ceil(pointCount / SAMPLE_COUNT)) {
    let distance = Infinity;
    const endIndex = Math.min(pointCount, index + NEIGHBOR_COUNT + 1);
    for (let other = Math.max(0, index - NEIGHBOR_COUNT); other < endIndex; ++other) {
      if (other === index) continue;
      const getOffset = (axis: number): number =>
        readCoordinate(other, axis) - readCoordinate(index, axis);
      distance = Math.min(distance, Math.hypot(getOffset(0), getOffset(1), getOffset(2)));
    }
    const level = words.getUint8((index + 1) * POINT_SIZE - 1);
    samples.push({ level, factor: Math.min(distance / (voxelSize * 2 ** level), MAX_SPACING) });
  }
  samples.sort((left, right) => left.level - right.level);
  const level = samples[Math.floor(MIN_LEVEL_FRACTION * samples.length)]?.level ?? 0;
  const spacings = samples.filter((sample) => sample.level === level).map(({ factor }) => factor);
  // The mean of the middle half ignores strays and, unlike a median, does not jump between frames.
  const outlierCount = Math.floor(spacings.length / 4);
  const middle = spacings
    .sort((left, right) => left - right)
    .slice(outlierCount, spacings.length - outlierCount);
  const mean = middle.reduce((sum, spacing) => sum + spacing, 0) / middle.length;
  return { level, factor: Math.max(1, mean) };
}
