import { expect, test } from "@playwright/test";
import * as THREE from "three";
import { PointSplats } from "../src/render/point_splats";

const VOXEL_SIZE_M = 0.004;

/**
 * Shows a square of 128 by 128 voxels that are `spacing` voxels apart, in Morton order.
 * The first coarseFraction of the points are cubes of 4 voxels.
 */
function showSquare(spacing: number, coarseFraction = 0) {
  const pointCount = 128 * 128;
  const coordinates = new Float32Array(4 * pointCount);
  for (let index = 0; index < pointCount; ++index) {
    const position = new THREE.Vector3();
    for (let bit = 0; bit < 7; ++bit) {
      position.x += ((index >> (2 * bit)) & 1) << bit;
      position.y += ((index >> (2 * bit + 1)) & 1) << bit;
    }
    position.multiplyScalar(spacing * VOXEL_SIZE_M).toArray(coordinates, 4 * index);
    if (index < coarseFraction * pointCount)
      new Uint8Array(coordinates.buffer)[16 * index + 15] = 2;
  }
  const splats = new PointSplats(false);
  splats.setPoints({ buffer: coordinates.buffer, pointCount, voxelSize: VOXEL_SIZE_M });
  return splats;
}

test("the bounds enclose every point", () => {
  const { max } = showSquare(1).computeBounds();
  expect(max.x).toBeCloseTo(127 * VOXEL_SIZE_M, 5);
  expect(max.y).toBeCloseTo(127 * VOXEL_SIZE_M, 5);
});

for (const spacing of [1, 4]) {
  test(`splats are as large as a spacing of ${spacing} voxels`, () => {
    const pass = showSquare(spacing).children[0] as THREE.Points<never, THREE.ShaderMaterial>;
    expect(pass.material.uniforms.voxelSize?.value).toBeCloseTo(spacing * VOXEL_SIZE_M, 5);
  });
}

test("coarse slices do not hide that the fine ones are sparse", () => {
  const pass = showSquare(4, 0.8).children[0] as THREE.Points<never, THREE.ShaderMaterial>;
  const spacing = pass.material.uniforms.spacing?.value as THREE.Vector2;
  expect(spacing.x).toBe(0);
  expect(spacing.y).toBeCloseTo(4, 2);
});

test("a ray through scaled splats hits nothing and does not throw", () => {
  const splats = showSquare(1);
  splats.scale.setScalar(0.3);
  splats.updateMatrixWorld();
  const raycaster = new THREE.Raycaster(new THREE.Vector3(0, 0, 3), new THREE.Vector3(0, 0, -1));
  expect(raycaster.intersectObject(splats)).toEqual([]);
});
