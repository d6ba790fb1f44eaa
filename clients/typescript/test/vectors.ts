import { readFileSync } from "node:fs";

/** `path` is relative to the repository. */
export function readVectors(path: string) {
  return JSON.parse(readFileSync(`../../${path}`, "utf8"));
}

/** The test vectors of the Go package `verify`. docs/verification.md describes their fields. */
export const published = readVectors("verify/testdata/vectors.json");
/** The vectors' genesis is unsigned. Without operators it needs no signature, and still names the validators. */
export const genesisJson = { ...published.genesis, operators: [], operator_signatures: [] };
export const genesisText = JSON.stringify(genesisJson);

export function findVector(kind: string, name: string) {
  return published.vectors.find(
    (vector: { kind: string; name: string }) => vector.kind === kind && vector.name === name,
  );
}
