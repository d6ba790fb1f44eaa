import type * as pb from "../schema.js";
import { compareBytes, concatBytes, EMPTY, HASH_BYTES, isEqual, type Part } from "./bytes.js";
import { type Chain, requireValid } from "./chain.js";

const MAX_KEY_BYTES = 512;
const MAX_VALUE_BYTES = 1 << 20;
const MAX_DEPTH = 4608;
const Tag = { branch: 0, pruned: 1, row: 2, neighbor: 3 };

/** The keys in [start, end). An empty `end` means no upper bound. */
export interface KeyRange {
  start: Uint8Array;
  end: Uint8Array;
}

export function getNextKey(key: Part): Uint8Array {
  return concatBytes(key, [0]);
}

export function selectKey(key: Part): KeyRange {
  return { start: concatBytes(key), end: getNextKey(key) };
}

export function selectPrefix(prefix: Part): KeyRange {
  const start = concatBytes(prefix);
  const lastIndex = start.findLastIndex((byte) => byte < 0xff);
  return { start, end: start.subarray(0, lastIndex + 1).map((byte, index) => (index === lastIndex ? byte + 1 : byte)) };
}

function isAbove(key: Uint8Array, { end }: KeyRange): boolean {
  return end.length > 0 && compareBytes(key, end) >= 0;
}

export interface VerifiedRange {
  /** The first rows of the range, with none omitted. */
  rows: pb.Row[];
  /** The part of the range that the proof does not cover. It is absent if the proof is complete. */
  remainder?: KeyRange;
}

/** Requires that `rows` ascend within `range`, and returns the lowest key that can follow them. */
export function checkRowOrder(rows: pb.Row[], range: KeyRange): Uint8Array {
  let nextKey = range.start;
  for (const [index, { key, value }] of rows.entries()) {
    requireValid(
      compareBytes(key, nextKey) >= 0 && !isAbove(key, range),
      `row_index=${index} is out of order or outside the range`,
    );
    requireValid(key.length <= MAX_KEY_BYTES && value.length <= MAX_VALUE_BYTES, `row_index=${index} is too large`);
    nextKey = getNextKey(key);
  }
  return nextKey;
}

export async function verifyRange(
  chain: Chain,
  root: Uint8Array,
  range: KeyRange,
  proof: pb.RangeProof | undefined,
): Promise<VerifiedRange> {
  const { rows = [], trie = EMPTY } = proof ?? {};
  const nextKey = checkRowOrder(rows, range);
  if (isAbove(range.start, range)) {
    requireValid(trie.length === 0, `the proof of an empty range has trie_bytes=${trie.length}`);
    return { rows };
  }
  const { hash, leaves } =
    trie.length + rows.length > 0 ? await hashTrie(chain, range, rows, trie) : { hash: EMPTY, leaves: "" };
  requireValid(isEqual(await chain.computeHash("trie-root", hash), root), "the range proof does not match the root");

  const startsAtRange =
    !leaves.startsWith("p") || leaves.includes("<") || (rows[0] && isEqual(rows[0].key, range.start));
  requireValid(startsAtRange && /^p*(?!p)<?r*>?p*$/.test(leaves), "a pruned subtree may hide rows");
  if (!leaves.endsWith("p") || leaves.includes(">") || isAbove(nextKey, range)) return { rows };
  requireValid(rows.length > 0, "an incomplete range proof has no row");
  return { rows, remainder: { start: nextKey, end: range.end } };
}

/**
 * Returns the hash of the trie's top node, and one character per leaf, from left to right: "p" for a pruned
 * subtree, "r" for a row, and "<" or ">" for a neighbor below or above the range.
 */
async function hashTrie(chain: Chain, range: KeyRange, rows: pb.Row[], trie: Uint8Array) {
  let [offset, rowCount, leaves] = [0, 0, ""];

  function readBytes(count: number): Uint8Array {
    offset += count;
    requireValid(offset <= trie.length, `the trie is truncated at trie_bytes=${trie.length}`);
    return trie.subarray(offset - count, offset);
  }

  async function hashLeaf(tag: number | undefined): Promise<Uint8Array> {
    if (tag === Tag.pruned) {
      leaves += "p";
      return readBytes(HASH_BYTES);
    }
    if (tag === Tag.row) {
      const row = rows[rowCount++];
      requireValid(row, `the trie has more row nodes than row_count=${rows.length}`);
      leaves += "r";
      return chain.computeHash("trie-leaf", await chain.computeHash("trie-value", row.value), row.key);
    }
    requireValid(tag === Tag.neighbor, `the trie has unknown tag=${tag}`);
    const key = readBytes(readBytes(2).reduce((length, byte) => length * 256 + byte));
    requireValid(key.length <= MAX_KEY_BYTES, `a neighbor has key_bytes=${key.length}, above ${MAX_KEY_BYTES}`);
    requireValid(compareBytes(key, range.start) < 0 || isAbove(key, range), "a neighbor is inside the range");
    leaves += isAbove(key, range) ? ">" : "<";
    return chain.computeHash("trie-leaf", readBytes(HASH_BYTES), key);
  }

  // One element per open branch: its left child, once that is hashed. Recursion could overflow the call stack.
  const branches: ({ hash: Uint8Array; isPruned: boolean } | undefined)[] = [];
  for (;;) {
    const [tag] = readBytes(1);
    if (tag === Tag.branch) {
      requireValid(branches.push(undefined) <= MAX_DEPTH, `the trie exceeds max_depth=${MAX_DEPTH}`);
      continue;
    }
    let node = { hash: await hashLeaf(tag), isPruned: tag === Tag.pruned };
    for (let left = branches.at(-1); left; left = branches.at(-1)) {
      requireValid(!(left.isPruned && node.isPruned), "a branch has no row or neighbor below it");
      node = { hash: await chain.computeHash("trie-branch", left.hash, node.hash), isPruned: false };
      branches.pop();
    }
    if (branches.length === 0) {
      requireValid(
        offset === trie.length && rowCount === rows.length,
        `unused_trie_bytes=${trie.length - offset} unused_rows=${rows.length - rowCount}`,
      );
      return { hash: node.hash, leaves };
    }
    branches[branches.length - 1] = node;
  }
}
