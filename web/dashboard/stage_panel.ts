import type { ClusterStatus, StageSummary } from "./cluster_status";
import { createBadge, createElement, createTable, patchChildren } from "./elements";
import { renderFramePhases } from "./frame_phases";
import { renderPlots } from "./plots";
import { renderRelayTree } from "./relay_tree";
import { StageControls } from "./stage_controls";

function renderFigures(stage: StageSummary): HTMLElement {
  const gapS = stage.archive_gap_seconds ?? 0;
  const earlierFreezeCount = stage.earlier_freezes_total;
  const figures = {
    Viewers: stage.viewer_count.toLocaleString(),
    "Oldest frame on screen":
      stage.viewer_frame_age_seconds > 0
        ? `${(stage.viewer_frame_age_seconds * 1000).toFixed(0)} ms`
        : "–",
    Freezes: (stage.freezes_total - earlierFreezeCount).toLocaleString(),
    ...(earlierFreezeCount > 0 && {
      "Freezes on stopped relays": earlierFreezeCount.toLocaleString(),
    }),
    Points: stage.is_streaming ? (stage.point_count?.toLocaleString() ?? "base layer only") : "–",
    Encoders: String(stage.encoders.length),
    "Archive lag":
      stage.archive_lag_seconds === null
        ? "no archive"
        : `${stage.archive_lag_seconds.toFixed(1)} s`,
    ...(gapS > 0 && { "Missing from the latest show": `${gapS.toFixed(0)} s` }),
  };
  return createElement(
    "dl",
    Object.entries(figures).map(([label, value]) =>
      createElement("div", [createElement("dt", [label]), createElement("dd", [value])]),
    ),
  );
}

function renderLevels(stage: StageSummary): HTMLElement {
  const rows = stage.levels.flatMap(({ viewer_count: viewerCount }, layerCount) => {
    if (viewerCount === 0) return [];
    const meter = document.createElement("meter");
    meter.max = stage.viewer_count;
    meter.value = viewerCount;
    return [[String(layerCount), viewerCount.toLocaleString(), meter]];
  });
  return createTable(["Layers", "Viewers", "Share"], rows.reverse());
}

/** One stage. The preview and the tree's scroll position persist across updates. */
export class StagePanel {
  private readonly heading = createElement("header", []);
  private readonly preview = document.createElement("canvas");
  private readonly details = createElement("div", []);
  private readonly tree = createElement("div", [], "tree");
  private readonly plots = createElement("div", [], "plots");
  private readonly phases = createElement("div", [], "phases");
  readonly controls: StageControls;
  private isStreaming = false;
  /** The stage's name, state and buttons, which stay on screen. */
  readonly summaryRow: HTMLElement;
  readonly element: HTMLElement;

  constructor(name: string) {
    this.controls = new StageControls(name);
    const tree = createElement("div", [createElement("h3", ["Relay tree"]), this.tree]);
    this.summaryRow = createElement("header", [this.heading, this.controls.element]);
    this.element = createElement("section", [
      createElement("strong", [`Stage ${name}`]),
      createElement("div", [this.preview, this.details, tree], "columns"),
      this.plots,
      this.phases,
    ]);
  }

  showStatus(stage: StageSummary, status: ClusterStatus): void {
    const { nodes } = status;
    this.heading.replaceChildren(
      createElement("h2", [stage.name]),
      createBadge(stage.state, stage.state === "live" ? "good" : "warning"),
      stage.is_streaming || stage.state === "ended"
        ? ""
        : createBadge("no frames", stage.state === "live" ? "critical" : "warning"),
    );
    this.details.replaceChildren(
      renderFigures(stage),
      renderLevels(stage),
      createElement("h3", ["Rigs"]),
      ...stage.rigs.map((rig) =>
        rig.is_healthy
          ? createBadge(rig.name, "good")
          : createBadge(`${rig.name} ${rig.health}`, "critical"),
      ),
    );
    this.controls.showState(stage, status);
    this.plots.replaceChildren(...renderPlots(stage.samples));
    this.phases.replaceChildren(...renderFramePhases(stage.phases));
    this.isStreaming = stage.is_streaming;
    patchChildren(this.tree, createElement("div", [renderRelayTree(stage, nodes)]));
  }

  /** Dims the last picture while there is no current one. */
  async showPreview(png: Promise<Blob>): Promise<void> {
    const bitmap = await png.then((blob) => createImageBitmap(blob)).catch(() => undefined);
    this.preview.classList.toggle("stale", !bitmap || !this.isStreaming);
    if (!bitmap) return;
    this.preview.width = bitmap.width;
    this.preview.height = bitmap.height;
    this.preview.getContext("2d")?.drawImage(bitmap, 0, 0);
    bitmap.close();
  }
}
