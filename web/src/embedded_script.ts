/**
 * Returns a URL for the text of a "?script" import. Unlike a file, it loads when the server is down,
 * and as a worker of a page from another origin.
 */
export function createScriptUrl(text: string): string {
  return URL.createObjectURL(new Blob([text], { type: "text/javascript" }));
}
