import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { expect, test, type Page, type Route } from "@playwright/test";
import type { ClusterStatus } from "../dashboard/cluster_status";
import { LiveCluster } from "./live_cluster";

const STAGE_NAME = `<img src=x onerror="alert(1)"> & 'friends'`;
let cluster: LiveCluster;

test.beforeAll(async () => {
  cluster = new LiveCluster([STAGE_NAME]);
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());

test("shows a stage's name as text, its preview, its state and a dead rig", async ({ page }) => {
  await page.goto(cluster.getUrl("Dashboard").href);
  await expect(page.locator("h2")).toHaveText(STAGE_NAME);
  await expect(page.locator("img")).toHaveCount(0);
  const countPreviewColors = () =>
    page.locator("canvas").evaluate((canvas: HTMLCanvasElement) => {
      const image = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height);
      return image ? new Set(new Uint32Array(image.data.buffer)).size : 0;
    });
  await expect.poll(countPreviewColors).toBeGreaterThan(100);

  cluster.runCommand("stage", "hold", STAGE_NAME);
  await expect(page.getByText("hold", { exact: true })).toBeVisible();
  cluster.signalNode("rig-3", "SIGSTOP");
  await expect(page.getByText("rig-3 dead", { exact: true })).toBeVisible();
  await expect(page.getByRole("row", { name: /^rig-3/ })).toContainText("down");
  cluster.signalNode("rig-3", "SIGCONT");
});

test("changes a stage's state only after a confirmation", async ({ page }) => {
  await page.goto(cluster.getUrl("Dashboard").href);
  // A click counts only if the page shows the latest change.
  for (const state of ["live", "hold"]) {
    cluster.runCommand("stage", state, STAGE_NAME);
    await expect(page.getByText(state, { exact: true })).toBeVisible();
  }
  let requestCount = 0;
  page.on(
    "request",
    (request) => (requestCount += Number(request.url().includes("/stages/state"))),
  );
  page.once("dialog", (dialog) => dialog.dismiss());
  await page.getByRole("button", { name: "End" }).click();
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Go live" }).click();
  await expect(page.getByText("live", { exact: true })).toBeVisible();
  expect(cluster.runCommand("stage", "list")).toMatch(/^live/);
  expect(requestCount).toBe(1);
});

test("refuses a click that arrives after a later command", async ({ page }) => {
  cluster.runCommand("stage", "hold", STAGE_NAME);
  await page.route("**/api/v1/stages/state*", async (route) => {
    cluster.runCommand("stage", "hold", STAGE_NAME);
    await route.continue();
  });
  await page.goto(cluster.getUrl("Dashboard").href);
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Go live" }).click();
  await expect(page.locator("output")).toContainText("another command has changed");
  expect(cluster.runCommand("stage", "list")).toMatch(/^hold/);
});

/** Makes the page keep showing its first status. */
async function freezeStatus(page: Page) {
  let status: unknown;
  await page.route("**/api/v1/status", async (route) => {
    status ??= await (await route.fetch()).json();
    await route.fulfill({ json: status });
  });
}

for (const [label, state] of Object.entries({ Hold: "hold", End: "ended" })) {
  test(`applies ${label} before the page shows its own Go live`, async ({ page }) => {
    cluster.runCommand("stage", "rehearsal", STAGE_NAME);
    await page.goto(cluster.getUrl("Dashboard").href);
    await expect(page.getByText("rehearsal", { exact: true })).toBeVisible();
    await freezeStatus(page);
    await page.waitForResponse("**/api/v1/status");
    page.on("dialog", (dialog) => dialog.accept());
    await page.getByRole("button", { name: "Go live" }).click();
    await expect.poll(() => cluster.runCommand("stage", "list")).toMatch(/^live/);
    await page.getByRole("button", { name: label }).click();
    await expect.poll(() => cluster.runCommand("stage", "list").split(" ")[0]).toBe(state);
    cluster.runCommand("stage", "live", STAGE_NAME);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await expect(page.getByText("live", { exact: true })).toBeVisible();
  });
}

