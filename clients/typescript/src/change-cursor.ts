import { hexToBytes } from "@noble/hashes/utils.js";
import { InvalidCursorError } from "./errors.js";
import { encodeHex } from "./verify/bytes.js";
import type { Chain } from "./verify/chain.js";

const ID_BYTES = 8;
const CURSOR = /^(0|[1-9]\d{0,14})\.([0-9a-f]{16})\.([0-9a-f]{16})([0-9a-f]{16})?(?:\.((?:[0-9a-f]{2}){1,512}))?$/;

/** Is the header ID of a cursor that stems from no answer. */
export const UNKNOWN_HEADER = "0".repeat(2 * ID_BYTES);

/** Says which state a consumer holds: the rows after `round`, or during a snapshot the first of them. */
export interface ChangeCursor {
  round: number;
  headerId: string;
  streamId: string;
  /** Identifies the account's key ranges. It is empty if the stream has all rows. */
  scopeId: string;
  /** The least key that the snapshot has not covered. It is empty before the first page, and absent after the last. */
  snapshotStart?: Uint8Array;
}

export function encodeId(hash: Uint8Array): string {
  return encodeHex(hash.subarray(0, ID_BYTES));
}

/** Returns the cursor of a consumer that has the rows after `round`. */
export async function createChangeCursor(chain: Chain, runtime: string, round: number): Promise<ChangeCursor> {
  const streamId = encodeId(await chain.computeHash("change-stream", runtime));
  return { round, headerId: UNKNOWN_HEADER, streamId, scopeId: "" };
}

export function formatChangeCursor({ round, headerId, streamId, scopeId, snapshotStart }: ChangeCursor): string {
  return `${round}.${headerId}.${streamId}${scopeId}${snapshotStart ? `.${encodeHex(snapshotStart)}` : ""}`;
}

export function parseChangeCursor(text: string, expectedStreamId: string): ChangeCursor {
  const [, round, headerId, streamId, scopeId = "", key] = CURSOR.exec(String(text).trim().toLowerCase()) ?? [];
  if (!headerId)
    throw new InvalidCursorError(text, "does not have the form ROUND.HEADER.STREAM or ROUND.HEADER.STREAM.KEY");
  if (streamId !== expectedStreamId) throw new InvalidCursorError(text, "belongs to another network or runtime");
  return { round: Number(round), headerId, streamId, scopeId, ...(key && { snapshotStart: hexToBytes(key) }) };
}
