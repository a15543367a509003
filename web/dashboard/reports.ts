import { createElement, createTable, getElement, type Content } from "./elements";
import { renderLine } from "./plots";
import { describeFailure, fetchReport } from "./server_api";

/** docs/reports.md describes the members of these documents. */
interface Usage {
  sent_bytes: number;
  watched_seconds: number;
  good_second_fraction: number | null;
  freeze_count: number;
  frozen_seconds: number;
  mean_layer_count: number | null;
  mean_full_layer_count: number | null;
  mean_age_ms: number | null;
  mean_mbps: number | null;
}

interface Period {
  start_time: string;
  end_time: string;
}

interface Show extends Period {
  stage: string;
  show_id: number;
}

interface Completeness {
  is_complete: boolean;
  unreachable_nodes: string[];
}

interface ShowReport extends Show, Usage, Completeness {
  ticket_count: number;
  viewing_count: number;
  peak_viewer_count: number;
  refused_viewer_count: number;
  audience: { time: string; viewer_count: number }[];
  regions: (Usage & { region: string; viewing_count: number })[];
}

interface TicketReport extends Completeness {
  ticket_id: string;
  viewings: (Show & Usage & { end_cause: string; sessions: { relay: string }[] })[];
}

const MAX_ROW_COUNT = 200;
const USAGE_HEADINGS = ["Watched", "Good seconds", "Freezes", "Layers", "Age", "Mbit/s", "GB"];

function formatNumber(value: number | null, digitCount: number, unit = "", factor = 1): string {
  if (value === null) return "–";
  return (value * factor).toLocaleString(undefined, { maximumFractionDigits: digitCount }) + unit;
}

function formatTime(time: string): string {
  return new Date(time).toLocaleString();
}

function renderUsage(usage: Usage): string[] {
  return [
    formatNumber(usage.watched_seconds, 0, " s"),
    formatNumber(usage.good_second_fraction, 1, "%", 100),
    `${formatNumber(usage.freeze_count, 0)} (${formatNumber(usage.frozen_seconds, 1, " s")})`,
    `${formatNumber(usage.mean_layer_count, 1)} of ${formatNumber(usage.mean_full_layer_count, 1)}`,
    formatNumber(usage.mean_age_ms, 0, " ms"),
    formatNumber(usage.mean_mbps, 1),
    formatNumber(usage.sent_bytes, 3, "", 1e-9),
  ];
}

function renderShow(show: ShowReport): Content[] {
  const rows = [...show.regions, { ...show, region: "All" }].map((row) => [
    row.region,
    formatNumber(row.viewing_count, 0),
    ...renderUsage(row),
  ]);
  const points = show.audience.map(({ viewer_count: count }, index): [number, number] => [
    index,
    count,
  ]);
  const title = `${formatNumber(show.ticket_count, 0)} tickets · viewers from ${formatTime(show.start_time)} to ${formatTime(show.end_time)} · peak ${formatNumber(show.peak_viewer_count, 0)} · ${formatNumber(show.refused_viewer_count, 0)} never admitted`;
  return [
    createElement("h3", [title]),
    createElement("div", [renderLine(points, 0, Math.max(points.length - 1, 1))], "plots"),
    createTable(["Region", "Viewings", ...USAGE_HEADINGS], rows),
  ];
}

function renderTicket({ ticket_id: id, viewings }: TicketReport): Content[] {
  const rows = viewings
    .slice(-MAX_ROW_COUNT)
    .map((viewing) => [
      viewing.stage,
      formatTime(viewing.start_time),
      formatTime(viewing.end_time),
      [...new Set(viewing.sessions.map(({ relay }) => relay))].join(", "),
      ...renderUsage(viewing),
      viewing.end_cause.replaceAll("_", " "),
    ]);
  if (rows.length === 0) return [createElement("p", [`No viewing of “${id}” is recorded.`])];
  const part = rows.length < viewings.length ? `, the last ${rows.length}` : "";
  return [
    createElement("h3", [`Ticket “${id}” · ${viewings.length} viewings${part}`]),
    createTable(["Stage", "From", "To", "Relays", ...USAGE_HEADINGS, "End"], rows),
  ];
}

function renderFailure(error: unknown): HTMLElement {
  return createElement("p", [describeFailure(error)], "critical");
}

function createDownloadButton(kind: string, parameters: Record<string, string>): HTMLElement {
  const button = createElement("button", ["Download CSV"]);
  const downloadFile = async (): Promise<void> => {
    const response = await fetchReport(kind, { ...parameters, format: "csv" });
    const link = document.createElement("a");
    link.href = URL.createObjectURL(await response.blob());
    link.download = `voxcast-${kind}-${Object.values(parameters).join("-")}.csv`;
    link.click();
    setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
  };
  button.addEventListener("click", () => {
    downloadFile().catch((error: unknown) => button.after(renderFailure(error)));
  });
  return button;
}

/** The page's forms for a ticket's history and a show's report. */
export function startReports(): void {
  const details = getElement("#reports") as HTMLDetailsElement;
  const ticketInput = getElement("#ticket-id") as HTMLInputElement;
  const showSelect = getElement("#show") as HTMLSelectElement;
  const result = getElement("#report");
  let shows: Show[] = [];
  let requestCount = 0;

  async function showReport<Report extends Completeness>(
    kind: string,
    parameters: Record<string, string>,
    render: (report: Report) => Content[],
  ): Promise<void> {
    const requestNumber = ++requestCount;
    result.replaceChildren("Loading…");
    let content: Content[];
    try {
      const report = (await (await fetchReport(kind, parameters)).json()) as Report;
      const warning = `Records may be missing: ${report.unreachable_nodes.join(", ")} did not answer.`;
      content = [
        report.is_complete ? "" : createElement("p", [warning], "warning"),
        ...render(report),
        createDownloadButton(kind, parameters),
      ];
    } catch (error) {
      content = [renderFailure(error)];
    }
    if (requestNumber === requestCount) result.replaceChildren(...content);
  }

  async function loadShows(): Promise<void> {
    const list = (await (await fetchReport("shows", {})).json()) as { shows: Show[] };
    shows = list.shows.reverse();
    showSelect.replaceChildren(
      ...shows.map((show) => new Option(`${formatTime(show.start_time)} · ${show.stage}`)),
    );
  }

  details.addEventListener("toggle", () => {
    if (details.open)
      loadShows().catch((error: unknown) => result.replaceChildren(renderFailure(error)));
  });
  ticketInput.form?.addEventListener("submit", (event) => {
    event.preventDefault();
    void showReport("ticket", { id: ticketInput.value }, renderTicket);
  });
  showSelect.form?.addEventListener("submit", (event) => {
    event.preventDefault();
    const show = shows[showSelect.selectedIndex];
    void showReport("show", show ? { stage: show.stage, show: `${show.show_id}` } : {}, renderShow);
  });
}
