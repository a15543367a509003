import { expect, type Page } from "@playwright/test";
import type { FrameReport } from "../src/player";

declare global {
  interface Window {
    displayedFrames: (FrameReport & { wallTimeMs: number; callbackTimeMs: number })[];
  }
}

/** Opens the viewer and records every frame that it displays. */
export class ViewerProbe {
  private readonly errors: string[] = [];

  constructor(readonly page: Page) {
    // Chromium logs each connection attempt that fails or is abandoned; Firefox reports a page error.
    const recordError = (text: string, url = "") => {
      if (!/\/(connect|webrtc)\b/.test(`${text} ${url}`)) this.errors.push(text);
    };
    page.on("pageerror", (error) => recordError(error.message));
    page.on("console", (message) => {
      if (message.type() === "error") recordError(message.text(), message.location().url);
    });
  }

  async openViewer(url: string) {
    await this.page.addInitScript(() => {
      window.displayedFrames = [];
      let callbackTimeMs = Infinity;
      const requestFrame = requestAnimationFrame;
      window.requestAnimationFrame = (callback) =>
        requestFrame((timeMs) => {
          callbackTimeMs = Date.now();
          callback(timeMs);
        });
      addEventListener("voxcastframe", (event) =>
        window.displayedFrames.push({
          ...(event as CustomEvent).detail,
          wallTimeMs: Date.now(),
          callbackTimeMs,
        }),
      );
    });
    await this.page.goto(url);
  }

  getFrames() {
    return this.page.evaluate(() => window.displayedFrames ?? []);
  }

  /** Returns the first frame captured after timeMs. A new cluster's timebase is the wall clock. */
  async waitForFrame(timeMs = Date.now()) {
    const findFrame = () =>
      this.page.evaluate(
        (timeMs) => window.displayedFrames.find((frame) => frame.captureTimeMs > timeMs),
        timeMs,
      );
    await expect.poll(findFrame, { intervals: [100] }).toBeDefined();
    return (await findFrame()) as Window["displayedFrames"][number];
  }

  async expectState(state: string) {
    await expect(this.page.locator("body")).toHaveAttribute("data-state", state);
  }

  locateStatistic(name: string) {
    return this.page.locator(`dt:text-is("${name}") + dd`);
  }

  /** Returns the relay in use, once a standby is ready. */
  async waitForStandby() {
    let relay: string | undefined;
    const readRelay = async () => {
      const text = await this.page.locator("#statistics-list").textContent();
      return (relay = text?.match(/Relay(relay-\d+).*Standby relays[1-9]/)?.[1]);
    };
    await expect.poll(readRelay, { intervals: [100] }).toBeDefined();
    return relay as string;
  }

  /** Returns the brightness of each pixel of a thumbnail of the next frame's picture. */
  capturePicture() {
    return this.page.evaluate(async () => {
      await new Promise((resolve) => addEventListener("voxcastframe", resolve, { once: true }));
      const context = new OffscreenCanvas(128, 128).getContext(
        "2d",
      ) as OffscreenCanvasRenderingContext2D;
      context.drawImage(
        document.querySelector("#stage-canvas") as HTMLCanvasElement,
        0,
        0,
        128,
        128,
      );
      return [...context.getImageData(0, 0, 128, 128).data.filter((_, index) => index % 4 === 1)];
    });
  }

  /** The scenery is static, so pixels that change belong to the performer. */
  async expectMovingPicture(isInRegion: (column: number) => boolean = () => true) {
    const first = await this.capturePicture();
    const countChangedPixels = async () =>
      (await this.capturePicture()).filter(
        (value, index) => isInRegion(index % 128) && Math.abs(value - (first[index] ?? 0)) > 20,
      ).length;
    await expect.poll(countChangedPixels).toBeGreaterThan(20);
  }

  /**
   * Checks promise P2 against the wall clock, independently of the viewer's own estimate. A frame is
   * due one refresh after its animation callback starts; the page cannot prevent a preemption in it.
   */
  async checkRecord() {
    let previousTimeMs = 0;
    const violations = (await this.getFrames()).filter(
      ({ captureTimeMs, wallTimeMs, callbackTimeMs }) => {
        const isOrdered = captureTimeMs > previousTimeMs;
        previousTimeMs = captureTimeMs;
        return (
          !isOrdered || wallTimeMs < captureTimeMs || callbackTimeMs + 17 > captureTimeMs + 400
        );
      },
    );
    expect(violations).toEqual([]);
    expect(this.errors).toEqual([]);
  }
}
