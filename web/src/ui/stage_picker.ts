import type { PlayerStatus } from "../player";
import type { AlertBar } from "./alert_bar";
import { getElement } from "./elements";
import { formatSentence } from "./notice";

const DEFAULT_STAGE_MARKER = "default stage";

/** The list of the stages that the ticket allows. */
export class StagePicker {
  private readonly select = getElement("stage-picker", HTMLSelectElement);
  private shownContent = "";
  private hasUserSelection = false;
  /** The page, not the link or the user, put the requested stage in the URL before a reload. */
  private isStageOptional = history.state === DEFAULT_STAGE_MARKER;
  private ownHash = location.hash;

  constructor(
    private readonly alerts: AlertBar,
    switchStage: (stage: string) => void,
  ) {
    this.select.onchange = () => {
      this.shownContent = "";
      alerts.setText("stage", ""); // The same refusal is shown again.
      switchStage(this.select.value);
      this.hasUserSelection = true;
    };
  }

  updateStatus({ state, stage, stages, refusalCause, lastError }: PlayerStatus): void {
    if (state === "playing") this.isStageOptional = false;
    if (this.isStageOptional && state === "denied" && refusalCause === "unknown_stage") {
      this.isStageOptional = false;
      const parameters = new URLSearchParams(location.hash.slice(1));
      parameters.delete("stage");
      location.replace(`#${parameters}`);
    }
    // While the viewer is not admitted, the notice gives the reason.
    const isRefused =
      this.hasUserSelection &&
      Boolean(refusalCause) &&
      !["full", "denied", "too_far"].includes(state);
    this.alerts.setText("stage", isRefused ? formatSentence(`cannot switch: ${lastError}`) : "");
    // After a refused switch, stage is the previous one again.
    if (this.hasUserSelection || (state === "playing" && stages.length > 1)) {
      this.storeStageInUrl(stage);
    }
    // Replacing the options would close an open list.
    const content = JSON.stringify([stage, stages]);
    if (content === this.shownContent) return;
    this.shownContent = content;
    this.select.replaceChildren(
      ...stages.map(
        ({ name, state }) => new Option(state === "live" ? name : `${name} (${state})`, name),
      ),
    );
    this.select.value = stage;
    if (this.select.selectedIndex < 0) {
      const placeholder = new Option("Choose a stage", "", true, true);
      placeholder.disabled = true;
      this.select.prepend(placeholder);
    }
    this.select.hidden = stages.length === 0;
  }

  /** Makes a reload return to stage. */
  private storeStageInUrl(stage: string): void {
    // Another fragment is a new link, for which the page is about to reload.
    if (location.hash !== this.ownHash) return;
    const parameters = new URLSearchParams(location.hash.slice(1));
    if (parameters.get("stage") === stage) return;
    parameters.set("stage", stage);
    history.replaceState(this.hasUserSelection ? null : DEFAULT_STAGE_MARKER, "", `#${parameters}`);
    this.ownHash = location.hash;
  }
}
