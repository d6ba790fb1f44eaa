import type * as pb from "../schema.js";
import { concatBytes, HASH_BYTES, isEqual } from "./bytes.js";
import { type Chain, requireValid } from "./chain.js";
import { splitHashes } from "./merkle.js";
import { verifyRange } from "./range.js";
import { checkHeader, hashRoundHeader, type RoundHeader } from "./round.js";

const MAX_PAGE_BYTES = 1 << 20;
const MAX_SNAPSHOT_ROWS = 16_384;
const SALT_BYTES = 16;

export type ChangesRequest = Pick<pb.ChangesRequest, "firstRound" | "firstChunk" | "roundCount" | "snapshotStart">;

/** A part of the application's writes in a round. All parts together are an encoded WriteLog. */
export interface ChangeChunk {
  header: RoundHeader;
  data: Uint8Array;
  endsRound: boolean;
}

export interface ChangePage {
  chunks: ChangeChunk[];
  /** The page says nothing about later rounds. Any other page ends with its round, which must be fresh. */
  isFull: boolean;
  /** These continue a snapshot in the state after that round. Their keys are store keys. */
  rows: pb.Row[];
  endsSnapshot: boolean;
}

/** Requires that `page` answers `request` at the finalized `round`, and omits no round, write or row. */
export async function verifyChangePage(
  chain: Chain,
  round: RoundHeader,
  request: ChangesRequest,
  page: pb.ChangePage | undefined,
): Promise<ChangePage> {
  requireValid(page, "the response has no page of changes");
  const headers = await verifyAncestors(chain, round, request.firstRound, page.headers);
  const chunks = locateChunks(request, page.chunks, headers);
  let sizeBytes = 0;
  for (const [offset, chunk] of page.chunks.entries()) {
    requireValid(sizeBytes < MAX_PAGE_BYTES, `chunk_index=${offset} is beyond the end of the page`);
    await verifyChunk(chain, headers[offset] as RoundHeader, offset === 0 ? request.firstChunk : 0, chunk);
    sizeBytes += chunk.data.length;
  }
  const withoutRows = { chunks, rows: [], endsSnapshot: false };
  if (sizeBytes >= MAX_PAGE_BYTES || chunks.length === request.roundCount) return { ...withoutRows, isFull: true };
  const nextRound = request.firstRound + BigInt(chunks.length);
  requireValid(
    request.firstRound === 0n || nextRound === round.input.round + 1n,
    `the page is not full and ends before round=${nextRound}, expected the end of round=${round.input.round}`,
  );
  if (request.snapshotStart === undefined) return { ...withoutRows, isFull: false };
  return { chunks, isFull: false, ...(await verifySnapshotRows(chain, round, request.snapshotStart, page.rows)) };
}

/** Takes the answer that a quorum has attested for `request`, and checks only the form on which a reader relies. */
export function decodeAttestedChanges(request: ChangesRequest, changes: pb.ScopedChanges | undefined): ChangePage {
  requireValid(changes?.page, "the attested answer has no page of changes");
  const { page, isFull, endsSnapshot } = changes;
  const rows = page.rows?.rows ?? [];
  requireValid(
    request.snapshotStart === undefined || isFull || endsSnapshot || rows.length > 0,
    "the attested page of a snapshot has no row",
  );
  return { chunks: locateChunks(request, page.chunks, page.headers.map(checkHeader)), isFull, rows, endsSnapshot };
}

/** A page has one chunk of each round, because only the last chunk of a round is smaller than a page. */
function locateChunks(request: ChangesRequest, chunks: pb.ChangeChunk[], headers: RoundHeader[]): ChangeChunk[] {
  return chunks.map(({ data, otherChunkHashes }, offset) => {
    const header = headers[offset];
    requireValid(
      offset < request.roundCount && header?.input.round === request.firstRound + BigInt(offset),
      `chunk_index=${offset} is beyond the end of the page`,
    );
    const index = offset === 0 ? request.firstChunk : 0;
    return { header, data, endsRound: index * HASH_BYTES === otherChunkHashes.length };
  });
}

/** Returns the headers from `firstRound` through `round`, and none for `firstRound` 0. */
async function verifyAncestors(
  chain: Chain,
  round: RoundHeader,
  firstRound: bigint,
  ancestors: pb.RoundHeader[],
): Promise<RoundHeader[]> {
  if (firstRound === 0n || firstRound > round.input.round) return [];
  const count = round.input.round - firstRound;
  requireValid(BigInt(ancestors.length) === count, `the page has header_count=${ancestors.length}, expected ${count}`);
  const headers = [...ancestors.map(checkHeader), round];
  for (const [index, { input }] of headers.slice(1).entries())
    requireValid(
      isEqual(await hashRoundHeader(chain, headers[index] as RoundHeader), input.parentHash),
      `a header is not the parent of round=${input.round}`,
    );
  return headers;
}

async function verifyChunk(chain: Chain, { input, output }: RoundHeader, index: number, chunk: pb.ChangeChunk) {
  const others = splitHashes("other_chunk_hashes", chunk.otherChunkHashes);
  requireValid(
    index <= others.length && chunk.salt.length === SALT_BYTES,
    `round=${input.round} has a malformed chunk with chunk_index=${index}`,
  );
  const chunkHashes = concatBytes(
    chunk.otherChunkHashes.subarray(0, index * HASH_BYTES),
    await chain.computeHash("change-chunk", chunk.data),
    chunk.otherChunkHashes.subarray(index * HASH_BYTES),
  );
  const applicationHash = await chain.computeHash("application-writes", chunk.salt, chunkHashes);
  requireValid(
    isEqual(await chain.computeHash("split-write-log", applicationHash, chunk.engineHash), output.writeLogHash),
    `the application's writes do not match write_log_hash of round=${input.round}`,
  );
}

/** Also refuses a short page, with which a host could prolong a snapshot at will. */
async function verifySnapshotRows(chain: Chain, round: RoundHeader, start: Uint8Array, proof?: pb.RangeProof) {
  const range = { start: concatBytes("a", start), end: concatBytes("b") };
  const { rows, remainder } = await verifyRange(chain, round.output.stateRoot, range, proof);
  const sizeBytes = rows.reduce((sum, { key, value }) => sum + key.length + value.length, 0);
  requireValid(
    !remainder || rows.length >= MAX_SNAPSHOT_ROWS || sizeBytes >= MAX_PAGE_BYTES,
    `an incomplete page of a snapshot has only row_count=${rows.length} with size_bytes=${sizeBytes}`,
  );
  return { rows, endsSnapshot: !remainder };
}
