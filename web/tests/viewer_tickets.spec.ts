import { sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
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
  const url = cluster.makeViewerUrl("main", "--valid-for", "20");
  const expiryTimeMs = Date.now() + 20_000;
  await viewer.openViewer(url);
  await viewer.expectState("playing");
  await expect.poll(() => Date.now()).toBeGreaterThan(expiryTimeMs);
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

function signTicket(claims: object) {
  const content = [{ alg: "ES256", typ: "JWT" }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  const key = readFileSync(join(cluster.directory, "credentials/ticket.key"));
  const signature = sign("sha256", Buffer.from(content), { key, dsaEncoding: "ieee-p1363" });
  return `${content}.${signature.toString("base64url")}`;
}

const nowS = Math.floor(Date.now() / 1000);
for (const [kind, claims, expectedText] of [
  ["is early", { nbf: nowS + 7200 }, "not valid yet; try again when admission starts"],
  ["has expired", { exp: nowS - 7200 }, "has expired; get a ticket for the next show"],
  ["is for another stage", { stages: ["studio"] }, "choose the stage that it is for"],
] as const) {
  test(`explains a ticket that ${kind}`, async ({ page }) => {
    const ticket = signTicket({ jti: kind, exp: nowS + 86400, stages: ["main"], ...claims });
    await page.goto(`${cluster.getUrl("browser").origin}/#ticket=${ticket}&stage=main`);
    await expect(page.getByRole("status")).toContainText(expectedText);
  });
}
