import { getElement } from "./elements";

/** The text of the channel "subtitles", and a button that appears with the first. */
export class Subtitles {
  private readonly element = getElement("subtitles", HTMLElement);
  private readonly button = getElement("subtitles-button", HTMLButtonElement);
  private text = "";
  private isEnabled = true;

  /** showInHeadset gets each new text; a headset cannot show the page's own. */
  constructor(private readonly showInHeadset: (text: string) => void) {
    this.button.onclick = () => {
      this.isEnabled = !this.isEnabled;
      this.button.ariaPressed = String(this.isEnabled);
      this.showText();
    };
  }

  setText(text: string): void {
    if (text === this.text) return;
    this.text = text;
    this.button.hidden = false;
    this.showText();
  }

  private showText(): void {
    const text = this.isEnabled ? this.text : "";
    this.element.textContent = text;
    this.showInHeadset(text);
  }
}
