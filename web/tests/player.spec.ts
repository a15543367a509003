import { execFileSync, spawnSync } from "node:child_process";
import {
  copyFileSync,
  mkdirSync,
  readdirSync,
  readFileSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { join, resolve } from "node:path";
import { expect, test, type Page } from "@playwright/test";
import { preview, type PreviewServer } from "vite";
import { buildDirectory, LiveCluster } from "./live_cluster";
import { expectSound, installSoundMeter } from "./sound_meter";

let cluster: LiveCluster;
let siteDirectory: string;
let site: PreviewServer;

/** Lays out a venue's site as `npm install` would, from the packed player. */
function installExample() {
  const packageDirectory = join(siteDirectory, "node_modules/voxcast-player");
  mkdirSync(packageDirectory, { recursive: true });
  const archiveDirectory = join(buildDirectory, "share/voxcast");
  const archiveName = readdirSync(archiveDirectory).find((name) => name.endsWith(".tgz")) ?? "";
  const archivePath = join(archiveDirectory, archiveName);
  execFileSync("tar", ["-xf", archivePath, "-C", packageDirectory, "--strip-components=1"]);
  for (const name of ["three", "@types"]) {
    symlinkSync(resolve("node_modules", name), join(siteDirectory, "node_modules", name));
  }
  copyFileSync("../examples/web/index.html", join(siteDirectory, "index.html"));
  const releasePath = "../tests/system/releases/d6630fb3-sdk.tar.xz";
  const releasedPage = execFileSync("tar", ["-xOf", releasePath, "examples/web/index.html"]);
  writeFileSync(join(siteDirectory, "released.html"), releasedPage);
}

function getShowOptions() {
  return {
    url: cluster.getUrl("browser").origin,
    ticket: cluster.runCommand("ticket", "--stage", "*"),
  };
}

test.beforeAll(async () => {
  cluster = new LiveCluster(["main"], 1);
  cluster.editConfig((text) => `${text}\n[stages.unrigged]\ninitial_state = "live"\n`);
  siteDirectory = join(cluster.directory, "site");
  installExample();
  site = await preview({
    configFile: false,
    build: { outDir: siteDirectory },
    preview: { host: "127.0.0.1", port: 0, cors: true },
  });
  await cluster.startNodes();
});
test.afterAll(() => Promise.all([site.close(), cluster.stopNodes()]));

for (const [subject, fileName] of [
  ["the example", "index.html"],
  ["the example of release 0.2.0", "released.html"],
] as const) {
  test(`${subject} shows a moving picture with sound on another origin`, async ({ page }) => {
    await installSoundMeter(page);
    const fragment = new URLSearchParams(getShowOptions());
    await page.goto(`${site.resolvedUrls?.local[0]}${fileName}#${fragment}`);
    await expect(page.locator("output")).toHaveText("playing");
    const firstPicture = await page.locator("canvas").screenshot();
    await expect
      .poll(async () => firstPicture.equals(await page.locator("canvas").screenshot()))
      .toBe(false);
    await page.getByRole("button", { name: "Sound" }).click();
    await expectSound(page);
  });
}

/** Opens the example with its player and the latest point count as global variables. */
async function openProbedExample(page: Page, extraOptions = "") {
  const probe = `window.player = player;
    player.addEventListener("frame", ({ frame }) => (window.pointCount = frame.pointCount));
    $&`;
  const example = readFileSync(join(siteDirectory, "index.html"), "utf8");
  writeFileSync(
    join(siteDirectory, "probe.html"),
    example.replace("const scene =", probe).replace("joinShow({", `$&${extraOptions}`),
  );
  await page.goto(
    `${site.resolvedUrls?.local[0]}probe.html#${new URLSearchParams(getShowOptions())}`,
  );
  await expect.poll(() => page.evaluate("window.pointCount ?? 0")).toBeGreaterThan(6000);
}

test("the picture is the same with a logarithmic depth buffer, and linear in a render target", async ({
  page,
}) => {
  await openProbedExample(page);
  // Each picture has the performers in front of a black wall. All are of one frame.
  const [direct, logarithmic, linear] = await page.evaluate<
    [number, number, number]
  >(`import("three").then((THREE) => {
    const size = 128;
    const wall = new THREE.Mesh(new THREE.PlaneGeometry(40, 40), new THREE.MeshBasicMaterial({ color: 0 }));
    wall.position.z = -4;
    const scene = new THREE.Scene().add(player, wall);
    const camera = new THREE.PerspectiveCamera(50, 1, 0.1, 100);
    camera.position.set(0, 1, 4);
    const sumPixels = (logarithmicDepthBuffer, target) => {
      const renderer = new THREE.WebGLRenderer({ logarithmicDepthBuffer });
      renderer.setSize(size, size);
      renderer.setRenderTarget(target);
      renderer.render(scene, camera);
      const context = renderer.getContext();
      const pixels = new Uint8Array(4 * size * size);
      context.readPixels(0, 0, size, size, context.RGBA, context.UNSIGNED_BYTE, pixels);
      const toSrgb = (value) => (target ? 255 * (value / 255) ** (1 / 2.2) : value);
      return pixels.reduce((sum, value, index) => sum + (index % 4 < 3 ? toSrgb(value) : 0), 0);
    };
    return [sumPixels(false, null), sumPixels(true, null), sumPixels(false, new THREE.WebGLRenderTarget(size, size))];
  })`);
  expect(direct).toBeGreaterThan(1000);
  expect.soft(logarithmic / direct).toBeCloseTo(1, 1);
  expect.soft(Math.abs(linear / direct - 1)).toBeLessThan(0.15);
});

for (const threadCount of [1, 4]) {
  test(`plays with decodeThreadCount ${threadCount}`, async ({ page }) => {
    await openProbedExample(page, `decodeThreadCount: ${threadCount},`);
    expect(page.workers()).toHaveLength(1 + threadCount);
  });
}

test("joinShow rejects decodeThreadCount 0 and starts no worker", async ({ page }) => {
  await openProbedExample(page, "decodeThreadCount: 1,");
  const options = JSON.stringify({ ...getShowOptions(), decodeThreadCount: 0 });
  await expect(
    page.evaluate(`import("voxcast-player").then(({ joinShow }) => joinShow(${options}))`),
  ).rejects.toThrow("decodeThreadCount 0 is not a positive integer");
  expect(page.workers()).toHaveLength(2);
});

test("dispose() right after the first setVolume() reports no error", async ({ page }) => {
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  await openProbedExample(page);
  await page.evaluate("player.setVolume(1); player.dispose()");
  await expect.poll(() => page.workers().length).toBe(0);
  await page.waitForTimeout(500);
  expect(errors).toEqual([]);
});

test("a switch of stages removes the previous stage's picture", async ({ page }) => {
  await openProbedExample(page);
  await page.evaluate(`player.switchStage("unrigged")`);
  await expect.poll(() => page.evaluate("player.status.stage")).toBe("unrigged");
  await page.waitForTimeout(500);
  expect(await page.evaluate("player.computeBounds().isEmpty()")).toBe(true);
  await page.evaluate(`player.switchStage("main")`);
  await expect.poll(() => page.evaluate("player.computeBounds().isEmpty()")).toBe(false);
});

test("points follow the application's limit", async ({ page }) => {
  await openProbedExample(page);
  const getPointCount = () => page.evaluate<number>("window.pointCount ?? 0");
  await expect.poll(getPointCount).toBeGreaterThan(6000);
  await page.evaluate("player.setMaxPointCount(3000)");
  await expect.poll(getPointCount).toBeLessThanOrEqual(3000);
  await page.evaluate("player.setMaxPointCount(0)");
  await expect.poll(getPointCount).toBeGreaterThan(6000);
});

test("a player that is loaded from a third origin leaves on dispose()", async ({ page }) => {
  const countViewers = () =>
    JSON.parse(cluster.runCommand("status", "--json")).stages[0].viewer_count;
  // The session of an earlier test's page may last until its timeout.
  await expect.poll(countViewers, { timeout: 60_000 }).toBe(0);
  const siteUrl = site.resolvedUrls?.local[0] ?? "";
  writeFileSync(
    join(siteDirectory, "empty.html"),
    `<script type="importmap">{"imports": {"three": "${siteUrl}node_modules/three/build/three.module.js"}}</script>`,
  );
  await page.goto(`${siteUrl.replace("127.0.0.1", "localhost")}empty.html`);
  await page.evaluate(`import("${siteUrl}node_modules/voxcast-player/voxcast-player.js")
    .then(async ({ joinShow }) => void (window.player = await joinShow(${JSON.stringify(getShowOptions())})))`);
  await expect.poll(countViewers).toBe(1);
  await page.evaluate("player.dispose()");
  await expect.poll(countViewers, { timeout: 5000 }).toBe(0);
  await expect.poll(() => page.workers().length).toBe(0);
});

/** Returns the compiler's errors for `source`, a TypeScript module of the site. */
function checkTypes(source: string) {
  writeFileSync(join(siteDirectory, "check.ts"), source);
  const options = "--strict --noEmit --target es2022 --module preserve --types webxr check.ts";
  return spawnSync(resolve("node_modules/.bin/tsc"), options.split(" "), {
    cwd: siteDirectory,
    encoding: "utf8",
  }).stdout;
}

test("the package's types accept correct code and reject a misspelled state", () => {
  const checkState = (state: string) =>
    checkTypes(
      `import { Scene } from "three";
       import { joinShow } from "voxcast-player";
       const player = await joinShow({ url: "https://example.com", ticket: "" });
       new Scene().add(player);
       player.addEventListener("statechange", ({ status }) => status.state === "${state}");`,
    );
  expect(checkState("playing")).toBe("");
  expect(checkState("plaing")).toContain("have no overlap");
});

test("the types accept every name that release 0.2.0 documented", () => {
  const source = `import { Box3, PerspectiveCamera, WebGLRenderer } from "three";
    import { joinShow, PlayerError, type PlayerErrorCause, type ViewerState } from "voxcast-player";
    const player = await joinShow({ url: "", ticket: "", stage: "main", hasReflection: true });
    player.update(new WebGLRenderer(), new PerspectiveCamera()) satisfies boolean;
    player.setVolume(1);
    player.switchStage("main");
    player.setBandwidthLimit(0);
    player.setMaxPointCount("auto");
    player.setMaxPointCount(0);
    player.computeBounds() satisfies Box3;
    player.addEventListener("statechange", ({ status }) =>
      [status.state, status.stage, status.stageState, status.stages, status.lastError]);
    player.addEventListener("status", ({ status }) => status.state);
    player.addEventListener("frame", ({ frame }) =>
      [frame.captureTimeMs, frame.ageMs, frame.layerCount, frame.pointCount] satisfies number[]);
    player.addEventListener("error", ({ error }) => error instanceof PlayerError && error.cause);
    player.dispose();
    ["connecting", "playing", "full", "interrupted", "off_air", "ended", "denied"] satisfies ViewerState[];
    ["download", "unsupported", "internal"] satisfies PlayerErrorCause[];`;
  expect(checkTypes(source)).toBe("");
});
