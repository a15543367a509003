/** Entry point. It stays small, so that the player joins the show while three.js loads. */
import { joinShow, PlayerError, playRecording, type Player } from "./player";
import { describeError, showNotice } from "./ui/notice";

async function startViewer(joining: Promise<Player>, hasLiveShow: boolean): Promise<void> {
  const pageImport = import("./viewer_page").catch((reason: unknown) => {
    throw new PlayerError("download", reason);
  });
  try {
    const [player, { startViewerPage }] = await Promise.all([joining, pageImport]);
    startViewerPage(player, hasLiveShow);
  } catch (error) {
    showNotice(describeError(error));
    (await joining.catch(() => undefined))?.dispose();
  }
}

// The fragment is never sent to a server, so the ticket reaches no access log.
const parameters = new URLSearchParams(location.hash.slice(1));
const ticket = parameters.get("ticket")?.trim();
window.onhashchange = () => location.reload();
// `voxcast replay export --web` adds this element to its copy of the page.
const recording = document.querySelector<HTMLMetaElement>('meta[name="voxcast-recording"]');
if (recording) {
  void startViewer(playRecording({ url: recording.content, hasReflection: true }), false);
} else if (ticket) {
  const stage = parameters.get("stage") ?? undefined;
  void startViewer(joinShow({ url: location.origin, ticket, stage, hasReflection: true }), true);
} else {
  showNotice({
    state: "denied",
    title: "A ticket is required",
    text: "Open the link that came with your ticket.",
  });
}
