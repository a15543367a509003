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

function renderPlot(label: string, key: keyof StageSample, samples: StageSample[]): HTMLElement {
  const endTimeS = samples.at(-1)?.time_seconds ?? 0;
  const peak = Math.max(0, ...samples.map((sample) => sample[key]));
  const points = samples.map(
    (sample) => `${sample.time_seconds - endTimeS},${-sample[key] / (peak || 1)}`,
  );
  const line = document.createElementNS(SVG_NAMESPACE, "polyline");
  line.setAttribute("points", points.join(" "));
  const image = document.createElementNS(SVG_NAMESPACE, "svg");
  image.setAttribute("viewBox", `${-DURATION_S} -1.1 ${DURATION_S} 1.2`);
  image.setAttribute("preserveAspectRatio", "none");
  image.append(line);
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
