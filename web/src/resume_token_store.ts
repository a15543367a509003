/** Keeps a ticket's resume token through a reload of this tab, if the browser allows storage. */
export class ResumeTokenStore {
  token = "";
  private readonly key: string;

  constructor(ticket: string) {
    this.key = `voxcast-resume-token:${ticket}`;
    try {
      this.token = sessionStorage.getItem(this.key) ?? "";
    } catch {
      // Storage is blocked, so the viewer joins with the ticket.
    }
  }

  saveToken(token: string): void {
    if (token === this.token) return;
    this.token = token;
    try {
      sessionStorage.setItem(this.key, token);
    } catch {
      // Storage is blocked or full, so a reload joins with the ticket.
    }
  }
}
