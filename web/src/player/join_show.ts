import coreUrl from "@wasm/voxcast_core.wasm?url";
import { addMissedSleep } from "../clock";
import { CoreModule } from "../core_module";
import type { JoinOptions, WorkerEvent } from "../messages";
import { ResumeTokenStore } from "../resume_token_store";
import { ClientThreads } from "../worker/client_threads";
import type { Player } from "./player";
import { PlayerError } from "./player_error";
import { fetchRelayOrigins } from "./relay_list";

export interface ShowOptions extends DisplayOptions {
  /** The show's HTTP or HTTPS address, such as "https://live.example.com". */
  url: string;
  ticket: string;
  /** Default: the first stage that the ticket allows; ended ones come last. */
  stage?: string;
}

export interface RecordingOptions extends DisplayOptions {
  /** Of the directory that `voxcast replay export --web` wrote. It may be relative to the page. */
  url: string;
}

export interface DisplayOptions {
  /** Also draws the performers mirrored in the floor. Default: false. */
  hasReflection?: boolean;
  /** At most 6 are used. Default: half of the cores, from 1 to 3. */
  decodeThreadCount?: number;
}

function throwDownloadError(reason: unknown): never {
  throw new PlayerError("download", reason);
}

async function compileCore(): Promise<WebAssembly.Module> {
  const response = await fetch(coreUrl).catch(throwDownloadError);
  if (!response.ok) throwDownloadError(`${response.url} has HTTP status ${response.status}`);
  const bytes = await response.arrayBuffer().catch(throwDownloadError);
  try {
    return await WebAssembly.compile(bytes);
  } catch (reason) {
    throw new PlayerError("unsupported", reason);
  }
}

/**
 * Starts to join a show, and returns without waiting for admission: the player's "statechange"
 * events report that. Rejects with a PlayerError, or with a TypeError for an invalid option.
 */
export async function joinShow(options: ShowOptions): Promise<Player> {
  const { origin, protocol } = new URL(options.url);
  if (!/^https?:$/.test(protocol)) throw new TypeError(`url ${options.url} is not HTTP or HTTPS`);
  const ticket = options.ticket.trim();
  const tokenStore = new ResumeTokenStore(ticket);
  const getJoinOptions = async (): Promise<JoinOptions> => ({
    origin,
    relayOrigins: await fetchRelayOrigins(origin),
    ticket,
    stage: options.stage ?? "",
    resumeToken: tokenStore.token,
  });
  return startPlayer(options, getJoinOptions, tokenStore);
}

/** Like joinShow(), for a static export. It needs no ticket and no cluster. */
export async function playRecording(options: RecordingOptions): Promise<Player> {
  const url = new URL(options.url, document.baseURI);
  if (!/^https?:$/.test(url.protocol)) throw new TypeError(`url ${url} is not HTTP or HTTPS`);
  if (!url.pathname.endsWith("/")) url.pathname += "/";
  const joinOptions = { origin: url.origin, relayOrigins: [], ticket: "", stage: "" };
  return startPlayer(options, () => Promise.resolve({ ...joinOptions, recordingUrl: url.href }));
}

async function startPlayer(
  options: DisplayOptions,
  getJoinOptions: () => Promise<JoinOptions>,
  tokenStore?: ResumeTokenStore,
): Promise<Player> {
  // The worker joins while three.js and the audio decoder are still loading.
  const playerImport = import("./player").catch(throwDownloadError);
  const earlyEvents: (WorkerEvent | PlayerError)[] = [];
  let handleEvent = (event: WorkerEvent | PlayerError): void => void earlyEvents.push(event);
  const threads = new ClientThreads(
    (message) => handleEvent(new PlayerError("internal", message)),
    options.decodeThreadCount,
  );
  threads.worker.onmessage = ({ data }: MessageEvent<WorkerEvent>) => {
    if (data.type === "status") {
      addMissedSleep(data.wallClockOffsetMs);
      tokenStore?.saveToken(data.status.resumeToken);
    }
    handleEvent(data);
  };
  const startClient = async (): Promise<WebAssembly.Module> => {
    const [module, joinOptions] = await Promise.all([compileCore(), getJoinOptions()]);
    threads.startClient(module, joinOptions);
    return module;
  };

  try {
    const [module, { Player }] = await Promise.all([startClient(), playerImport]);
    const core = await CoreModule.instantiate(module, {});
    const player = new Player(threads, module, core, options.hasReflection ?? false);
    // A later task, so that the caller can add its listeners first.
    setTimeout(() => {
      handleEvent = (event) => player.handleClientEvent(event);
      earlyEvents.splice(0).forEach(handleEvent);
    });
    return player;
  } catch (error) {
    threads.stopClient();
    throw error;
  }
}
