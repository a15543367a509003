import * as THREE from "three";
import { PlayerError, type Player } from "../player";
import { NoticeSign } from "./notice_sign";
import { OrbitView } from "./orbit_view";
import { createStageSet } from "./stage_set";

const SUBTITLE_HEIGHT_M = 0.4;
const BACKGROUND_COLOR = 0x06040d;
/** A headset's origin is this far in front of the center of the stage. */
const VR_VIEWING_DISTANCE_M = 2.5;
/** Denser pixels cost fill rate and resolve no further points. */
const MAX_PIXEL_RATIO = 2;

function createRenderer(canvas: HTMLCanvasElement): THREE.WebGLRenderer {
  try {
    return new THREE.WebGLRenderer({ canvas, powerPreference: "high-performance" });
  } catch (reason) {
    throw new PlayerError("unsupported", reason);
  }
}

/** Draws the player and the scenery on a canvas, or in a WebXR session. */
export class StageRenderer {
  private readonly renderer: THREE.WebGLRenderer;
  private readonly scene = new THREE.Scene();
  private readonly orbitView: OrbitView;
  private readonly headsetCamera = new THREE.PerspectiveCamera(90, 1, 0.1, 40);
  private readonly noticeSign = new NoticeSign();
  private readonly subtitleSign = new NoticeSign();

  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly player: Player,
  ) {
    this.renderer = createRenderer(canvas);
    this.renderer.setClearColor(BACKGROUND_COLOR);
    this.renderer.xr.enabled = true;
    this.orbitView = new OrbitView(canvas, () => player.computeBounds());

    const headsetOrigin = new THREE.Group().add(this.headsetCamera);
    headsetOrigin.position.z = VR_VIEWING_DISTANCE_M;
    this.subtitleSign.position.y = SUBTITLE_HEIGHT_M;
    this.scene.add(createStageSet(), player, this.noticeSign, this.subtitleSign, headsetOrigin);

    this.updateSize();
    window.addEventListener("resize", () => this.updateSize());
    canvas.addEventListener("webglcontextrestored", () => this.updateSize());
    this.renderer.setAnimationLoop(() => this.drawScene());
  }

  resetView(): void {
    this.orbitView.resetView();
  }

  isContextLost(): boolean {
    return this.renderer.getContext().isContextLost();
  }

  /** Sets the text that a headset shows above the stage; an empty text shows nothing. */
  setNotice(text: string): void {
    this.noticeSign.setText(text);
  }

  /** The same for the foot of the stage. */
  setSubtitles(text: string): void {
    this.subtitleSign.setText(text);
  }

  async attachXrSession(session: XRSession): Promise<void> {
    // If a session ends before setSession() has finished, three.js throws in its own listener and
    // keeps the headset's resolution. So what may be refused is requested first.
    let hasEnded = false;
    session.addEventListener("end", () => {
      hasEnded = true;
      setTimeout(() => this.updateSize());
    });
    await session.requestReferenceSpace("local-floor");
    await this.renderer.getContext().makeXRCompatible();
    if (!hasEnded) await this.renderer.xr.setSession(session);
  }

  private drawScene(): void {
    const isInHeadset = this.renderer.xr.isPresenting;
    const camera = isInHeadset ? this.headsetCamera : this.orbitView.camera;
    const hasViewChanged = this.orbitView.updateCamera();
    const hasPictureChanged = this.player.update(this.renderer, camera);
    this.noticeSign.visible = this.subtitleSign.visible = isInHeadset;
    if (isInHeadset || hasViewChanged || hasPictureChanged)
      this.renderer.render(this.scene, camera);
  }

  private updateSize(): void {
    if (this.renderer.xr.isPresenting) return;
    const { clientWidth: width, clientHeight: height } = this.canvas;
    this.renderer.setDrawingBufferSize(width, height, Math.min(devicePixelRatio, MAX_PIXEL_RATIO));
    this.orbitView.setAspectRatio(width / height);
  }
}
