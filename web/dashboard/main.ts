import type { ClusterStatus, NodeStatus } from "./cluster_status";
import {
  createBadge,
  createElement,
  createTable,
  getElement,
  patchChildren,
  type Content,
} from "./elements";
import { startReports } from "./reports";
import { describeFailure, fetchPreview, fetchStatus } from "./server_api";
import { StagePanel } from "./stage_panel";

const REFRESH_INTERVAL_MS = 1000;

const stagePanels = new Map<string, StagePanel>();
let lastUpdateTime: Date | undefined;
let lastAlarms: ClusterStatus["alarms"] = [];

function showContent(selector: string, ...content: Content[]): void {
  patchChildren(getElement(selector), createElement("div", content));
}

function showAlarms(alarms: ClusterStatus["alarms"]): void {
  document.title = `${alarms.length > 0 ? `(${alarms.length}) ` : ""}Voxcast dashboard`;
  showContent(
    "#alarms",
    ...alarms.map(({ severity, message, advice }) =>
      createElement("p", [createElement("strong", [message]), advice], severity),
    ),
  );
}

function showEvents(events: ClusterStatus["events"]): void {
  const rows = events.map(({ time_seconds: timeS, severity, message }) => [
    new Date(timeS * 1000).toLocaleTimeString(),
    severity === "info" ? "" : createBadge(severity, severity),
    message,
  ]);
  showContent("#events", rows.length > 0 ? createTable(["Time", "", "Event"], rows) : "None");
}

function renderNodeRow(node: NodeStatus): Content[] {
  const severity = node.is_ready ? "good" : node.is_reachable ? "warning" : "critical";
  return [
    node.name,
    node.role,
    node.region,
    node.address,
    createBadge(node.state, severity),
    node.time_service?.replace("_", " ") ?? "",
    node.activity,
  ];
}

function showStatus(status: ClusterStatus): void {
  const readyCount = status.nodes.filter((node) => node.is_ready).length;
  const fullRateCount = status.spare_full_rate_viewer_count;
  lastAlarms = status.alarms;
  showAlarms(status.alarms);
  showEvents(status.events);
  showContent(
    "#summary",
    status.alarms.length === 0 ? createBadge("no alarms", "good") : "",
    createBadge(
      `${readyCount} of ${status.nodes.length} nodes ready`,
      readyCount === status.nodes.length ? "good" : "critical",
    ),
    createBadge(
      `room for ${status.spare_viewer_count.toLocaleString()} more viewers`,
      status.spare_viewer_count > 0 ? "good" : "warning",
    ),
    fullRateCount === null
      ? ""
      : createBadge(
          `${fullRateCount.toLocaleString()} at full rate`,
          fullRateCount > 0 ? "good" : "warning",
        ),
  );
  for (const [name, panel] of stagePanels) {
    if (status.stages.some((stage) => stage.name === name)) continue;
    panel.summaryRow.remove();
    panel.element.remove();
    stagePanels.delete(name);
  }
  for (const stage of status.stages) {
    const panel = stagePanels.get(stage.name) ?? new StagePanel(stage.name);
    if (!stagePanels.has(stage.name)) {
      getElement("#stage-bar").append(panel.summaryRow);
      getElement("#stages").append(panel.element);
    }
    stagePanels.set(stage.name, panel);
    panel.showStatus(stage, status);
  }
  const nodes = [...status.nodes].sort(
    (left, right) => Number(left.is_ready) - Number(right.is_ready),
  );
  showContent(
    "#nodes",
    createTable(
      ["Node", "Role", "Region", "Address", "State", "Time service", "Activity"],
      nodes.map(renderNodeRow),
    ),
  );
}

async function refreshStatus(): Promise<void> {
  try {
    showStatus(await fetchStatus());
    lastUpdateTime = new Date();
    getElement("main").classList.remove("stale");
  } catch (error) {
    const age = lastUpdateTime ? ` since ${lastUpdateTime.toLocaleTimeString()}` : "";
    showContent(
      "#summary",
      createBadge(`No current data${age}. ${describeFailure(error)}`, "critical"),
    );
    const advice = "The alarms and figures on this page are stale.";
    showAlarms([{ severity: "critical", message: `No current data${age}`, advice }, ...lastAlarms]);
    document.title = "(no data) Voxcast dashboard";
    getElement("main").classList.add("stale");
    for (const panel of stagePanels.values()) panel.controls.recordServerFailure();
  }
}

async function refreshPreviews(): Promise<void> {
  await Promise.all([...stagePanels].map(([name, panel]) => panel.showPreview(fetchPreview(name))));
}

async function refreshPeriodically(refresh: () => Promise<void>): Promise<never> {
  for (;;) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

startReports();
void refreshPeriodically(refreshStatus);
void refreshPeriodically(refreshPreviews);
