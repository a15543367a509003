import { getElement } from "./elements";
import { setText } from "./notice";

/** Says why the user's last action failed, until that changes or the user closes it. */
export class AlertBar {
  private readonly texts = new Map<string, string>();
  private shownSource = "";

  constructor() {
    getElement("alert-close-button", HTMLButtonElement).onclick = () => this.showText("");
  }

  /** An empty text withdraws the alert of source. Repeating a closed text does not reopen it. */
  setText(source: string, text: string): void {
    if (text === (this.texts.get(source) ?? "")) return;
    this.texts.set(source, text);
    if (text) this.shownSource = source;
    if (source === this.shownSource) this.showText(text);
  }

  private showText(text: string): void {
    setText("alert-text", text);
    getElement("alert", HTMLElement).hidden = !text;
  }
}
