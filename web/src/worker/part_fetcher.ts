/** The cases of handleReadResult in client_exports.cpp. */
export enum ReadOutcome {
  Success,
  NotFound,
  Unavailable,
}

export interface ReadResult {
  id: number;
  outcome: ReadOutcome;
  /** The part's bytes, or the UTF-8 text of the error. */
  bytes: Uint8Array;
  firstByteTimeMs: number;
}

/** A connection that has stalled is replaced while the buffer still lasts. */
const RESPONSE_TIMEOUT_MS = 5000;
const READ_TIMEOUT_MS = 20_000;

/** Reads the files of a static export from any web server. */
export class PartFetcher {
  private readonly reads = new Map<number, AbortController>();

  constructor(
    private readonly baseUrl: string,
    private readonly readClockMs: () => number,
    private readonly handleResult: (result: ReadResult) => void,
  ) {}

  /** A size of 0 reads the whole file. */
  async startRead(id: number, path: string, offset: number, size: number): Promise<void> {
    const url = new URL(path, this.baseUrl);
    url.search = new URL(this.baseUrl).search; // A CDN's signature covers the whole directory.
    const controller = new AbortController();
    this.reads.set(id, controller);
    let timer = setTimeout(() => controller.abort(), RESPONSE_TIMEOUT_MS);
    const result = { id, outcome: ReadOutcome.Unavailable, firstByteTimeMs: 0 };
    const describe = (problem: string): Uint8Array =>
      new TextEncoder().encode(`${url.origin}${url.pathname} ${problem}`);
    let bytes: Uint8Array;
    try {
      const headers: HeadersInit =
        size > 0 ? { Range: `bytes=${offset}-${offset + size - 1}` } : {};
      const response = await fetch(url, { headers, signal: controller.signal });
      result.firstByteTimeMs = this.readClockMs();
      clearTimeout(timer);
      timer = setTimeout(() => controller.abort(), READ_TIMEOUT_MS);
      if (response.ok) {
        bytes = new Uint8Array(await response.arrayBuffer());
        // A server may ignore the Range header.
        if (size > 0 && response.status !== 206) bytes = bytes.subarray(offset, offset + size);
        result.outcome = ReadOutcome.Success;
      } else {
        bytes = describe(`has HTTP status ${response.status}`);
        // A bucket that may not be listed answers 403 for a missing object.
        if ([403, 404, 410, 416].includes(response.status)) result.outcome = ReadOutcome.NotFound;
      }
    } catch {
      bytes = describe("is unreachable, or does not allow this origin (CORS)");
    }
    clearTimeout(timer);
    if (this.reads.delete(id)) this.handleResult({ ...result, bytes });
  }

  cancelRead(id: number): void {
    this.reads.get(id)?.abort();
    this.reads.delete(id);
  }
}
