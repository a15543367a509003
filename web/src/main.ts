/** Entry point. It stays small, so that the worker joins the show while three.js loads. */
import coreUrl from "@wasm/voxcast_core.wasm?url";
import { CoreModule } from "./core_module";
import type { WorkerEvent } from "./messages";
import { ResumeTokenStore } from "./resume_token_store";
import { showNotice } from "./ui/notice";
import { ClientThreads } from "./worker/client_threads";

function showFailure(reason: unknown): void {
  showNotice({
    state: "failed",
    title: "The viewer cannot run",
    text: `It requires WebGL 2 and WebAssembly SIMD. ${String(reason)}`,
  });
}

async function startViewer(ticket: string, stage: string): Promise<void> {
  const pageImport = import("./viewer_page");
  const stopViewer = (reason: unknown): void => {
    threads.stopClient();
    showFailure(reason);
  };
  const threads = new ClientThreads(stopViewer);
  const { worker } = threads;
  const earlyEvents: WorkerEvent[] = [];
  worker.onmessage = ({ data }: MessageEvent<WorkerEvent>) => earlyEvents.push(data);
  try {
    const module = await WebAssembly.compileStreaming(fetch(coreUrl));
    const tokenStore = new ResumeTokenStore(ticket);
    const resumeToken = tokenStore.token;
    threads.startClient(module, { origin: location.origin, ticket, stage, resumeToken });
    const { ViewerPage } = await pageImport;
    const page = new ViewerPage(worker, module, await CoreModule.instantiate(module, {}));
    for (const event of earlyEvents.splice(0)) page.handleEvent(event);
    worker.onmessage = ({ data }: MessageEvent<WorkerEvent>) => {
      if (data.type === "status") tokenStore.saveToken(data.status.resumeToken);
      page.handleEvent(data);
    };
  } catch (error) {
    stopViewer(error);
  }
}

// The fragment is never sent to a server, so the ticket reaches no access log.
const parameters = new URLSearchParams(location.hash.slice(1));
const ticket = parameters.get("ticket")?.trim();
window.onhashchange = () => location.reload();
if (ticket) {
  void startViewer(ticket, parameters.get("stage") ?? "");
} else {
  showNotice({
    state: "denied",
    title: "A ticket is required",
    text: "Open the link that came with your ticket.",
  });
}
