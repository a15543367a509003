/** The text of a module bundled with its imports, from the plugin in vite.config.ts. */
declare module "*?script" {
  const text: string;
  export default text;
}
