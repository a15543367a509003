import { bindToggleButton, getElement } from "./elements";

/** The sound button and the volume slider. Browsers start sound only after a user gesture. */
export class SoundControls {
  private readonly button = getElement("sound-button", HTMLButtonElement);
  private readonly slider = getElement("volume", HTMLInputElement);
  private hasUserChoice = false;

  constructor(private readonly setVolume: (level: number) => void) {
    this.button.disabled = this.slider.disabled = !isSecureContext;
    if (!isSecureContext) this.button.title = "Sound requires HTTPS";
    bindToggleButton(this.button, (isPressed) => this.setSoundEnabled(isPressed));
    this.slider.oninput = () => this.setSoundEnabled(this.slider.valueAsNumber > 0);
  }

  /** Call during a user gesture. */
  startSoundUnlessMuted(): void {
    if (!this.hasUserChoice) this.setSoundEnabled(true);
  }

  private setSoundEnabled(isEnabled: boolean): void {
    this.hasUserChoice = true;
    if (isEnabled && this.slider.valueAsNumber === 0) this.slider.value = this.slider.defaultValue;
    this.button.ariaPressed = String(isEnabled);
    this.setVolume(isEnabled ? this.slider.valueAsNumber : 0);
  }
}
