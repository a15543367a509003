import { setTimeout } from "node:timers/promises";
import { expect, test } from "@playwright/test";
import { PeerConnections } from "../src/worker/peer_connections";

test("a request that is queued at stopServing() opens no connection", async () => {
  const urls: string[] = [];
  const { fetch, addEventListener, removeEventListener } = globalThis;
  Object.assign(globalThis, {
    fetch: (url: string) => new Promise(() => urls.push(url)),
    addEventListener: () => undefined,
    removeEventListener: () => undefined,
  });
  const peers = new PeerConnections({} as Worker);
  try {
    peers.requestPort.postMessage({ type: "openPeer", id: 1, relayOrigin: "first" });
    await expect.poll(() => urls.length).toBe(1);
    peers.requestPort.postMessage({ type: "openPeer", id: 2, relayOrigin: "second" });
    peers.stopServing();
    await setTimeout(100);
    expect(urls).toEqual(["first/webrtc"]);
  } finally {
    peers.requestPort.close();
    Object.assign(globalThis, { fetch, addEventListener, removeEventListener });
  }
});
