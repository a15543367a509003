import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";

export const buildDirectory = resolve(process.env.VOXCAST_BUILD_DIRECTORY ?? "../build/release");
const program = join(buildDirectory, "bin/voxcast");

/** A small `voxcast up` cluster in a temporary directory. */
export class LiveCluster {
  readonly directory = mkdtempSync(join(tmpdir(), "voxcast-web-"));
  private readonly configPath = join(this.directory, "voxcast.toml");
  private supervisor?: ChildProcess;
  private output = "";

  /** Clusters on different loopback addresses do not compete for ports. */
  constructor(
    stages: string[],
    relayCount = 2,
    readonly host = `127.61.${randomInt(256)}.${randomInt(1, 255)}`,
    archiveCount = 0,
  ) {
    const layout = `--host ${this.host} --rigs 3 --points 12000 --encoders 1 --archives ${archiveCount} --relays ${relayCount}`;
    this.runCommand(
      "init",
      "--directory",
      this.directory,
      ...layout.split(" "),
      ...stages.flatMap((stage) => ["--stage", stage]),
    );
    this.editConfig((text) => text.replaceAll("rehearsal", "live"));
  }

  editConfig(edit: (text: string) => string) {
    writeFileSync(this.configPath, edit(readFileSync(this.configPath, "utf8")));
  }

  runCommand(...parameters: string[]) {
    const env = { ...process.env, VOXCAST_CONFIG: this.configPath };
    return execFileSync(program, parameters, { env, encoding: "utf8" }).trim();
  }

  /** Resolves once the server has printed its URL. */
  async startDashboard(listenAddress: string) {
    const server = spawn(program, [
      "dashboard",
      "--config",
      this.configPath,
      "--listen",
      listenAddress,
    ]);
    const [output] = await once(server.stdout, "data");
    return { server, url: new URL(String(output).trim()) };
  }

  async startNodes() {
    const supervisor = spawn(program, ["up", "--directory", this.directory], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.supervisor = supervisor;
    await new Promise<void>((resolveReady, reject) => {
      supervisor.on("exit", (code) => reject(new Error(`voxcast up exited with status ${code}`)));
      supervisor.stdout.on("data", (data) => {
        this.output += data;
        if (this.output.includes("Ctrl-C")) resolveReady();
      });
    });
  }

  async stopNodes() {
    if (this.supervisor?.kill("SIGINT")) await once(this.supervisor, "exit");
    rmSync(this.directory, { recursive: true, maxRetries: 10 });
  }

  /** Returns the URL that `voxcast up` printed after label. */
  getUrl(label: "browser" | "Dashboard") {
    return new URL(this.output.match(new RegExp(`${label} +(http\\S+)`))?.[1] ?? "");
  }

  /** Returns the viewer's URL with a new ticket for every stage. */
  makeViewerUrl(stage = "main", ...ticketOptions: string[]) {
    const url = this.getUrl("browser");
    url.hash = new URLSearchParams({
      ticket: this.runCommand("ticket", "--stage", "*", ...ticketOptions),
      stage,
    }).toString();
    return url.href;
  }

  /** The supervisor restarts a node that exits. */
  signalNode(name: string, signal: NodeJS.Signals) {
    const supervisorId = this.supervisor?.pid;
    const processId = readFileSync(`/proc/${supervisorId}/task/${supervisorId}/children`, "utf8")
      .trim()
      .split(" ")
      .find((child) => readFileSync(`/proc/${child}/cmdline`, "utf8").split("\0").includes(name));
    if (!processId) throw new Error(`node ${name} is not running`);
    process.kill(Number(processId), signal);
  }
}
