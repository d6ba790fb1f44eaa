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
  /** Identifies the network and the runtime. */
  streamId: string;
}

export async function computeStreamId(chain: Chain, runtime: string): Promise<string> {
  return encodeHex((await chain.computeHash("event-stream", runtime)).subarray(0, STREAM_ID_BYTES));
}

export function formatCursor({ round, index, eventIndex, streamId }: Cursor): string {
  return `${round}.${index}.${eventIndex}.${streamId}`;
}

/** Requires a cursor of the stream `streamId`, unless it is one of START_POSITIONS. */
export function parseCursor(text: string, streamId: string): Cursor {
  const match = CURSOR.exec(String(text).trim().toLowerCase());
  const cursor = { round: Number(match?.[1]), index: Number(match?.[2]), eventIndex: Number(match?.[3]), streamId };
  if (!match || Math.max(cursor.index, cursor.eventIndex) > MAX_UINT32)
    throw new InvalidCursorError(text, "does not have the form ROUND.INDEX.EVENT.STREAM or ROUND.INDEX.EVENT");
  if (match[4] !== undefined && match[4] !== streamId)
    throw new InvalidCursorError(text, "belongs to another network or runtime");
  if (match[4] === undefined && !START_POSITIONS.includes(match[0]))
    throw new InvalidCursorError(
      text,
      `names no network and runtime; if it is from these, use ${formatCursor(cursor)}`,
    );
  return cursor;
}
