import * as THREE from "three";
import type { HeadPose } from "../messages";

/** Returns the pose of camera in the coordinates of stage, which may be moved and scaled. */
export function computeHeadPose(
  renderer: THREE.WebGLRenderer,
  camera: THREE.Camera,
  stage: THREE.Object3D,
): HeadPose {
  const position = stage.worldToLocal(camera.getWorldPosition(new THREE.Vector3()));
  const forward = camera
    .getWorldDirection(new THREE.Vector3())
    .transformDirection(stage.matrixWorld.clone().invert());
  // The diagonal of a projection matrix holds the cotangents of the half angles of view.
  const { 0: scaleX = 1, 5: scaleY = 1 } = camera.projectionMatrix.elements;
  return {
    position: position.toArray(),
    forward: forward.toArray(),
    fieldOfViewRad: 2 * Math.atan(Math.hypot(1 / scaleX, 1 / scaleY)),
    pixelsPerRadian: (scaleY * renderer.getDrawingBufferSize(new THREE.Vector2()).height) / 2,
  };
}
