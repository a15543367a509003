import { expect, test } from "@playwright/test";
import { LiveCluster } from "./live_cluster";
import { ViewerProbe } from "./viewer_probe";

let cluster: LiveCluster;

test.beforeAll(async () => {
  cluster = new LiveCluster(["main"]);
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());

test("the dashboard shows the phases of a browser's frames", async ({ page, context }) => {
  const dashboard = await context.newPage();
  await dashboard.goto(cluster.getUrl("Dashboard").href);
  await expect(dashboard.locator("h2")).toHaveText("main");
  const means = dashboard.locator(".phases td:nth-child(2)");
  await expect(means).toHaveCount(0);

  const viewer = new ViewerProbe(page);
  await page.bringToFront();
  await viewer.openViewer(cluster.makeViewerUrl());
  await viewer.waitForFrame();
  await expect(means).toHaveCount(12, { timeout: 30_000 });
  const meansMs = (await means.allTextContents()).map(Number);
  const totalMs = meansMs.pop() ?? 0;
  expect(totalMs).toBeGreaterThan(10);
  expect(totalMs).toBeLessThanOrEqual(400);
  expect(Math.abs(meansMs.reduce((sum, meanMs) => sum + meanMs) - totalMs)).toBeLessThan(1);
});
