import type { Player } from "./player";
import { StageRenderer } from "./render/stage_renderer";
import { AlertBar } from "./ui/alert_bar";
import { getElement } from "./ui/elements";
import {
  describeError,
  describeStatus,
  LOST_CONTEXT_NOTICE,
  showNotice,
  showStageState,
} from "./ui/notice";
import { SoundControls } from "./ui/sound_controls";
import { StagePicker } from "./ui/stage_picker";
import { StatisticsPanel } from "./ui/statistics_panel";
import { Subtitles } from "./ui/subtitles";
import { TimelineControls } from "./ui/timeline_controls";
import { VrButton } from "./ui/vr_button";
import { ScreenWakeLock } from "./ui/wake_lock";

/** Connects player to the renderer and the controls of index.html. */
export function startViewerPage(player: Player, hasLiveShow: boolean): void {
  const renderer = new StageRenderer(getElement("stage-canvas", HTMLCanvasElement), player);
  const statistics = new StatisticsPanel();
  const alerts = new AlertBar();
  const stagePicker = new StagePicker(alerts, (stage) => player.switchStage(stage));
  const sound = new SoundControls((level) => player.setVolume(level));
  const wakeLock = new ScreenWakeLock();
  const subtitles = new Subtitles((text) => renderer.setSubtitles(text));
  const showSubtitles = (): void => subtitles.setText(player.getCue("subtitles")?.text ?? "");
  const timeline = new TimelineControls(player, hasLiveShow);

  const bandwidthLimit = getElement("bandwidth-limit", HTMLSelectElement);
  const applyBandwidthLimit = (): void => player.setBandwidthLimit(Number(bandwidthLimit.value));
  bandwidthLimit.onchange = applyBandwidthLimit;
  // A browser restores the list's value without a change event, at the latest before "pageshow".
  window.addEventListener("pageshow", applyBandwidthLimit);
  applyBandwidthLimit();
  getElement("reset-view-button", HTMLButtonElement).onclick = () => renderer.resetView();
  const vrButton = new VrButton(
    alerts,
    () => sound.startSoundUnlessMuted(),
    (session) => {
      timeline.attachXrSession(session);
      return renderer.attachXrSession(session);
    },
  );

  player.addEventListener("frame", ({ frame }) => {
    statistics.addFrame(frame);
    showSubtitles();
    window.dispatchEvent(new CustomEvent("voxcastframe", { detail: frame }));
  });
  player.addEventListener("status", ({ status }) => {
    const isPictureLost = status.state === "playing" && renderer.isContextLost();
    const notice = isPictureLost ? LOST_CONTEXT_NOTICE : describeStatus(status);
    showNotice(notice);
    showStageState(status);
    showSubtitles();
    timeline.updateStatus(status);
    renderer.setNotice([notice.title, timeline.describeForHeadset()].filter(Boolean).join(". "));
    statistics.updateStatus(status);
    stagePicker.updateStatus(status);
    wakeLock.setEnabled(status.state === "playing");
  });
  player.addEventListener("error", ({ error }) => {
    showNotice(describeError(error));
    showSubtitles();
    wakeLock.setEnabled(false);
    void vrButton.endSession(); // A headset does not show the notice.
  });
  if (hasLiveShow) player.addEventListener("frame", registerServiceWorker);
  function registerServiceWorker(): void {
    player.removeEventListener("frame", registerServiceWorker);
    // It is absent outside a secure context, and a browser's settings may refuse it.
    navigator.serviceWorker?.register("service_worker.js").catch(() => undefined);
  }
}
