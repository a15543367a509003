import { createElement } from "./elements";
import { describeFailure, setStageState } from "./server_api";

const ACTIONS = [
  { state: "live", label: "Go live", consequence: "Every ticket holder will see it." },
  { state: "hold", label: "Hold", consequence: "Only the crew will see it." },
  { state: "ended", label: "End", consequence: "Everyone will be told that the show has ended." },
];

/** The buttons that change one stage's state, each after a confirmation. */
export class StageControls {
  private readonly result = createElement("output", []);
  private readonly buttons = new Map<string, HTMLButtonElement>();
  private changeTime = 0;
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

  showState(currentState: string, changeTime: number): void {
    this.changeTime = changeTime;
    for (const [state, button] of this.buttons) button.disabled = state === currentState;
  }

  private async changeState(state: string, label: string): Promise<void> {
    this.result.textContent = "Waiting for the nodes…";
    try {
      await setStageState(this.stageName, state, this.changeTime);
      this.result.textContent = "";
    } catch (error) {
      this.result.textContent = `“${label}” is not confirmed. ${describeFailure(error)}`;
    }
  }
}
