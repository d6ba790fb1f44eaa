import assert from "node:assert/strict";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { computeStreamIds, formatCursor, parseCursor } from "../src/cursor.js";
import { decodeEntry } from "../src/entries.js";
import {
  Account,
  formatKey,
  InvalidCursorError,
  JsonNumber,
  type JsonObject,
  parseJson,
  parseKey,
  stringifyJson,
} from "../src/index.js";
import { canonicalizeJson } from "../src/json-encoding.js";
import { primitives } from "../src/primitives.js";
import { encodeCall, Signer } from "../src/signer.js";
import { concatBytes, encodeHex } from "../src/verify/bytes.js";
import { Chain } from "../src/verify/chain.js";
import { parseUnambiguousJson } from "../src/verify/json.js";
import { selectPrefix } from "../src/verify/range.js";
import { readVectors } from "./vectors.js";

/** The encodings that the Go client defines. */
const vectors = readVectors("client/testdata/interface_vectors.json");
const chain = new Chain(vectors.chain_id, primitives);

test("canonical JSON matches the Go client", () => {
  for (const { input, canonical } of vectors.canonical_json) assert.equal(canonicalizeJson(input), canonical);
  for (const input of vectors.invalid_json) assert.throws(() => canonicalizeJson(input), Error, input);
  assert.equal(canonicalizeJson(String.raw`"\\ud800"`), String.raw`"\\ud800"`);
});

test("key hashes and call hashes match the Go client", async () => {
  const account = await Account.fromSeed(vectors.account_seed);
  for (const { runtime, method, target, idempotency_key, key_time, args, key_hash, call_hash } of vectors.calls) {
    const literalArgs = parseUnambiguousJson(args, (literal) => new JsonNumber(literal)) as JsonObject;
    const call = { runtime, method, target: target || undefined, idempotencyKey: idempotency_key, args: literalArgs };
    const keyTime = key_time === undefined ? undefined : new Date(key_time);
    const key = (await new Signer(chain, 1000).signCall(account, encodeCall({ ...call, keyTime }))).body.idempotencyKey;
    assert.deepEqual(key && [key.keyHash, key.callHash].map(encodeHex), [key_hash, call_hash]);
    assert.deepEqual([key?.isTimed, key?.isTransient], [keyTime !== undefined, keyTime !== undefined]);
  }
});

test("keys and entries match the Go client, and lose no byte", () => {
  for (const { bytes, text } of vectors.keys) {
    assert.equal(formatKey(hexToBytes(bytes)), text);
    assert.equal(encodeHex(parseKey(text)), bytes);
  }
  for (const vector of vectors.entries) {
    const { key, value, valueJson } = decodeEntry({ key: hexToBytes(vector.key), value: hexToBytes(vector.value) });
    assert.equal(key, JSON.parse(vector.json).key);
    const stored = value instanceof Uint8Array ? value : concatBytes(valueJson ?? stringifyJson(value));
    assert.equal(encodeHex(stored), vector.value);
  }
  assert.throws(() => parseKey("\ud800"), /unpaired surrogates/);
});

test("a prefix may end in the byte 0xff", () => {
  assert.equal(encodeHex(selectPrefix([0x61, 0xff, 0xff]).end), "62");
  assert.equal(encodeHex(selectPrefix([0xff]).end), "");
});

test("cursors match the Go client", async () => {
  for (const { runtime, round, index, event_index, text } of vectors.cursors) {
    const streamIds = await computeStreamIds(chain, runtime);
    const cursor = { round, index, eventIndex: event_index, streamId: streamIds.complete };
    assert.equal(formatCursor(cursor), text);
    assert.deepEqual(parseCursor(`${text.toUpperCase()}\r\n`, streamIds), cursor);
    const foreignStreamIds = await computeStreamIds(new Chain("another-chain", primitives), runtime);
    assert.throws(() => parseCursor(text, foreignStreamIds), /another network or runtime/);
    assert.throws(() => parseCursor("2.0.0", streamIds), new RegExp(`use 2.0.0.${cursor.streamId}`));
  }
  const streamIds = await computeStreamIds(chain, "kv");
  for (const text of vectors.invalid_cursors)
    assert.throws(() => parseCursor(text, streamIds), InvalidCursorError, text);
});

test("no number is rounded", () => {
  for (const [literal, expected] of Object.entries({
    "9007199254740991": 2 ** 53 - 1,
    "9007199254740992": 2n ** 53n,
    "9007199515875289": 9007199515875289n,
    "-9223372036854775808": -(2n ** 63n),
    "0.30000000000000004": 0.1 + 0.2,
    "1e+300": 1e300,
    "1e400": new JsonNumber("1e400"),
    "1e-400": new JsonNumber("1e-400"),
    "9007199254740993.0": new JsonNumber("9007199254740993.0"),
    "0.10000000000000000001": new JsonNumber("0.10000000000000000001"),
  })) {
    assert.deepEqual(parseJson(literal), expected);
    const text = `{"__proto__":[${literal}],"text":"\\"${literal}"}`;
    assert.equal(stringifyJson(parseJson(text)), text);
  }
});

test("a value that JSON cannot hold is refused", () => {
  const cyclic: unknown[] = [];
  cyclic.push(cyclic);
  for (const lot of [new Map([[1, 2]]), new Uint8Array(1), [undefined], () => 1, cyclic, Number.POSITIVE_INFINITY])
    assert.throws(() => stringifyJson({ lot }), { name: "TypeError", message: /^lot/ });
  assert.equal(stringifyJson({ omitted: undefined, time: new Date(0) }), '{"time":"1970-01-01T00:00:00.000Z"}');
});
