import type { ClusterStatus, NodeStatus, StageSummary } from "./cluster_status";
import { createElement } from "./elements";
import { describeFailure, setStageState } from "./server_api";

const ACTIONS = [
  { state: "live", label: "Go live", consequence: "Every ticket holder will see it." },
  { state: "hold", label: "Hold", consequence: "Only the crew will see it." },
  { state: "ended", label: "End", consequence: "Everyone will be told that the show has ended." },
];

type StatusPredicate = (stage: StageSummary, nodes: NodeStatus[]) => boolean;

/** Returns whether every encoder and relay is known to apply the state of stage. */
function isStateApplied(stage: StageSummary, nodes: NodeStatus[]): boolean {
  return nodes
    .filter(({ role }) => role === "encoder" || role === "relay")
    .every(
      ({ is_reachable: isReachable, stages = [] }) =>
        isReachable &&
        stages.every(({ name, state }) => name !== stage.name || state === stage.state),
    );
}

/** Returns whether a command can be stored, and confirmed by every encoder and relay. */
function canConfirmCommand({ has_control_quorum: hasQuorum, nodes }: ClusterStatus): boolean {
  return (
    hasQuorum &&
    nodes.every((node) => node.is_reachable || (node.role !== "encoder" && node.role !== "relay"))
  );
}

/** The buttons that change one stage's state, each after a confirmation. */
export class StageControls {
  private readonly result = createElement("output", []);
  private readonly buttons = new Map<string, HTMLButtonElement>();
  private changeTime = 0;
  /** The changeTime of the last click, which the status may not reflect yet. */
  private clickedChangeTime?: number;
  private clickCount = 0;
  private isResultOutdated?: StatusPredicate;
  /** The last click, while its failure is shown. */
  private failedClick?: { description: string; state: string; wasApplied: boolean };
  private hasClusterFault = false;
  readonly element = createElement("div", [this.result], "controls");

  constructor(private readonly stageName: string) {
    for (const { state, label, consequence } of ACTIONS) {
      const button = document.createElement("button");
      button.textContent = label;
      button.addEventListener("click", () => {
        if (confirm(`${label}: stage “${stageName}”? ${consequence}`))
          void this.changeState(state, label);
      });
      this.buttons.set(state, button);
      this.element.append(button);
    }
  }

  recordServerFailure(): void {
    this.hasClusterFault = true;
  }

  showState(stage: StageSummary, status: ClusterStatus): void {
    this.changeTime = stage.state_change_time;
    const isSettled = this.changeTime !== this.clickedChangeTime;
    for (const [state, button] of this.buttons) {
      const isCurrent = (isSettled || state === "live") && state === stage.state;
      button.disabled = isCurrent || !status.can_change_stages;
      button.title = status.can_change_stages ? "" : "This link is read-only";
    }
    if (this.isResultOutdated?.(stage, status.nodes)) this.showResult("");
    if (this.failedClick?.state === stage.state) this.failedClick.wasApplied = true;
    const hadClusterFault = this.hasClusterFault;
    this.hasClusterFault = !canConfirmCommand(status);
    if (hadClusterFault && !this.hasClusterFault) this.removeFailureCause();
  }

  /** The operator must still learn of a click that was lost, until a later command replaces it. */
  private removeFailureCause(): void {
    if (!this.failedClick) return;
    const { description, state, wasApplied } = this.failedClick;
    if (wasApplied) return this.showResult("");
    const { changeTime } = this;
    this.showResult(
      `${description} is not in force.`,
      (stage) => stage.state === state || stage.state_change_time !== changeTime,
    );
  }

  private showResult(text: string, isOutdated?: StatusPredicate): void {
    this.result.textContent = text;
    this.isResultOutdated = isOutdated;
    this.failedClick = undefined;
  }

  private async changeState(state: string, label: string): Promise<void> {
    const { changeTime } = this;
    const followsOwnClick = changeTime === this.clickedChangeTime;
    this.clickedChangeTime = changeTime;
    const clickNumber = ++this.clickCount;
    for (const [name, button] of this.buttons) button.disabled &&= name === "live";
    const description = `“${label}” at ${new Date().toLocaleTimeString()}`;
    this.showResult("Waiting for the nodes…");
    try {
      await setStageState(this.stageName, state, changeTime, followsOwnClick && state !== "live");
      if (clickNumber !== this.clickCount) return;
      // The server's status can be seconds older than its answer.
      this.isResultOutdated = (stage) =>
        stage.state === state || stage.state_change_time !== changeTime;
    } catch (error) {
      if (clickNumber !== this.clickCount) return;
      this.showResult(
        `${description} was not confirmed. ${describeFailure(error)}`,
        (stage, nodes) => stage.state === state && isStateApplied(stage, nodes),
      );
      this.failedClick = { description, state, wasApplied: false };
    }
  }
}
