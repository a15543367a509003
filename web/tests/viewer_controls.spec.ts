import { expect, test, type Page } from "@playwright/test";
import type { HeadPose } from "../src/messages";
import { LiveCluster } from "./live_cluster";
import { expectSound, installSoundMeter } from "./sound_meter";
import { ViewerProbe } from "./viewer_probe";

let cluster: LiveCluster;
let viewer: ViewerProbe;

test.beforeAll(async () => {
  cluster = new LiveCluster(["main", "second"]);
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());
test.beforeEach(({ page }) => {
  viewer = new ViewerProbe(page);
});

async function startPlayback(url = cluster.makeViewerUrl()) {
  await viewer.openViewer(url);
  await viewer.waitForFrame();
}

async function pressKey(page: Page, key: string, count: number) {
  await page.evaluate(
    ([key, count]) => {
      for (let index = 0; index < count; ++index)
        dispatchEvent(new KeyboardEvent("keydown", { key }));
    },
    [key, count] as const,
  );
}

test("starts the sound while the relay that served the page is down", async ({ page }) => {
  await installSoundMeter(page);
  await startPlayback();
  await viewer.waitForStandby();
  cluster.signalNode("relay-1", "SIGSTOP");
  try {
    await page.getByRole("button", { name: "Sound" }).click();
    await expectSound(page);
  } finally {
    cluster.signalNode("relay-1", "SIGCONT");
  }
});

test("a reload keeps the chosen stage", async ({ page }) => {
  await startPlayback();
  await page.getByRole("combobox", { name: "Stage" }).selectOption("second");
  await expect(page).toHaveURL(/stage=second/);
  await page.reload();
  await expect(page.getByRole("combobox", { name: "Stage" })).toHaveValue("second");
});

test("keeps a new link while it waits for the reload", async ({ page }) => {
  await startPlayback();
  await page.getByRole("combobox", { name: "Stage" }).selectOption("second");
  await expect(page).toHaveURL(/stage=second/);
  const hash = await page.evaluate(async () => {
    // Unlike a navigation, this fires no hashchange event.
    history.replaceState(null, "", "#ticket=other");
    await new Promise((resolve) => setTimeout(resolve, 1000));
    return location.hash;
  });
  expect(hash).toBe("#ticket=other");
});

test("letter keys move the view while the stage list has the focus", async ({ page }) => {
  await startPlayback();
  const stageList = page.getByRole("combobox", { name: "Stage" });
  await stageList.press("s");
  expect(await stageList.inputValue()).toBe("main");
  await stageList.press("ArrowDown");
  await expect(page).toHaveURL(/stage=second/);
});

test("arrow keys move the view after the mouse has opened and closed the stage list", async ({
  page,
}) => {
  await startPlayback();
  const stageList = page.getByRole("combobox", { name: "Stage" });
  await stageList.dispatchEvent("pointerdown");
  await stageList.press("ArrowRight");
  await stageList.press("ArrowDown");
  expect(await stageList.inputValue()).toBe("main");
});

test("the sound button is lit only while there is sound", async ({ page }) => {
  await installSoundMeter(page);
  await startPlayback();
  const button = page.getByRole("button", { name: "Sound" });
  await button.click();
  await page.getByLabel("Volume").fill("0");
  await expect(button).toHaveAttribute("aria-pressed", "false");
  await button.click();
  await expectSound(page);
});

test("the notice of a refused switch can be closed", async ({ page }) => {
  await startPlayback();
  const stageList = page.getByRole("combobox", { name: "Stage" });
  for (let attempt = 0; attempt < 2; ++attempt) {
    await stageList.evaluate((list: HTMLSelectElement) => {
      list.add(new Option("removed", "removed", true, true));
      list.dispatchEvent(new Event("change"));
    });
    await expect(page.getByRole("alert")).toContainText("Cannot switch");
    await page.getByRole("button", { name: "Close" }).click();
    await viewer.waitForFrame(Date.now() + 300);
    await expect(page.getByRole("alert")).toBeHidden();
  }
});

test("offers the ticket's stages if the link names another", async ({ page }) => {
  const url = new URL(cluster.makeViewerUrl());
  url.hash = `stage=main&ticket=${cluster.runCommand("ticket", "--stage", "second")}`;
  await viewer.openViewer(url.href);
  const stageList = page.getByRole("combobox", { name: "Stage" });
  await expect(stageList.locator("option:checked")).toHaveText("Choose a stage");
  await stageList.selectOption("second");
  await viewer.expectState("playing");
});

test("the stage lets the user undo a zoom of the page", async ({ page }) => {
  await startPlayback();
  const session = await page.context().newCDPSession(page);
  for (const [pageScaleFactor, touchAction] of [
    [3, "auto"],
    [1, "none"],
  ] as const) {
    await session.send("Emulation.setPageScaleFactor", { pageScaleFactor });
    await expect(page.locator("#stage-canvas")).toHaveCSS("touch-action", touchAction);
  }
});

test("applies a bandwidth limit that the browser has restored", async ({ page }) => {
  await page.addInitScript(`
    const postMessage = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (command, transfer) {
      if (command.type === "setBandwidthLimit") window.limitMbps = command.megabitsPerSecond;
      postMessage.call(this, command, transfer);
    };`);
  await startPlayback();
  await page.getByRole("button", { name: "Statistics" }).click();
  await page.getByLabel("Bandwidth limit").selectOption("1");
  await page.goto("about:blank");
  await page.goBack();
  await viewer.waitForFrame();
  await expect(page.locator("#bandwidth-limit")).toHaveValue("1");
  expect(await page.evaluate("limitMbps")).toBe(1);
});

test("names a lost WebGL context until it is restored", async ({ page }) => {
  await startPlayback();
  await page.evaluate(`window.extension = document.querySelector("canvas").getContext("webgl2")
    .getExtension("WEBGL_lose_context"); extension.loseContext()`);
  await expect(page.getByRole("status")).toContainText("graphics");
  await page.evaluate("extension.restoreContext()");
  await viewer.expectState("playing");
  await viewer.expectMovingPicture();
});

for (const pattern of ["**/*.wasm", "**/index-*.js", "**/player-*.js", "**/viewer_page-*.js"]) {
  test(`names a failed download of ${pattern}`, async ({ page }) => {
    await page.route(pattern, (route) => route.abort());
    await page.goto(cluster.makeViewerUrl());
    await expect(page.getByRole("status")).toContainText("did not load");
    await expect(page.getByRole("status")).not.toContainText("WebGL");
  });
}

test("names a browser without WebGL 2", async ({ page }) => {
  await page.addInitScript("HTMLCanvasElement.prototype.getContext = () => null");
  await page.goto(cluster.makeViewerUrl());
  await expect(page.getByRole("status")).toContainText("WebGL 2");
});

test("the view follows the keyboard, keeps the performer in sight and resets", async ({ page }) => {
  await page.addInitScript(`
    const postMessage = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (command, transfer) {
      if (command.type === "setHeadPose") window.headPose = command.pose;
      postMessage.call(this, command, transfer);
    };`);
  const getPosition = async () => (await page.evaluate<HeadPose>("headPose")).position;
  const getHeight = async () => (await getPosition())[1];
  await startPlayback();

  await pressKey(page, "s", 100);
  await pressKey(page, "ArrowDown", 15);
  await expect.poll(getHeight).toBeCloseTo(0.1);

  await page.keyboard.press("r");
  await expect.poll(getHeight).toBeCloseTo(1.5);
  await pressKey(page, "+", 40);
  await pressKey(page, "w", 12);
  await expect.poll(async () => (await getPosition())[2]).toBeLessThan(0.4);
  await expect.poll(getHeight).toBeGreaterThan(1.3);

  await page.getByRole("button", { name: "Reset view" }).click();
  await expect.poll(async () => (await getPosition())[2]).toBeCloseTo(4.9);
  await page.mouse.move(280, 10);
  await page.mouse.down({ button: "right" });
  await page.mouse.move(280, 2000);
  await page.mouse.up({ button: "right" });
  await expect.poll(getHeight).toBeGreaterThan(1.8);
  await viewer.waitForFrame(Date.now() + 1000);
  expect(await getHeight()).toBeLessThan(3.5);
  await viewer.expectMovingPicture();
});

for (const viewport of [
  { width: 844, height: 340 },
  { width: 390, height: 720 },
]) {
  test(`no panel covers another at ${viewport.width}x${viewport.height}`, async ({ page }) => {
    await page.setViewportSize(viewport);
    await viewer.openViewer(cluster.makeViewerUrl("a stage that does not exist"));
    await expect(page.getByRole("status")).toContainText("does not exist");
    await page.getByRole("button", { name: "Statistics" }).click();
    const boxes = await page
      .locator("header, .panel")
      .evaluateAll((elements) =>
        elements.map((element) => element.getBoundingClientRect().toJSON()),
      );
    expect(boxes).toHaveLength(4);
    for (const [index, box] of boxes.entries()) {
      expect(box.height).toBeGreaterThan(20);
      expect(box.bottom).toBeLessThanOrEqual(viewport.height);
      expect(box.right).toBeLessThanOrEqual(viewport.width);
      const overlappingBoxes = boxes
        .slice(index + 1)
        .filter(
          ({ left, right, top, bottom }) =>
            left < box.right && right > box.left && top < box.bottom && bottom > box.top,
        );
      expect(overlappingBoxes).toEqual([]);
    }
    await expect(page.locator("#notice-text")).toBeInViewport({ ratio: 1 });
    await expect(page.getByLabel("Bandwidth limit")).toBeInViewport({ ratio: 1 });
  });
}

test("crew see that the stage is on hold", async ({ page }) => {
  const url = cluster.getUrl("browser");
  url.hash = `stage=main&ticket=${cluster.runCommand("ticket", "--stage", "*", "--crew")}`;
  await startPlayback(url.href);
  await expect(page.locator("#stage-state")).toHaveText("Live");
  cluster.runCommand("stage", "hold", "main");
  await expect(page.locator("#stage-state")).toHaveText("On hold");
  await viewer.waitForFrame();
  await expect(page.locator("#stage-state")).toBeVisible();
});

test("a reload plays another stage if the default one was removed", async ({ page }) => {
  cluster.runCommand("stage", "live", "main");
  const url = new URL(cluster.makeViewerUrl());
  url.hash = `ticket=${cluster.runCommand("ticket", "--stage", "*")}`;
  await startPlayback(url.href);
  await expect(page).toHaveURL(/stage=main/);
  cluster.runCommand("stage", "remove", "main");
  await page.reload();
  await viewer.expectState("playing");
  await expect(page.getByRole("combobox", { name: "Stage" })).toHaveValue("second");
});
