import { expect, test, type Page } from "@playwright/test";
import { LiveCluster } from "./live_cluster";
import { ViewerProbe } from "./viewer_probe";

let cluster: LiveCluster;
let viewer: ViewerProbe;

test.beforeAll(async () => {
  cluster = new LiveCluster(["main"], 1);
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());

/** setup runs after the emulated headset is installed, and before the page's scripts. */
async function startPlayback(page: Page, setup = "") {
  await page.addInitScript({ path: "node_modules/iwer/build/iwer.min.js" });
  await page.addInitScript(`
    window.headset = new IWER.XRDevice(IWER.metaQuest3);
    headset.installRuntime();
    const requestSession = navigator.xr.requestSession.bind(navigator.xr);
    const postMessage = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (command, transfer) {
      if (command.type === "setBandwidthLimit") window.limitMbps = command.megabitsPerSecond;
      postMessage.call(this, command, transfer);
    };
    ${setup}`);
  viewer = new ViewerProbe(page);
  await viewer.openViewer(cluster.makeViewerUrl());
  await viewer.waitForFrame();
  return page.locator("#vr-button");
}

test("names a refused session, and starts the next one", async ({ page }) => {
  const button = await startPlayback(
    page,
    `navigator.xr.requestSession = async () => {
      navigator.xr.requestSession = requestSession;
      throw new DOMException("denied", "SecurityError");
    };`,
  );
  await button.click();
  await expect(page.getByRole("alert")).toContainText("VR did not start. Allow this site");
  await button.click();
  await expect(button).toHaveText("Exit VR");
  await expect(page.getByRole("alert")).toBeHidden();
  await viewer.checkRecord();
});

test("ends a session that the renderer cannot use", async ({ page }) => {
  const button = await startPlayback(
    page,
    `navigator.xr.requestSession = async (...parameters) => Object.assign(
      await requestSession(...parameters),
      { requestReferenceSpace: () => Promise.reject(new Error("no floor")) });`,
  );
  await button.click();
  await expect(page.getByRole("alert")).toContainText("VR did not start");
  await expect.poll(() => page.evaluate("Boolean(headset.activeSession)")).toBe(false);
  await expect(button).toHaveText("Enter VR");
  await viewer.waitForFrame();
  await viewer.checkRecord();
});

test("requests one session for two clicks, and survives its end during the start", async ({
  page,
}) => {
  const button = await startPlayback(
    page,
    `window.requestCount = 0;
    navigator.xr.requestSession = async (...parameters) => {
      ++requestCount;
      const session = await requestSession(...parameters);
      const requestSpace = session.requestReferenceSpace.bind(session);
      session.requestReferenceSpace = async (type) => {
        const space = await requestSpace(type);
        await session.end();
        window.hasEnded = true;
        return space;
      };
      return session;
    };`,
  );
  await button.evaluate((element: HTMLElement) => (element.click(), element.click()));
  await page.waitForFunction("window.hasEnded");
  await expect(button).toBeEnabled();
  await expect(button).toHaveText("Enter VR");
  expect(await page.evaluate("requestCount")).toBe(1);
  await viewer.waitForFrame();
  await viewer.checkRecord();
});

test("follows a headset that is connected or removed later", async ({ page }) => {
  const button = await startPlayback(
    page,
    "navigator.xr.isSessionSupported = async () => Boolean(window.isConnected);",
  );
  for (const isConnected of [false, true, false]) {
    await page.evaluate(`window.isConnected = ${isConnected};
      navigator.xr.dispatchEvent(new Event("devicechange"))`);
    await expect(button).toBeEnabled({ enabled: isConnected });
  }
});

test("limits the bandwidth only while nothing is visible, in any order of events", async ({
  page,
}) => {
  const button = await startPlayback(page);
  const setPageHidden = (isHidden: boolean) =>
    page.evaluate(`Object.defineProperty(document, "hidden", { value: ${isHidden}, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"))`);
  const setSessionVisibility = (state: string) =>
    page.evaluate(`headset.updateVisibilityState("${state}")`);
  const enterVr = async () => {
    await button.dispatchEvent("click");
    await expect(button).toHaveText("Exit VR");
  };
  const exitVr = () => page.evaluate("headset.activeSession.end()");
  const steps: [() => Promise<unknown>, isLimited: boolean][] = [
    [() => setPageHidden(true), true],
    [enterVr, false],
    [exitVr, true],
    [() => setPageHidden(false), false],
    [enterVr, false],
    [() => setPageHidden(true), false],
    [() => setSessionVisibility("hidden"), true],
    [() => setSessionVisibility("visible-blurred"), false],
    [() => setSessionVisibility("hidden"), true],
    [() => setPageHidden(false), true],
    [exitVr, false],
  ];
  for (const [index, [runStep, isLimited]] of steps.entries()) {
    await runStep();
    await expect.poll(() => page.evaluate("limitMbps > 0"), `step ${index}`).toBe(isLimited);
  }
  await viewer.waitForFrame();
});
