import type { StageSample } from "./cluster_status";
import { createElement } from "./elements";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const DURATION_S = 600;

const SERIES: Record<string, keyof StageSample> = {
  Viewers: "viewer_count",
  "Mean layers": "mean_layer_count",
  "Freezes/s": "freezes_per_second",
  "Cluster egress, Mbit/s": "cluster_egress_mbps",
};

/** Returns a line through points, from minX to minX + width and from zero to their peak. */
export function renderLine(points: [number, number][], minX: number, width: number): SVGElement {
  const peak = Math.max(0, ...points.map(([, y]) => y));
  const line = document.createElementNS(SVG_NAMESPACE, "polyline");
  line.setAttribute("points", points.map(([x, y]) => `${x},${-y / (peak || 1)}`).join(" "));
  const image = document.createElementNS(SVG_NAMESPACE, "svg");
  image.setAttribute("viewBox", `${minX} -1.1 ${width} 1.2`);
  image.setAttribute("preserveAspectRatio", "none");
  image.append(line);
  return image;
}

function renderPlot(label: string, key: keyof StageSample, samples: StageSample[]): HTMLElement {
  const endTimeS = samples.at(-1)?.time_seconds ?? 0;
  const peak = Math.max(0, ...samples.map((sample) => sample[key]));
  const image = renderLine(
    samples.map((sample) => [sample.time_seconds - endTimeS, sample[key]]),
    -DURATION_S,
    DURATION_S,
  );
  const peakText = peak.toLocaleString(undefined, { maximumFractionDigits: 1 });
  return createElement("div", [
    createElement("h3", [`${label} · 10 min · peak ${peakText}`]),
    image,
  ]);
}

/** Returns one plot for each series, scaled from zero to its peak. */
export function renderPlots(samples: StageSample[]): HTMLElement[] {
  return Object.entries(SERIES).map(([label, key]) => renderPlot(label, key, samples));
}
