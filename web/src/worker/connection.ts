/** One connection behind the C++ Transport interface. No event follows closeConnection. */
export interface Connection {
  sendMessage(message: Uint8Array): void;
  closeConnection(): void;
  getQueuedSize(): number;
}

export interface ConnectionEvents {
  handleConnected(): void;
  handleMessage(message: Uint8Array, arrivalTimeMs: number): void;
  handleClosed(): void;
  /** The relay has no CPU time for a handshake without a proof. */
  handleRefused(retryDelayMs: number): void;
}
