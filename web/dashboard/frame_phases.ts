import type { FramePhase } from "./cluster_status";
import { createElement, createTable } from "./elements";

function formatMilliseconds(durationS: number): string {
  return (durationS * 1000).toFixed(1);
}

function renderBar(startS: number, durationS: number, totalS: number): HTMLElement {
  const bar = createElement("div", [], "phase-bar");
  bar.style.marginLeft = `${((100 * startS) / totalS).toFixed(1)}%`;
  bar.style.width = `${((100 * durationS) / totalS).toFixed(1)}%`;
  return bar;
}

/** Returns a table with a waterfall of the means. The last of `phases` is the sum of the others. */
export function renderFramePhases(phases: FramePhase[]): HTMLElement[] {
  const total = phases.at(-1);
  if (!total) return [];
  let endS = 0;
  const rows = phases.map((phase) => {
    const startS = phase === total ? 0 : endS;
    endS += phase.mean_seconds;
    return [
      phase.title,
      ...[phase.mean_seconds, phase.p50_seconds, phase.p99_seconds].map(formatMilliseconds),
      renderBar(startS, phase.mean_seconds, total.mean_seconds),
    ];
  });
  return [
    createElement("h3", ["From capture to display, ms · last 10 s"]),
    createTable(["Phase", "Mean", "p50", "p99", ""], rows),
  ];
}
