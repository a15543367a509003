import { PlayerError, type PlayerStatus, type ViewerState } from "../player";
import { getElement } from "./elements";

export interface Notice {
  state: ViewerState | "failed";
  title: string;
  text: string;
}

export const LOST_CONTEXT_NOTICE: Notice = {
  state: "interrupted",
  title: "The browser has reset its graphics",
  text: "Reload this page if the picture does not return.",
};

export function formatSentence(text: string): string {
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}

export function describeStatus(status: PlayerStatus): Notice {
  const { state, stageState, relay, lastError, refusalCause, isLate } = status;
  if (isLate)
    return { state, title: "The picture arrives too late", text: formatSentence(lastError) };
  switch (state) {
    case "playing":
    case "paused":
      return { state, title: "", text: "" };
    case "buffering":
      return { state, title: "Loading", text: lastError && formatSentence(lastError) };
    case "no_recording":
      return { state, title: "No recording", text: formatSentence(lastError) };
    case "connecting":
      return { state, title: "Connecting", text: relay ? "Waiting for the stage." : "" };
    case "full":
    case "too_far":
      return {
        state,
        title: state === "full" ? "Waiting for admission" : "Too far from the stage",
        text: `${formatSentence(lastError)} This page retries automatically.`,
      };
    case "interrupted":
      return { state, title: "Interrupted", text: "Reconnecting to the show." };
    case "off_air":
      return {
        state,
        title: stageState === "hold" ? "The show is on hold" : "The show has not started",
        text: "It plays here as soon as it is live.",
      };
    case "ended":
      return { state, title: "The show has ended", text: "Thank you for watching." };
    case "denied":
      if (refusalCause === "ticket_in_use") {
        return {
          state,
          title: "The ticket is in use on another device",
          text: "Reload this page to watch here instead.",
        };
      }
      return { state, title: "Not admitted", text: formatSentence(lastError) };
  }
}

export function describeError(error: unknown): Notice {
  const state = "failed";
  switch (error instanceof PlayerError ? error.cause : "internal") {
    case "download":
      return {
        state,
        title: "The viewer did not load",
        text: "Check your connection, and reload this page.",
      };
    case "unsupported":
      return {
        state,
        title: "This browser cannot play the show",
        text: "It needs WebGL 2 and WebAssembly SIMD. Turn on graphics acceleration, or use a current Chrome or Firefox.",
      };
    case "internal":
      console.error(error);
      return { state, title: "The viewer has stopped", text: "Reload this page to continue." };
  }
}

/** A screen reader announces every assignment, so an unchanged text is not assigned. */
export function setText(id: string, text: string): void {
  const element = getElement(id, HTMLElement);
  if (element.textContent !== text) element.textContent = text;
}

export function showNotice({ state, title, text }: Notice): void {
  if (document.body.dataset.state !== state) document.body.dataset.state = state;
  setText("notice-title", title);
  setText("notice-text", text);
}

/** Crew also get a picture while the stage is off air. */
export function showStageState({ stageState, isLive }: PlayerStatus): void {
  const labels = { live: "Live", hold: "On hold", rehearsal: "Rehearsal", ended: "Ended" };
  setText("stage-state", isLive ? labels[stageState] : "Not live");
  getElement("stage-state", HTMLElement).classList.toggle("live", isLive && stageState === "live");
}
