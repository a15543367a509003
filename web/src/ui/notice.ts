import type { ClientStatus, ViewerState } from "../messages";
import { getElement } from "./elements";

export interface Notice {
  state: ViewerState | "failed";
  title: string;
  text: string;
}

function formatSentence(text: string): string {
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}

export function describeStatus(status: ClientStatus): Notice {
  const { state, stageState, relay, lastError, refusalCause, isLate } = status;
  if (isLate) return { state, title: "The picture arrives too late", text: formatSentence(lastError) };
  switch (state) {
    case "playing":
      return { state, title: "", text: "" };
    case "connecting":
      return { state, title: "Connecting", text: relay ? "Waiting for the stage." : "" };
    case "full":
      return {
        state,
        title: "Waiting for admission",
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

export function showNotice({ state, title, text }: Notice): void {
  if (document.body.dataset.state !== state) document.body.dataset.state = state;
  for (const [id, content] of Object.entries({ "notice-title": title, "notice-text": text })) {
    const element = getElement(id, HTMLElement);
    // A screen reader announces every assignment.
    if (element.textContent !== content) element.textContent = content;
  }
}
