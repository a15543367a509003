/**
 * Serves the page's last copy while its relay is down, so that a reload reaches the relays of the
 * stored list. The page's other files are immutable, and come from the browser's HTTP cache.
 */

/** TypeScript's library for workers cannot be loaded together with that for the DOM. */
interface WorkerEvents {
  install: { waitUntil(task: Promise<unknown>): void; addRoutes?(rules: unknown[]): Promise<void> };
  fetch: { request: Request; respondWith(response: Promise<Response>): void };
}
const scope = self as unknown as {
  registration: ServiceWorkerRegistration;
  addEventListener<Type extends keyof WorkerEvents>(
    type: Type,
    listener: (event: WorkerEvents[Type]) => void,
  ): void;
};

const CACHE_NAME = "voxcast-page";
/** A machine that is off answers nothing, and a browser would wait for minutes. */
const NETWORK_TIMEOUT_MS = 3000;
const pageUrl = scope.registration.scope;

async function fetchAndStorePage(request: Request | string): Promise<Response> {
  const response = await fetch(request);
  if (response.ok) {
    const copy = response.clone();
    // Storage may be blocked or full.
    await caches
      .open(CACHE_NAME)
      .then((cache) => cache.put(pageUrl, copy))
      .catch(() => undefined);
  }
  return response;
}

async function loadPage(request: Request): Promise<Response> {
  const pendingResponse = fetchAndStorePage(request);
  const response = await Promise.race([
    pendingResponse.catch(() => undefined),
    new Promise<undefined>((resolve) => setTimeout(resolve, NETWORK_TIMEOUT_MS)),
  ]);
  if (response && response.status < 500) return response;
  return (await caches.match(pageUrl).catch(() => undefined)) ?? pendingResponse;
}

scope.addEventListener("install", (event) => {
  event.waitUntil(fetchAndStorePage(pageUrl));
  // Other requests, such as those of a failover, must not wait for this worker to start.
  void event
    .addRoutes?.([
      { condition: { requestMode: "navigate" }, source: "fetch-event" },
      {
        condition: { urlPattern: { protocol: "*", hostname: "*", port: "*", pathname: "*" } },
        source: "network",
      },
    ])
    .catch(() => undefined);
});

scope.addEventListener("fetch", (event) => {
  const { mode, url } = event.request;
  if (mode === "navigate" && url.split(/[?#]/)[0] === pageUrl)
    event.respondWith(loadPage(event.request));
});
