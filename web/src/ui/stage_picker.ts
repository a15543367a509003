import type { PlayerStatus } from "../player";
import { getElement } from "./elements";

/** Makes a reload return to stage. */
function storeStageInUrl(stage: string): void {
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.set("stage", stage);
  history.replaceState(null, "", `#${parameters}`);
}

/** The list of the stages that the ticket allows. */
export class StagePicker {
  private readonly select = getElement("stage-picker", HTMLSelectElement);
  private shownContent = "";

  constructor(switchStage: (stage: string) => void) {
    this.select.onchange = () => {
      this.shownContent = "";
      switchStage(this.select.value);
      storeStageInUrl(this.select.value);
    };
  }

  updateStatus({ stage, stages }: PlayerStatus): void {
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
    this.select.hidden = stages.length === 0;
  }
}
