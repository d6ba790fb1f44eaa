import { InvalidCursorError } from "./errors.js";
import { encodeHex } from "./verify/bytes.js";
import type { Chain } from "./verify/chain.js";

const STREAM_ID_BYTES = 8;
const MAX_UINT32 = 2 ** 32 - 1;
const CURSOR = /^(0|[1-9]\d{0,14})\.(0|[1-9]\d*)\.(0|[1-9]\d*)(?:\.(?!0{16})([0-9a-f]{16}))?$/;
/** Any other cursor without a stream may stem from another network or runtime. */
const START_POSITIONS = ["0.0.0", "1.0.0"];

/** The position of the next event. */
export interface Cursor {
  round: number;
  /** The transaction's position in the round. */
  index: number;
  eventIndex: number;
  /** Is one of the runtime's StreamIds. */
  streamId: string;
}

/** The first answer to an initial cursor selects one of the other two IDs, which all later cursors keep. */
export interface StreamIds {
  initial: string;
  /** Accepts only proofs, so it fails instead of omitting events once scopes apply to its account. */
  complete: string;
  /** Accepts both forms, so a host that sends it a proof cannot make it depend on proofs. */
  filtered: string;
}

export async function computeStreamIds(chain: Chain, runtime: string): Promise<StreamIds> {
  const hash = await chain.computeHash("event-stream", runtime);
  const encodeId = (index: number) => encodeHex(hash.subarray(index * STREAM_ID_BYTES, (index + 1) * STREAM_ID_BYTES));
  return { complete: encodeId(0), initial: encodeId(1), filtered: encodeId(2) };
}

/** Returns `cursor` with the ID that it has after an answer. */
export function selectStream(cursor: Cursor, streamIds: StreamIds, isAttested: boolean): Cursor {
  if (cursor.streamId !== streamIds.initial) return cursor;
  return { ...cursor, streamId: isAttested ? streamIds.filtered : streamIds.complete };
}

export function formatCursor({ round, index, eventIndex, streamId }: Cursor): string {
  return `${round}.${index}.${eventIndex}.${streamId}`;
}

/** Requires a cursor with one of `streamIds`, unless it is one of START_POSITIONS. */
export function parseCursor(text: string, streamIds: StreamIds): Cursor {
  const match = CURSOR.exec(String(text).trim().toLowerCase());
  const streamId = match?.[4] ?? streamIds.initial;
  const cursor = { round: Number(match?.[1]), index: Number(match?.[2]), eventIndex: Number(match?.[3]), streamId };
  if (!match || Math.max(cursor.index, cursor.eventIndex) > MAX_UINT32)
    throw new InvalidCursorError(text, "does not have the form ROUND.INDEX.EVENT.STREAM or ROUND.INDEX.EVENT");
  if (!Object.values(streamIds).includes(streamId))
    throw new InvalidCursorError(text, "belongs to another network or runtime");
  if (match[4] === undefined && !START_POSITIONS.includes(match[0]))
    throw new InvalidCursorError(
      text,
      `names no network and runtime; if it is from these, use ${formatCursor({ ...cursor, streamId: streamIds.complete })}`,
    );
  return cursor;
}
