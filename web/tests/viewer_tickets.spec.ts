import { expect, test } from "@playwright/test";
import { LiveCluster } from "./live_cluster";
import { ViewerProbe } from "./viewer_probe";

let cluster: LiveCluster;

test.beforeAll(async () => {
  cluster = new LiveCluster(["main"]);
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());

test("a reload keeps an expired ticket until the show ends", async ({ page }) => {
  const viewer = new ViewerProbe(page);
  const url = cluster.makeViewerUrl("main", "--valid-for", "10");
  const expiryTimeMs = Date.now() + 10_000;
  await viewer.openViewer(url);
  await viewer.expectState("playing");
  await expect.poll(() => Date.now(), { timeout: 15_000 }).toBeGreaterThan(expiryTimeMs);
  await page.reload();
  await viewer.expectState("playing");
  for (const state of ["ended", "live"]) cluster.runCommand("stage", state, "main");
  await viewer.expectState("ended");
  await page.reload();
  await expect(page.getByRole("status")).toContainText("The ticket has expired");
});

test("a second tab takes the seat, and a reload takes it back", async ({ page, context }) => {
  const url = cluster.makeViewerUrl();
  const [first, second] = [new ViewerProbe(page), new ViewerProbe(await context.newPage())];
  await first.openViewer(url);
  await first.expectState("playing");
  await second.openViewer(url);
  await expect(page.getByRole("status")).toContainText("in use on another device");
  await page.reload();
  await second.expectState("denied");
  await first.expectState("playing");
});

test("explains a ticket that is too long", async ({ page }) => {
  await page.goto(`${cluster.getUrl("browser").origin}/#ticket=${"a".repeat(1236)}`);
  await expect(page.getByRole("status")).toContainText("longer than 1024 bytes");
});
