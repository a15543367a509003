import * as THREE from "three";
import { OrbitControls } from "three/addons/controls/OrbitControls.js";

const INITIAL_POSITION = new THREE.Vector3(0, 1.5, 4.9);
const INITIAL_TARGET = new THREE.Vector3(0, 0.85, 0);
/** A face fills the view at this distance from the center of the head. */
const MIN_DISTANCE_M = 0.35;
const MIN_CAMERA_HEIGHT_M = 0.1;
/** Above a head there is only confetti. */
const MAX_TARGET_HEIGHT_M = 2;
const ORBIT_STEP_RAD = 0.08;
const PAN_STEP_M = 0.05;
const ZOOM_STEP_FACTOR = 1.12;
const MAX_UNZOOMED_SCALE = 1.01;

/** The camera outside a headset, with its mouse, touch and keyboard controls. */
export class OrbitView {
  readonly camera = new THREE.PerspectiveCamera(40, 1, 0.05, 40);
  private readonly controls: OrbitControls;
  private readonly previousTarget = INITIAL_TARGET.clone();
  private hasChanged = true;
  private clickedElement: EventTarget | null = null;

  /** The view's target cannot leave computeBounds(), so the performers stay in sight. */
  constructor(
    canvas: HTMLCanvasElement,
    private readonly computeBounds: () => THREE.Box3,
  ) {
    this.controls = new OrbitControls(this.camera, canvas);
    this.controls.dampingFactor = 0.15;
    this.controls.minDistance = MIN_DISTANCE_M;
    this.controls.maxDistance = 8;
    this.controls.maxPolarAngle = 0.52 * Math.PI;
    this.controls.zoomToCursor = true;
    this.controls.addEventListener("change", () => (this.hasChanged = true));
    this.resetView();
    window.addEventListener("keydown", (event) => this.handleKey(event));
    window.addEventListener("pointerdown", ({ target }) => (this.clickedElement = target));
    // After a pinch on a panel, the stage may fill the screen, and must let the user zoom out.
    visualViewport?.addEventListener("resize", () => this.yieldToPageZoom(canvas));
    this.yieldToPageZoom(canvas);
  }

  resetView(): void {
    // An update without damping consumes the inertia of the last drag.
    this.controls.enableDamping = false;
    this.controls.update();
    this.controls.enableDamping = true;
    this.camera.position.copy(INITIAL_POSITION);
    this.controls.target.copy(this.previousTarget.copy(INITIAL_TARGET));
  }

  setAspectRatio(aspectRatio: number): void {
    this.camera.aspect = aspectRatio;
    // A portrait screen keeps the width of the stage in view.
    this.camera.zoom = Math.min(1, 1.2 * aspectRatio);
    this.camera.updateProjectionMatrix();
    this.hasChanged = true;
  }

  /** Call in each animation frame. Returns whether the view has changed. */
  updateCamera(): boolean {
    const { position } = this.camera;
    const { target } = this.controls;
    this.controls.update();
    if (!target.equals(this.previousTarget)) {
      // The view does not follow performers who walk away from the target.
      const bounds = this.computeBounds().expandByPoint(this.previousTarget);
      bounds.max.y = Math.min(bounds.max.y, MAX_TARGET_HEIGHT_M);
      const correction = bounds.clampPoint(target, this.previousTarget).clone().sub(target);
      target.add(correction);
      position.add(correction);
    }
    position.y = Math.max(position.y, MIN_CAMERA_HEIGHT_M);
    const { hasChanged } = this;
    this.hasChanged = false;
    return hasChanged;
  }

  private yieldToPageZoom(canvas: HTMLCanvasElement): void {
    const isPageZoomed = (visualViewport?.scale ?? 1) > MAX_UNZOOMED_SCALE;
    canvas.style.touchAction = isPageZoomed ? "auto" : "none";
    this.controls.enableZoom = !isPageZoomed;
  }

  private handleKey(event: KeyboardEvent): void {
    if (event.key === "Tab") this.clickedElement = null;
    // A list keeps the focus after the mouse has closed it, although the user has left it.
    const isClickedList =
      event.target instanceof HTMLSelectElement &&
      this.clickedElement instanceof Node &&
      event.target.contains(this.clickedElement);
    const isInField = event.target instanceof Element && event.target.matches("input, select");
    // A field keeps its arrow keys. In a list, a letter would choose an option.
    const isFieldKey = isInField && !isClickedList && event.key.startsWith("Arrow");
    if (isFieldKey || event.ctrlKey || event.altKey || event.metaKey) return;
    const actions: Record<string, () => void> = {
      arrowleft: () => this.moveCamera(-ORBIT_STEP_RAD, 0, 1),
      arrowright: () => this.moveCamera(ORBIT_STEP_RAD, 0, 1),
      arrowup: () => this.moveCamera(0, -ORBIT_STEP_RAD, 1),
      arrowdown: () => this.moveCamera(0, ORBIT_STEP_RAD, 1),
      "+": () => this.moveCamera(0, 0, 1 / ZOOM_STEP_FACTOR),
      "=": () => this.moveCamera(0, 0, 1 / ZOOM_STEP_FACTOR),
      "-": () => this.moveCamera(0, 0, ZOOM_STEP_FACTOR),
      a: () => this.panView(-PAN_STEP_M, 0),
      d: () => this.panView(PAN_STEP_M, 0),
      w: () => this.panView(0, PAN_STEP_M),
      s: () => this.panView(0, -PAN_STEP_M),
      r: () => this.resetView(),
    };
    const action = actions[event.key.toLowerCase()];
    if (!action) return;
    event.preventDefault();
    action();
  }

  private moveCamera(azimuthStepRad: number, polarStepRad: number, distanceFactor: number): void {
    const { position } = this.camera;
    const { target } = this.controls;
    const offset = new THREE.Spherical().setFromVector3(position.sub(target));
    offset.set(
      offset.radius * distanceFactor,
      offset.phi + polarStepRad,
      offset.theta + azimuthStepRad,
    );
    position.setFromSpherical(offset.makeSafe()).add(target);
  }

  private panView(rightM: number, upM: number): void {
    const step = new THREE.Vector3(rightM, 0, 0).applyQuaternion(this.camera.quaternion).setY(upM);
    this.controls.target.add(step);
    this.camera.position.add(step);
  }
}