test("refuses a repeated End that arrives during the next show", async ({ page }) => {
  cluster.runCommand("stage", "live", STAGE_NAME);
  const routes: Route[] = [];
  await page.route("**/api/v1/stages/state*", (route) => routes.push(route));
  await page.goto(cluster.getUrl("Dashboard").href);
  await expect(page.getByText("live", { exact: true })).toBeVisible();
  await freezeStatus(page);
  await page.waitForResponse("**/api/v1/status");
  page.on("dialog", (dialog) => dialog.accept());
  for (const name of ["End", "End"]) await page.getByRole("button", { name }).click();
  await expect.poll(() => routes.length).toBe(2);
  for (const state of ["ended", "live"]) cluster.runCommand("stage", state, STAGE_NAME);
  await routes[1]?.continue();
  await expect(page.locator("output")).toContainText("another command has changed");
  expect(cluster.runCommand("stage", "list")).toMatch(/^live/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("keeps a click's failure although an earlier click then succeeds", async ({ page }) => {
  cluster.runCommand("stage", "live", STAGE_NAME);
  const routes: Route[] = [];
  await page.route("**/api/v1/stages/state*", (route) => routes.push(route));
  await page.goto(cluster.getUrl("Dashboard").href);
  page.on("dialog", (dialog) => dialog.accept());
  for (const name of ["Hold", "End"]) await page.getByRole("button", { name }).click();
  await expect.poll(() => routes.length).toBe(2);
  await expect(page.getByRole("button", { name: "Go live" })).toBeDisabled();
  await routes[1]?.fulfill({ status: 503, body: "no quorum" });
  await expect(page.locator("output")).toContainText("no quorum");
  await routes[0]?.fulfill({ body: "" });
  cluster.runCommand("stage", "hold", STAGE_NAME);
  await expect(page.getByText("hold", { exact: true })).toBeVisible();
  await expect(page.locator("output")).toContainText("no quorum");
});

test("removes a failed click's message once every node applies the state", async ({ page }) => {
  cluster.runCommand("stage", "live", STAGE_NAME);
  await page.route("**/api/v1/stages/state*", (route) =>
    route.fulfill({ status: 503, body: "no quorum" }),
  );
  await page.goto(cluster.getUrl("Dashboard").href);
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Hold" }).click();
  await expect(page.locator("output")).toContainText("no quorum");
  cluster.runCommand("stage", "hold", STAGE_NAME);
  await expect(page.locator("output")).toBeEmpty();
});

test("removes the cause of a failed click once the server answers again", async ({ page }) => {
  cluster.runCommand("stage", "live", STAGE_NAME);
  await page.goto(cluster.getUrl("Dashboard").href);
  await expect(page.getByText("live", { exact: true })).toBeVisible();
  await page.route("**/api/**", (route) => route.abort());
  await expect(page.locator("main")).toHaveClass("stale");
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Hold" }).click();
  await expect(page.locator("output")).toContainText("server does not answer");
  await page.unrouteAll();
  await expect(page.locator("output")).toHaveText(/^“Hold” at .* is not in force\.$/);
  cluster.runCommand("stage", "rehearsal", STAGE_NAME);
  await expect(page.locator("output")).toBeEmpty();
  cluster.runCommand("stage", "live", STAGE_NAME);
});

test("removes the failure of a Hold that a later command has replaced", async ({ page }) => {
  cluster.runCommand("stage", "live", STAGE_NAME);
  let isRelayDown = true;
  await page.route("**/api/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as ClusterStatus;
    for (const node of status.nodes) node.is_reachable &&= !isRelayDown || node.role !== "relay";
    await route.fulfill({ json: status });
  });
  await page.route("**/api/v1/stages/state*", (route) =>
    route.fulfill({ status: 503, body: "Stop its rigs" }),
  );
  await page.goto(cluster.getUrl("Dashboard").href);
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Hold" }).click();
  for (const state of ["hold", "live"]) {
    await expect(page.locator("output")).toContainText("was not confirmed");
    cluster.runCommand("stage", state, STAGE_NAME);
    await expect(page.getByText(state, { exact: true })).toBeVisible();
  }
  isRelayDown = false;
  await expect(page.locator("output")).toBeEmpty();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("keeps every stage's buttons on screen, and alarms do not move them", async ({ page }) => {
  const alarms: ClusterStatus["alarms"] = [];
  await page.setViewportSize({ width: 1366, height: 768 });
  await page.route("**/api/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as ClusterStatus;
    status.stages.push(...status.stages.map((stage) => ({ ...stage, name: "second" })));
    await route.fulfill({ json: { ...status, alarms } });
  });
  await page.goto(cluster.getUrl("Dashboard").href);
  const button = page.getByRole("button", { name: "End" }).nth(1);
  const box = await button.boundingBox();
  for (const message of ["First", "Second"])
    alarms.push({ severity: "critical", message, advice: "Act." });
  await expect(page.getByRole("alert")).toContainText("Second");
  await expect(button).toBeInViewport({ ratio: 1 });
  expect(await button.boundingBox()).toEqual(box);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("shows a change as pending until the status has it, and no fault of an ended stage", async ({
  page,
}) => {
  let status: ClusterStatus | undefined;
  await page.route("**/api/v1/status", async (route) => {
    status ??= (await (await route.fetch()).json()) as ClusterStatus;
    await route.fulfill({ json: status });
  });
  await page.route("**/api/v1/stages/state*", (route) => route.fulfill({ body: "" }));
  await page.goto(cluster.getUrl("Dashboard").href);
  page.once("dialog", (dialog) => dialog.accept());
  const response = page.waitForResponse("**/api/v1/stages/state*");
  await page.getByRole("button", { name: "End" }).click();
  await response;
  await page.waitForResponse("**/api/v1/status");
  await expect.soft(page.locator("output")).toContainText("Waiting", { timeout: 1000 });
  for (const stage of status?.stages ?? []) {
    Object.assign(stage, { state: "ended", is_streaming: false });
    ++stage.state_change_time;
  }
  await expect(page.getByText("ended", { exact: true })).toBeVisible();
  await expect(page.locator("output")).toBeEmpty();
  await expect(page.locator("section header .critical")).toHaveCount(0);
});

test("shows the archive's gap, and keeps its alarms without the server", async ({ page }) => {
  let isServerDown = false;
  await page.route("**/api/v1/status", async (route) => {
    if (isServerDown) return route.abort();
    const status = (await (await route.fetch()).json()) as ClusterStatus;
    status.alarms.push({ severity: "warning", message: "Down: relay-9", advice: "" });
    for (const stage of status.stages) stage.archive_gap_seconds = 19;
    return route.fulfill({ json: status });
  });
  await page.goto(cluster.getUrl("Dashboard").href);
  await expect.soft(page.locator("dl")).toContainText("Missing from the latest show19 s");
  isServerDown = true;
  await expect(page.getByRole("alert")).toContainText(/No current data.*Down: relay-9/);
});

test("refuses a change with the read-only token", async ({ page }) => {
  const token = cluster.runCommand("dashboard", "--print-read-token");
  await page.goto(`${cluster.getUrl("Dashboard").origin}/#token=${token}`);
  await expect(page.getByRole("button", { disabled: true })).toHaveCount(3);
  const response = await page.request.put(
    `${cluster.getUrl("Dashboard").origin}/api/v1/stages/state`,
    {
      params: { stage: STAGE_NAME },
      headers: { Authorization: `Bearer ${token}` },
      data: { state: "ended" },
    },
  );
  expect(await response.text()).toContain("read-only");
  expect(cluster.runCommand("stage", "list")).not.toMatch(/^ended/);
});

test("shows a ticket's history and a show's report, with their text as text", async ({ page }) => {
  const ticketId = "=1+1 <img src=x> &id=+";
  cluster.runCommand("stage", "live", STAGE_NAME);
  const ticket = cluster.runCommand("ticket", "--stage", STAGE_NAME, "--id", ticketId);
  cluster.runCommand("watch", "--duration", "3", "--ticket", ticket);
  await expect.poll(() => cluster.runCommand("report", "ticket", ticketId)).toContain("left");
  await page.goto(cluster.getUrl("Dashboard").href);
  await page.getByText("Reports").click();
  await page.getByLabel("Ticket id").fill(ticketId);
  await page.getByRole("button", { name: "Show history" }).click();
  const report = page.locator("#report");
  await expect(report).toContainText(`Ticket “${ticketId}” · 1 viewings`);
  await expect(report.getByRole("row").last()).toContainText(/relay-\d.* s.*%.* ms.*left/);

  await expect(page.locator("#show option").first()).toContainText(STAGE_NAME);
  await page.getByRole("button", { name: "Show report" }).click();
  await expect(report).toContainText(/1 tickets.*peak 1/);
  await expect(page.locator("img")).toHaveCount(0);
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download CSV" }).click();
  expect(readFileSync(await (await download).path(), "utf8")).toContain(`\r\n"'${ticketId}",`);
});

test("reports the same alarms on the page, in `status` and as metrics", async ({ page }) => {
  cluster.runCommand("stage", "live", STAGE_NAME);
  const url = cluster.getUrl("Dashboard");
  await page.goto(url.href);
  await expect(page.locator(".tree")).toContainText("encoder-1");
  cluster.signalNode("encoder-1", "SIGSTOP");
  const alarm = page.getByRole("alert").getByText("Live without frames");
  await expect(alarm).toBeInViewport();
  await expect(page.getByRole("alert").getByText("Down: encoder-1")).toBeInViewport();
  await expect(page.locator(".tree")).toContainText("encoder-1 down");
  expect(cluster.runCommand("status")).toMatch(/^CRITICAL +Live without frames/);

  const token = cluster.runCommand("dashboard", "--print-read-token");
  const headers = { Authorization: `Bearer ${token}` };
  const metrics = await (await page.request.get(`${url.origin}/metrics`, { headers })).text();
  execFileSync("promtool", ["check", "metrics"], { input: metrics });
  const listMetricNames = (text: string) => new Set(text.match(/voxcast_\w+/g));
  const alarmMetricNames = listMetricNames(metrics);
  alarmMetricNames.delete("voxcast_region_relay_load_ratio"); // For autoscalers.
  for (const suffix of ["", "_bucket", "_count", "_sum"])
    alarmMetricNames.delete(`voxcast_frame_phase_seconds${suffix}`);
  expect(alarmMetricNames).toEqual(
    listMetricNames(readFileSync("../deploy/prometheus/alerts.yml", "utf8")),
  );

  cluster.signalNode("encoder-1", "SIGKILL");
  await expect(page.locator("#events")).toContainText("encoder-1 restarted");
  await expect(alarm).toHaveCount(0);
  await expect(page.locator(".plots polyline").first()).toHaveAttribute("points", /,.+,/);
});

test("marks its data stale while the server hangs, and recovers after a restart", async ({
  page,
}) => {
  const first = await cluster.startDashboard(`${cluster.host}:0`);
  let { server } = first;
  try {
    await page.goto(first.url.href);
    await expect(page.locator("h2")).toHaveText(STAGE_NAME);
    server.kill("SIGSTOP");
    await expect(page.locator("#summary")).toContainText("server does not answer", {
      timeout: 8000,
    });
    await expect(page.locator("main")).toHaveClass("stale");
    server.kill("SIGKILL");
    await once(server, "exit");
    ({ server } = await cluster.startDashboard(first.url.host));
    await expect(page.locator("main")).not.toHaveClass("stale");
  } finally {
    server.kill("SIGKILL");
  }
});

test("shows nothing without the access token", async ({ page }) => {
  const { origin } = cluster.getUrl("Dashboard");
  await page.goto(`${origin}/#token=${"0".repeat(32)}`);
  await expect(page.getByRole("status")).toContainText("access token is missing or wrong");
  await expect(page.getByRole("status")).toContainText("link that `voxcast dashboard`");
  const preview = await page.request.get(`${origin}/api/v1/stages/preview`, {
    params: { stage: STAGE_NAME },
  });
  expect(preview.status()).toBe(401);
});

test("draws a tree of 200 relays in under 100 ms of CPU time", async ({ page }) => {
  let updateCount = 0;
  await page.route("**/api/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as ClusterStatus;
    const [relay] = status.nodes.filter((node) => node.role === "relay");
    for (let index = 0; relay && index < 200; ++index) {
      const parentName = index < 2 ? "encoder-1" : `edge-${Math.floor((index - 2) / 8)}`;
      const upstreams = [{ name: parentName, is_parent: true }];
      status.nodes.push({
        ...relay,
        name: `edge-${index}`,
        stages: [{ name: STAGE_NAME, viewer_count: 100, upstreams }],
      });
    }
    ++updateCount;
    await route.fulfill({ json: status });
  });
  const session = await page.context().newCDPSession(page);
  await page.goto(cluster.getUrl("Dashboard").href);
  await expect(page.locator(".tree li li li li", { hasText: "edge-199" }).first()).toBeAttached();

  await session.send("Performance.enable", { timeDomain: "threadTicks" });
  updateCount = 0;
  await expect.poll(() => updateCount).toBeGreaterThan(3);
  const { metrics } = await session.send("Performance.getMetrics");
  const taskDurationS = metrics.find(({ name }) => name === "TaskDuration")?.value ?? NaN;
  expect(taskDurationS / updateCount).toBeLessThan(0.1);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
