import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { build } from "esbuild";
import { defineConfig, type BuildOptions, type Plugin } from "vite";

const buildDirectory = resolve(process.env.VOXCAST_BUILD_DIRECTORY ?? "../build/release");
const target = "es2022";

/** Makes `import text from "./module.ts?script"` the text of that module with its imports. */
const embeddedScripts: Plugin = {
  name: "embedded-scripts",
  async load(id) {
    if (!id.endsWith("?script")) return;
    const { outputFiles } = await build({
      entryPoints: [id.slice(0, id.lastIndexOf("?"))],
      // The package's entry point also subclasses Worker, which an audio worklet lacks.
      alias: {
        "opus-decoder/synchronous": resolve("node_modules/opus-decoder/src/OpusDecoder.js"),
      },
      bundle: true,
      charset: "utf8",
      minify: true,
      target,
      write: false,
    });
    return `export default ${JSON.stringify(outputFiles[0]?.text)};`;
  },
};

/** Lets a page's content security policy allow its inline script, and no other. */
const inlineScriptHash: Plugin = {
  name: "inline-script-hash",
  transformIndexHtml(html) {
    const script = html.match(/<script>(.*?)<\/script>/s)?.[1] ?? "";
    const hash = createHash("sha256").update(script).digest("base64");
    return html.replace("INLINE_SCRIPT_HASH", `'sha256-${hash}'`);
  },
};

/** Writes the copies that a relay sends to a browser that accepts their content coding. */
const compressedCopies: Plugin = {
  name: "compressed-copies",
  writeBundle({ dir = "" }, bundle) {
    for (const name of Object.keys(bundle)) {
      const path = resolve(dir, name);
      const contents = readFileSync(path);
      writeFileSync(`${path}.br`, brotliCompressSync(contents));
      writeFileSync(`${path}.gzip`, gzipSync(contents, { level: 9 }));
    }
  },
};

const pageBuild: BuildOptions = {
  outDir: resolve(buildDirectory, "share/voxcast/web"),
  assetsInlineLimit: 0,
  chunkSizeWarningLimit: 700, // three.js alone takes 480 kB.
  rollupOptions: {
    input: ["index.html", "dashboard/index.html", "src/service_worker.ts"],
    output: {
      // A service worker's URL is constant, and its directory contains the page.
      entryFileNames: ({ name }) =>
        name === "service_worker" ? "[name].js" : "assets/[name]-[hash].js",
    },
  },
};

/** One file with all but three.js, so that it works under any bundler, and without one. */
const playerBuild: BuildOptions = {
  outDir: resolve(buildDirectory, "web/player"),
  lib: { entry: "src/player/index.ts", formats: ["es"], fileName: "voxcast-player" },
  rollupOptions: { external: ["three"], output: { inlineDynamicImports: true } },
};

export default defineConfig(({ mode }) => ({
  base: "./",
  plugins: [embeddedScripts, inlineScriptHash, mode !== "player" && compressedCopies],
  publicDir: mode === "player" ? "player" : "public",
  resolve: { alias: { "@wasm": resolve(buildDirectory, "web/wasm") } },
  build: { target, emptyOutDir: true, ...(mode === "player" ? playerBuild : pageBuild) },
}));
