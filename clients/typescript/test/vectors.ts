import { readFileSync } from "node:fs";

/** The test vectors of the Go package `verify`. docs/verification.md describes their fields. */
export const published = JSON.parse(readFileSync("../../verify/testdata/vectors.json", "utf8"));
export const genesisText = JSON.stringify(published.genesis);

export function findVector(kind: string, name: string) {
  return published.vectors.find(
    (vector: { kind: string; name: string }) => vector.kind === kind && vector.name === name,
  );
}
