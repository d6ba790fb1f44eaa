// Writes the explorer's script into the Go package that embeds it. With --check, it only compares.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { build } from "esbuild";
import { buildMessageFields } from "../src/reflection.js";

const OUTPUT_PATH = "../../internal/frontend/explorer/static/explorer.js";

const { outputFiles, metafile } = await build({
  entryPoints: ["explorer/main.ts"],
  bundle: true,
  format: "esm",
  charset: "utf8",
  define: { MESSAGE_FIELDS: JSON.stringify(buildMessageFields()) },
  banner: { js: '// Code generated from clients/typescript by "make generate". DO NOT EDIT.' },
  metafile: true,
  write: false,
});
const libraryFiles = Object.keys(metafile.inputs).filter((path) => path.includes("node_modules"));
assert.deepEqual(libraryFiles, [], "the bundle is committed, so it must not contain third-party code");

const bundle = outputFiles.map(({ text }) => text).join("");
if (process.argv.includes("--check")) {
  assert(readFileSync(OUTPUT_PATH, "utf8") === bundle, `${OUTPUT_PATH} is out of date; run "make generate"`);
} else {
  writeFileSync(OUTPUT_PATH, bundle);
}
