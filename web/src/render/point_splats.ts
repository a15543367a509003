import * as THREE from "three";
import { POINT_SIZE, type DecodedPoints, type HeadPose } from "../messages";
import { estimatePointSpacing } from "./point_spacing";

/** The floor's reflection is blurred, so a subset of the points is enough. */
const MAX_REFLECTION_POINT_COUNT = 8000;
const WORDS_PER_POINT = POINT_SIZE / Uint32Array.BYTES_PER_ELEMENT;
/** Points that are smaller on the screen form no visible mosaic, so they are not blended. */
const MIN_BLENDED_EDGE_PIXELS = 2;

// One integer attribute holds a whole point, because three.js would upload the data again for each
// component type. The diameter and the depth offset are in edges of the point's cube.
const vertexShader = /* glsl */ `
  #include <common>
  #include <colorspace_pars_fragment>
  #include <logdepthbuf_pars_vertex>
  attribute uvec4 point;
  uniform bool isOutputLinear;
  uniform float voxelSize;
  uniform vec2 spacing; // The level and factor of PointSpacing. voxelSize includes that factor.
  uniform float viewportHeight;
  varying vec4 splatColor;

  void main() {
    vec3 center = uintBitsToFloat(point.xyz);
    vec4 colorAndSize = vec4((uvec4(point.w) >> uvec4(0, 8, 16, 24)) & 255u);
    float edge = voxelSize * exp2(colorAndSize.w) * length(modelViewMatrix[0].xyz);
    edge *= clamp(exp2(spacing.x - colorAndSize.w), 1.0 / spacing.y, 1.0);
    vec4 viewPosition = modelViewMatrix * vec4(center, 1.0);
    float edgePixels = 0.5 * edge * viewportHeight * projectionMatrix[1][1] / -viewPosition.z;
    gl_PointSize = max(1.5, float(DIAMETER) * edgePixels);
    viewPosition.xyz += float(DEPTH_OFFSET) * edge * normalize(viewPosition.xyz);
    gl_Position = projectionMatrix * viewPosition;
    splatColor = vec4(colorAndSize.rgb / 255.0, step(0.0, center.y) * exp(-1.8 * abs(center.y)));
    if (isOutputLinear) splatColor = sRGBTransferEOTF(splatColor);
    #include <logdepthbuf_vertex>
  }`;

// No fragment shader discards or, without a logarithmic depth buffer, writes depth. Either would
// disable a mobile GPU's early depth test.
const opaqueFragmentShader = /* glsl */ `
  #include <logdepthbuf_pars_fragment>
  varying vec4 splatColor;

  void main() {
    #include <logdepthbuf_fragment>
    gl_FragColor = vec4(splatColor.rgb, 1.0);
  }`;

const blendFragmentShader = /* glsl */ `
  #include <logdepthbuf_pars_fragment>
  varying vec4 splatColor;

  void main() {
    #include <logdepthbuf_fragment>
    vec2 offset = 2.0 * gl_PointCoord - 1.0;
    float falloff = max(0.0, 1.0 - dot(offset, offset));
    gl_FragColor = vec4(splatColor.rgb, 0.9 * falloff * falloff);
  }`;

const reflectionFragmentShader = /* glsl */ `
  #include <logdepthbuf_pars_fragment>
  varying vec4 splatColor;

  void main() {
    #include <logdepthbuf_fragment>
    vec2 offset = 2.0 * gl_PointCoord - 1.0;
    gl_FragColor = vec4(splatColor.rgb, 0.09 * splatColor.a * max(0.0, 1.0 - dot(offset, offset)));
  }`;

/** Returns the color space in which three.js's own materials write to the current target. */
function getOutputColorSpace(renderer: THREE.WebGLRenderer): string {
  const target = renderer.getRenderTarget();
  if (!target) return renderer.outputColorSpace;
  const isHeadset = "isXRRenderTarget" in target && target.isXRRenderTarget === true;
  return isHeadset ? target.texture.colorSpace : THREE.LinearSRGBColorSpace;
}

class SplatPass extends THREE.Points<THREE.BufferGeometry, THREE.ShaderMaterial> {
  readonly voxelSize = { value: 0 };
  readonly spacing = { value: new THREE.Vector2(0, 1) };
  private readonly viewportHeight = { value: 0 };
  private readonly isOutputLinear = { value: false };
  private readonly viewport = new THREE.Vector4();

  constructor(parameters: THREE.ShaderMaterialParameters) {
    super(new THREE.BufferGeometry(), new THREE.ShaderMaterial({ vertexShader, ...parameters }));
    this.material.uniforms = {
      voxelSize: this.voxelSize,
      spacing: this.spacing,
      viewportHeight: this.viewportHeight,
      isOutputLinear: this.isOutputLinear,
    };
    this.frustumCulled = false;
  }

  // In WebXR, each eye has its own viewport.
  override onBeforeRender(renderer: THREE.WebGLRenderer): void {
    this.viewportHeight.value = renderer.getCurrentViewport(this.viewport).height;
    this.isOutputLinear.value = getOutputColorSpace(renderer) === THREE.LinearSRGBColorSpace;
    this.material.uniformsNeedUpdate = true;
  }

