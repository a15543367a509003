/** A file of the player did not load; the browser lacks a feature; the player has a defect. */
export type PlayerErrorCause = "download" | "unsupported" | "internal";

/** A failure after which the player has stopped. */
export class PlayerError extends Error {
  override readonly name = "PlayerError";

  constructor(
    override readonly cause: PlayerErrorCause,
    reason: unknown,
  ) {
    super(reason instanceof Error ? reason.message : String(reason));
  }
}
