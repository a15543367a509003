import type { CoreModule } from "./core_module";
import { FrameQueue } from "./frame_queue";
import type { ClientStatus, DecodedFrame, WorkerCommand, WorkerEvent } from "./messages";
import { StageRenderer } from "./render/stage_renderer";
import { getElement } from "./ui/elements";
import { describeStatus, showNotice } from "./ui/notice";
import { SoundControls } from "./ui/sound_controls";
import { StagePicker } from "./ui/stage_picker";
import { StatisticsPanel, type FrameReport } from "./ui/statistics_panel";
import { bindVrButton } from "./ui/vr_button";

/** Leaves only the base layer and audio, which flow under any limit. */
const HIDDEN_PAGE_LIMIT_MBPS = 0.001;

/** Connects the worker's frames and status to the renderer and the controls. */
export class ViewerPage {
  private readonly renderer = new StageRenderer(getElement("stage-canvas", HTMLCanvasElement));
  private readonly bandwidthLimit = getElement("bandwidth-limit", HTMLSelectElement);
  private readonly statistics = new StatisticsPanel();
  private readonly stagePicker = new StagePicker((stage) =>
    this.postCommand({ type: "switchStage", stage }),
  );
  private readonly sound: SoundControls;
  private readonly frames: FrameQueue;

  constructor(
    private readonly worker: Worker,
    module: WebAssembly.Module,
    core: CoreModule,
  ) {
    this.sound = new SoundControls(module, (port) =>
      this.postCommand({ type: "attachAudio", port }, [port]),
    );
    this.frames = new FrameQueue(core, (buffer) =>
      this.postCommand({ type: "recycleBuffer", buffer }, [buffer]),
    );
    this.bandwidthLimit.onchange = document.onvisibilitychange = () => this.sendBandwidthLimit();
    this.sendBandwidthLimit();
    void bindVrButton((session) => this.renderer.attachXrSession(session));
    this.renderer.startLoop(() =>
      this.frames.presentDueFrame((frame, ageMs) => this.showFrame(frame, ageMs)),
    );
  }

  handleEvent(event: WorkerEvent): void {
    if (event.type === "frame") this.frames.addFrame(event.frame);
    else this.showStatus(event.status);
  }

  private showFrame(frame: DecodedFrame, ageMs: number): void {
    this.renderer.setPoints(frame);
    const { captureTimeMs, layerCount, pointCount } = frame;
    const report: FrameReport = { captureTimeMs, ageMs, layerCount, pointCount };
    this.statistics.addFrame(report);
    window.dispatchEvent(new CustomEvent("voxcastframe", { detail: report }));
  }

  private showStatus(status: ClientStatus): void {
    const notice = describeStatus(status);
    showNotice(notice);
    this.renderer.setNotice(notice.title);
    if (["off_air", "ended", "denied"].includes(status.state)) this.renderer.clearPoints();
    this.statistics.updateStatus(status);
    this.stagePicker.updateStatus(status);
    this.sound.updateStatus(status);
    const delayMs = this.sound.getOutputDelayMs();
    if (delayMs !== undefined) this.postCommand({ type: "setAudioOutputDelay", delayMs });
    this.postCommand({ type: "setHeadPose", pose: this.renderer.getHeadPose() });
  }

  private sendBandwidthLimit(): void {
    const isVisible = !document.hidden || this.renderer.isInHeadset();
    const megabitsPerSecond = isVisible
      ? Number(this.bandwidthLimit.value)
      : HIDDEN_PAGE_LIMIT_MBPS;
    this.postCommand({ type: "setBandwidthLimit", megabitsPerSecond });
  }

  private postCommand(command: WorkerCommand, transfer: Transferable[] = []): void {
    this.worker.postMessage(command, transfer);
  }
}
