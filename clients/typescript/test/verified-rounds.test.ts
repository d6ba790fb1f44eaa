import assert from "node:assert/strict";
import { test } from "node:test";
import { VerifiedRounds } from "../src/verified-rounds.js";
import type { VerifiedRound } from "../src/verify/round.js";

function buildRound(round: number, height: number, time: number, content = 0): VerifiedRound {
  const header = { height: BigInt(height), timeUnixNs: BigInt(time), dataHash: Uint8Array.of(content) };
  return { input: { runtime: "kv", round: BigInt(round) }, block: { header } } as VerifiedRound;
}

test("a round of a second chain is refused", () => {
  const rounds = new VerifiedRounds();
  for (const round of [buildRound(4, 10, 100), buildRound(5, 10, 100), buildRound(3, 8, 80)]) rounds.recordRound(round);
  for (const round of [
    buildRound(5, 10, 100, 1),
    buildRound(5, 12, 120),
    buildRound(4, 12, 120),
    buildRound(4, 9, 120),
    buildRound(6, 9, 120),
  ])
    assert.throws(() => rounds.recordRound(round), /different chains/);
  rounds.recordRound(buildRound(6, 11, 110));
});
