/** The join waits for the list, so a slow answer is dropped. */
const RELAY_LIST_TIMEOUT_MS = 1000;

function shuffleOrigins(origins: string[]): string[] {
  return origins
    .map((origin) => ({ origin, order: Math.random() }))
    .sort((left, right) => left.order - right.order)
    .map(({ origin }) => origin);
}

/**
 * Returns the relays to try if the show's origin does not lead to one, nearest first. A cache gives
 * every viewer the same list, so each viewer shuffles it. Returns none if the request fails.
 */
export async function fetchRelayOrigins(showOrigin: string): Promise<string[]> {
  try {
    const signal = AbortSignal.timeout(RELAY_LIST_TIMEOUT_MS);
    const response = await fetch(`${showOrigin}/relays.json`, { signal });
    const { local, remote } = (await response.json()) as Record<"local" | "remote", string[]>;
    return [local, remote].flatMap(shuffleOrigins).filter((origin) => origin !== showOrigin);
  } catch {
    return [];
  }
}
