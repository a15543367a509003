import type { ClusterStatus } from "./cluster_status";

/** The server answers from memory, so a longer wait means that it or the network has stalled. */
const READ_TIMEOUT_MS = 2500;
/** The server waits for etcd, and then for every node. */
const CHANGE_TIMEOUT_MS = 60_000;
const REPORT_TIMEOUT_MS = 120_000;
/** A request to go live that is stalled for longer must not put the stage on air. */
const CHANGE_VALIDITY_SECONDS = 10;

/** The server's clock minus `performance.now()`, in seconds, as of the last status. */
let serverClockOffset = 0;

/** The server's own explanation of a refusal. */
class ServerError extends Error {}

/** Calls an operation of docs/openapi.json. */
async function callServer(
  path: string,
  parameters: Record<string, string>,
  timeoutMs: number,
  init: RequestInit = {},
): Promise<Response> {
  const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? "";
  const query = new URLSearchParams(parameters).toString();
  const response = await fetch(`/api/v1/${path}${query && "?"}${query}`, {
    ...init,
    headers: { Authorization: `Bearer ${encodeURIComponent(token)}` },
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.ok) return response;
  // A proxy in front of the server may answer with other text.
  const isJson = response.headers.get("content-type") === "application/json";
  throw new ServerError(
    isJson ? ((await response.json()) as { error: string }).error : await response.text(),
  );
}

export async function fetchStatus(): Promise<ClusterStatus> {
  const response = await callServer("status", {}, READ_TIMEOUT_MS);
  const status = (await response.json()) as ClusterStatus;
  serverClockOffset = status.server_time_seconds - performance.now() / 1000;
  return status;
}

export async function fetchPreview(stageName: string): Promise<Blob> {
  return (await callServer("stages/preview", { stage: stageName }, READ_TIMEOUT_MS)).blob();
}

/**
 * The server refuses the request if the stage has changed since `expectedChangeTime`; with
 * `allowsSameShow`, only if it has changed after an end since then.
 */
export async function setStageState(
  name: string,
  state: string,
  expectedChangeTime: number,
  allowsSameShow: boolean,
): Promise<void> {
  const body = JSON.stringify({
    state,
    expected_change_time: expectedChangeTime,
    allows_same_show: allowsSameShow,
    deadline_seconds: serverClockOffset + performance.now() / 1000 + CHANGE_VALIDITY_SECONDS,
  });
  await callServer("stages/state", { stage: name }, CHANGE_TIMEOUT_MS, { method: "PUT", body });
}

export function fetchReport(kind: string, parameters: Record<string, string>): Promise<Response> {
  return callServer(`reports/${kind}`, parameters, REPORT_TIMEOUT_MS);
}

/** Returns a sentence for an error that a function of this module threw. */
export function describeFailure(error: unknown): string {
  return error instanceof ServerError
    ? `The server reports: ${error.message.trim()}.`
    : "The dashboard server does not answer. Check that “voxcast dashboard” runs.";
}
