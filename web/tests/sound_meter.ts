import { expect, type Page } from "@playwright/test";

/** Gives the page a function measurePeak(), which returns the recent peak of its output. */
export async function installSoundMeter(page: Page) {
  await page.addInitScript(() => {
    Reflect.set(window, "measurePeak", () => 0);
    window.GainNode = class extends GainNode {
      constructor(context: BaseAudioContext, options?: GainOptions) {
        super(context, options);
        const analyser = new AnalyserNode(context, { fftSize: 32768 });
        this.connect(analyser);
        Reflect.set(window, "measurePeak", () => {
          const samples = new Float32Array(analyser.fftSize);
          analyser.getFloatTimeDomainData(samples);
          return Math.max(...samples);
        });
      }
    };
  });
}

export async function expectSound(page: Page) {
  await expect.poll(() => page.evaluate("measurePeak()")).toBeGreaterThan(0.02);
}