  override raycast(): void {
    // Points.raycast() needs a position attribute, and throws without one.
  }
}

/**
 * Draws the decoder's vertex buffer, with its reflection in the floor. Opaque squares close the
 * surface; soft discs just in front of them interpolate its colors and smooth its outline.
 */
export class PointSplats extends THREE.Group {
  private readonly opaque = new SplatPass({
    fragmentShader: opaqueFragmentShader,
    defines: { DIAMETER: 2.05, DEPTH_OFFSET: 2 }, // Covers a missing point.
  });
  private readonly blend = new SplatPass({
    fragmentShader: blendFragmentShader,
    defines: { DIAMETER: 3, DEPTH_OFFSET: 0 },
    transparent: true,
    depthWrite: false,
  });
  private readonly reflection = new SplatPass({
    fragmentShader: reflectionFragmentShader,
    defines: { DIAMETER: 2.6, DEPTH_OFFSET: 0 },
    transparent: true,
    depthWrite: false,
  });
  private points = new THREE.Uint32BufferAttribute(0, WORDS_PER_POINT);
  private coordinates = new Float32Array();
  private readonly reflectionIndices = new THREE.Uint32BufferAttribute(
    MAX_REFLECTION_POINT_COUNT,
    1,
  );

  constructor(hasReflection: boolean) {
    super();
    this.reflection.visible = hasReflection;
    this.visible = false;
    this.reflection.scale.y = -1;
    this.blend.renderOrder = -1; // Before the light beams, which add to it.
    this.add(this.opaque, this.blend, this.reflection);
  }

  /** Copies points, so the caller may reuse their buffer. */
  setPoints(points: DecodedPoints): void {
    const { buffer, pointCount, voxelSize } = points;
    this.visible = pointCount > 0;
    if (!this.visible) return;
    if (pointCount > this.points.count) this.allocateBuffer(Math.ceil(1.5 * pointCount));
    this.points.set(new Uint32Array(buffer, 0, pointCount * WORDS_PER_POINT));
    this.points.clearUpdateRanges();
    this.points.addUpdateRange(0, pointCount * WORDS_PER_POINT);
    this.points.needsUpdate = true;
    const { level, factor } = estimatePointSpacing(points);
    const splatSize = voxelSize * factor;
    for (const pass of [this.opaque, this.blend]) {
      pass.geometry.setDrawRange(0, pointCount);
      pass.voxelSize.value = splatSize;
      pass.spacing.value.set(level, factor);
    }
    if (this.reflection.visible) this.selectReflectionPoints(pointCount, splatSize);
  }

  /** Enables blending if any of a sample of the points is large enough on the screen. */
  setHeadPose({ position, pixelsPerRadian }: HeadPose): void {
    const head = new THREE.Vector3(...position);
    this.blend.visible = false;
    this.visitSample(64, (center, edge) => {
      const distance = center.distanceTo(head);
      this.blend.visible ||= edge * pixelsPerRadian >= MIN_BLENDED_EDGE_PIXELS * distance;
    });
  }

  /** Returns the bounds of the points' centers. */
  computeBounds(): THREE.Box3 {
    const bounds = new THREE.Box3();
    this.visitSample(this.points.count, (center) => bounds.expandByPoint(center));
    return bounds;
  }

  dispose(): void {
    for (const pass of [this.opaque, this.blend, this.reflection]) {
      pass.geometry.dispose();
      pass.material.dispose();
    }
  }

  private visitSample(
    sampleCount: number,
    visit: (center: THREE.Vector3, edge: number) => void,
  ): void {
    const pointCount = this.visible ? this.opaque.geometry.drawRange.count : 0;
    const center = new THREE.Vector3();
    for (let index = 0; index < pointCount; index += Math.ceil(pointCount / sampleCount)) {
      const edge = this.opaque.voxelSize.value * 2 ** (this.points.getW(index) >>> 24);
      visit(center.fromArray(this.coordinates, index * WORDS_PER_POINT), edge);
    }
  }

  private selectReflectionPoints(pointCount: number, voxelSize: number): void {
    const selectedCount = Math.min(pointCount, MAX_REFLECTION_POINT_COUNT);
    const stride = pointCount / selectedCount;
    for (let index = 0; index < selectedCount; ++index) {
      this.reflectionIndices.array[index] = index * stride;
    }
    this.reflectionIndices.needsUpdate = true;
    this.reflection.geometry.setDrawRange(0, selectedCount);
    this.reflection.voxelSize.value = voxelSize * Math.sqrt(stride);
  }

  private allocateBuffer(pointCapacity: number): void {
    this.points = new THREE.Uint32BufferAttribute(pointCapacity * WORDS_PER_POINT, WORDS_PER_POINT);
    this.points.usage = THREE.DynamicDrawUsage;
    this.coordinates = new Float32Array(this.points.array.buffer as ArrayBuffer);
    for (const pass of [this.opaque, this.blend, this.reflection]) {
      pass.geometry.dispose();
      pass.geometry = new THREE.BufferGeometry().setAttribute("point", this.points);
    }
    this.reflection.geometry.setIndex(this.reflectionIndices);
  }
}
