import type * as pb from "../schema.js";
import { concatBytes, decodeText } from "./bytes.js";
import { type Chain, requireValid } from "./chain.js";
import type { Json } from "./json.js";
import type { LightClient, VerifiedBlock } from "./light-client.js";
import { selectKey, verifyRange } from "./range.js";
import type { VerifiedRound } from "./round.js";

const EXECUTED_ID_RETENTION_MS = 300_000;
const EXECUTED_ID_BUCKET_MS = 65_536;

export interface Freshness {
  nowUnixMs: number;
  maxStalenessMs: number;
}

export interface Entry {
  key: string;
  value: Json;
}

/** Requires a recent block at which `round` was the runtime's newest. */
export async function verifyFreshness(
  lightClient: LightClient,
  round: VerifiedRound,
  proof: pb.TipProof | undefined,
  { nowUnixMs, maxStalenessMs }: Freshness,
): Promise<void> {
  const isRecent = (block: VerifiedBlock) => Math.abs(nowUnixMs - block.timeUnixMs) <= maxStalenessMs;
  if (isRecent(round.block)) return;
  const block = proof ? await lightClient.verifyBlock(proof.block) : round.block;
  requireValid(
    isRecent(block),
    `block_age_ms=${nowUnixMs - block.timeUnixMs} is outside max_staleness_ms=${maxStalenessMs}: the node is behind, or there is clock skew`,
  );
  const { chain } = lightClient;
  const [row] = (await verifyRange(chain, block.header.appHash, selectKey(`tip/${round.input.runtime}`), proof?.proof))
    .rows;
  const tip = row && chain.primitives.decodeMessage("RuntimeTip", row.value).header;
  const tipRound = tip?.input?.round ?? 0n;
  requireValid(tipRound <= round.input.round, `round=${round.input.round} is below tip_round=${tipRound}`);
  // Retired keys could have signed the round's own block, so the recent block must confirm the whole header.
  requireValid(
    block.header.height <= round.block.header.height ||
      (hasSameFields(round.input, tip?.input) && hasSameFields(round.output, tip?.output)),
    `the header of round=${round.input.round} differs from that of tip_round=${tipRound}`,
  );
}

/** Compares messages whose fields are all scalars or bytes. */
function hasSameFields<Message extends object>(left: Message, right: Message | undefined): boolean {
  return (
    right !== undefined &&
    Object.entries(left).every(([name, value]) => String(value) === String(right[name as keyof Message]))
  );
}

/** Verifies the answer to a ReadRequest. `nextKey` starts the next page, if the answer is incomplete. */
export async function verifyRead(
  lightClient: LightClient,
  round: VerifiedRound,
  request: pb.ReadRequest & { minRound: bigint },
  result: pb.ReadResult,
  freshness: Freshness,
): Promise<{ entries: Entry[]; nextKey?: Uint8Array }> {
  const number = round.input.round;
  if (request.round > 0n) {
    requireValid(number === request.round, `the page has round=${number}, expected ${request.round}`);
  } else {
    requireValid(number >= request.minRound, `round=${number} is below min_round=${request.minRound}`);
    await verifyFreshness(lightClient, round, result.freshness, freshness);
  }
  const range = {
    start: concatBytes("a", request.start),
    end: request.end.length > 0 ? concatBytes("a", request.end) : concatBytes("b"),
  };
  const { rows, remainder } = await verifyRange(lightClient.chain, round.output.stateRoot, range, result.proof);
  return {
    entries: rows.map(({ key, value }) => ({ key: decodeText(key.subarray(1)), value: JSON.parse(decodeText(value)) })),
    nextKey: remainder?.start.subarray(1),
  };
}

/** Requires proof that the transaction has not executed and never will. */
export async function verifyNonExecution(
  chain: Chain,
  round: VerifiedRound,
  transactionId: Uint8Array,
  expiryUnixMs: bigint,
  proof: pb.RangeProof,
): Promise<void> {
  const time = Number(round.input.timeUnixMs);
  const retainedFrom =
    Math.floor(Math.max(0, time - EXECUTED_ID_RETENTION_MS) / EXECUTED_ID_BUCKET_MS) * EXECUTED_ID_BUCKET_MS;
  requireValid(
    retainedFrom <= expiryUnixMs && expiryUnixMs < time,
    `expiry_unix_ms=${expiryUnixMs} is outside [${retainedFrom}, ${time})`,
  );
  const expiry = new Uint8Array(8);
  new DataView(expiry.buffer).setBigUint64(0, expiryUnixMs);
  const key = concatBytes("x", expiry.subarray(2), transactionId);
  const { rows } = await verifyRange(chain, round.output.stateRoot, selectKey(key), proof);
  requireValid(rows.length === 0, `the transaction has executed by round=${round.input.round}`);
}
