/** Entry point. It stays small, so that the player joins the show while three.js loads. */
import { joinShow, PlayerError } from "./player";
import { describeError, showNotice } from "./ui/notice";

async function startViewer(ticket: string, stage?: string): Promise<void> {
  const joining = joinShow({ url: location.origin, ticket, stage, hasReflection: true });
  const pageImport = import("./viewer_page").catch((reason: unknown) => {
    throw new PlayerError("download", reason);
  });
  try {
    const [player, { startViewerPage }] = await Promise.all([joining, pageImport]);
    startViewerPage(player);
  } catch (error) {
    showNotice(describeError(error));
    (await joining.catch(() => undefined))?.dispose();
  }
}

// The fragment is never sent to a server, so the ticket reaches no access log.
const parameters = new URLSearchParams(location.hash.slice(1));
const ticket = parameters.get("ticket")?.trim();
window.onhashchange = () => location.reload();
if (ticket) {
  void startViewer(ticket, parameters.get("stage") ?? undefined);
} else {
  showNotice({
    state: "denied",
    title: "A ticket is required",
    text: "Open the link that came with your ticket.",
  });
}
