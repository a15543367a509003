/** The join waits for the list, so a slow answer is dropped. */
const RELAY_LIST_TIMEOUT_MS = 1000;

function shuffleOrigins(origins: string[]): string[] {
  return origins
    .map((origin) => ({ origin, order: Math.random() }))
    .sort((left, right) => left.order - right.order)
    .map(({ origin }) => origin);
}

function parseRelayList(text: string, showOrigin: string): string[] {
  const { local, remote } = JSON.parse(text) as Record<"local" | "remote", string[]>;
  return [local, remote].flatMap(shuffleOrigins).filter((origin) => origin !== showOrigin);
}

/**
 * Returns the relays to try if the show's origin does not lead to one, nearest first. A cache gives
 * every viewer the same list, so each viewer shuffles it. If the request fails, as when the page
 * came from the browser's cache and its relay is down, returns the list of the previous visit.
 */
export async function fetchRelayOrigins(showOrigin: string): Promise<string[]> {
  const storageKey = `voxcast-relays:${showOrigin}`;
  let origins: string[] = [];
  let text: string | undefined;
  try {
    const signal = AbortSignal.timeout(RELAY_LIST_TIMEOUT_MS);
    text = await (await fetch(`${showOrigin}/relays.json`, { signal })).text();
    origins = parseRelayList(text, showOrigin);
  } catch {
    text = undefined;
  }
  try {
    if (!text) return parseRelayList(localStorage.getItem(storageKey) ?? "", showOrigin);
    localStorage.setItem(storageKey, text);
  } catch {
    // Storage is blocked, is full or has no list.
  }
  return origins;
}
