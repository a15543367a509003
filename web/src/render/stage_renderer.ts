import * as THREE from "three";
import { OrbitControls } from "three/addons/controls/OrbitControls.js";
import type { DecodedPoints, HeadPose } from "../messages";
import { NoticeSign } from "./notice_sign";
import { PointSplats } from "./point_splats";
import { createStageSet } from "./stage_set";

const BACKGROUND_COLOR = 0x06040d;
/** A headset's origin is this far in front of the center of the stage. */
const VR_VIEWING_DISTANCE_M = 2.5;
/** Denser pixels cost fill rate and resolve no further points. */
const MAX_PIXEL_RATIO = 2;

/** Draws the stage on a canvas, with orbit and touch controls, or in a WebXR session. */
export class StageRenderer {
  private readonly renderer: THREE.WebGLRenderer;
  private readonly scene = new THREE.Scene();
  private readonly orbitCamera = new THREE.PerspectiveCamera(40, 1, 0.1, 40);
  private readonly headsetCamera = new THREE.PerspectiveCamera(90, 1, 0.1, 40);
  private readonly controls: OrbitControls;
  private readonly splats = new PointSplats();
  private readonly noticeSign = new NoticeSign();
  private needsRedraw = true;

  constructor(private readonly canvas: HTMLCanvasElement) {
    this.renderer = new THREE.WebGLRenderer({ canvas, powerPreference: "high-performance" });
    this.renderer.setClearColor(BACKGROUND_COLOR);
    this.renderer.xr.enabled = true;

    const headsetOrigin = new THREE.Group().add(this.headsetCamera);
    headsetOrigin.position.z = VR_VIEWING_DISTANCE_M;
    this.scene.add(createStageSet(), this.splats, this.noticeSign, headsetOrigin);

    this.orbitCamera.position.set(0, 1.5, 4.9);
    this.controls = new OrbitControls(this.orbitCamera, canvas);
    this.controls.target.set(0, 0.85, 0);
    this.controls.enableDamping = true;
    this.controls.dampingFactor = 0.15;
    this.controls.minDistance = 0.5;
    this.controls.maxDistance = 8;
    this.controls.maxTargetRadius = 3;
    this.controls.maxPolarAngle = 0.52 * Math.PI;
    this.controls.addEventListener("change", () => (this.needsRedraw = true));

    this.updateSize();
    window.addEventListener("resize", () => this.updateSize());
    canvas.addEventListener("webglcontextrestored", () => this.updateSize());
    this.renderer.xr.addEventListener("sessionend", () => this.updateSize());
  }

  /** Calls handleTick before each refresh of the display or the headset. */
  startLoop(handleTick: () => void): void {
    this.renderer.setAnimationLoop(() => {
      handleTick();
      this.drawScene();
    });
  }

  setPoints(points: DecodedPoints): void {
    this.splats.setPoints(points);
    this.needsRedraw = true;
  }

  clearPoints(): void {
    this.needsRedraw ||= this.splats.visible;
    this.splats.visible = false;
  }

  isInHeadset(): boolean {
    return this.renderer.xr.isPresenting;
  }

  getHeadPose(): HeadPose {
    const camera = this.isInHeadset() ? this.headsetCamera : this.orbitCamera;
    // The diagonal of a projection matrix holds the cotangents of the half angles of view.
    const { 0: scaleX = 1, 5: scaleY = 1 } = camera.projectionMatrix.elements;
    return {
      position: camera.getWorldPosition(new THREE.Vector3()).toArray(),
      forward: camera.getWorldDirection(new THREE.Vector3()).toArray(),
      fieldOfViewRad: 2 * Math.atan(Math.hypot(1 / scaleX, 1 / scaleY)),
      pixelsPerRadian:
        (scaleY * this.renderer.getDrawingBufferSize(new THREE.Vector2()).height) / 2,
    };
  }

  /** Sets the text that a headset shows above the stage; an empty text shows nothing. */
  setNotice(text: string): void {
    this.noticeSign.setText(text);
  }

  async attachXrSession(session: XRSession): Promise<void> {
    await this.renderer.xr.setSession(session);
  }

  private drawScene(): void {
    const isInHeadset = this.isInHeadset();
    this.controls.update();
    if (!isInHeadset && !this.needsRedraw) return;
    this.noticeSign.visible = isInHeadset;
    this.splats.setHeadPose(this.getHeadPose());
    this.renderer.render(this.scene, isInHeadset ? this.headsetCamera : this.orbitCamera);
    this.needsRedraw = false;
  }

  private updateSize(): void {
    if (this.isInHeadset()) return;
    const { clientWidth: width, clientHeight: height } = this.canvas;
    this.renderer.setDrawingBufferSize(width, height, Math.min(devicePixelRatio, MAX_PIXEL_RATIO));
    this.orbitCamera.aspect = width / height;
    // A portrait screen keeps the width of the stage in view.
    this.orbitCamera.zoom = Math.min(1, 1.2 * this.orbitCamera.aspect);
    this.orbitCamera.updateProjectionMatrix();
    this.needsRedraw = true;
  }
}
