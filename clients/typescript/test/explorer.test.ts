import assert from "node:assert/strict";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { filterRuntimes } from "../explorer/filter.js";
import type { Network } from "../explorer/snapshot.js";
import { primitives } from "../explorer/verifier.js";
import { isZip215SignatureValid } from "../explorer/zip215.js";
import { concatBytes } from "../src/verify/bytes.js";

const { BASE, Fn, Fp } = ed25519.Point;
const message = new TextEncoder().encode("precommit");
const encodeInteger = (value: bigint) => numberToBytesLE(value, 32);

test("the explorer accepts a signature that is valid only under ZIP-215", async () => {
  const [secret, nonce] = [1234n, 5678n];
  const publicKey = BASE.multiply(secret).toBytes();
  const pointOfOrderTwo = ed25519.Point.fromAffine({ x: 0n, y: Fp.ORDER - 1n });
  const commitment = BASE.multiply(nonce).add(pointOfOrderTwo).toBytes();
  const challenge = bytesToNumberLE(sha512(concatBytes(commitment, publicKey, message)));
  const signature = concatBytes(commitment, encodeInteger(Fn.create(nonce + challenge * secret)));
  assert(await primitives.isSignatureValid(publicKey, message, signature));
  assert(!(await primitives.isSignatureValid(publicKey, message.subarray(1), signature)));
});

test("the explorer's ZIP-215 rules equal the client's", async () => {
  const { secretKey, publicKey } = ed25519.keygen(new Uint8Array(32));
  const signature = ed25519.sign(message, secretKey);
  const unreducedScalar = encodeInteger(bytesToNumberLE(signature.subarray(32)) + Fn.ORDER);
  const cases: [Uint8Array, Uint8Array][] = [
    [publicKey, signature],
    [publicKey, concatBytes(signature.subarray(0, 32), unreducedScalar)],
  ];
  for (let index = 0; index < signature.length; index += 7)
    cases.push([publicKey, signature.with(index, (signature[index] as number) ^ 1)]);
  // These have small order, a non-canonical encoding, or are not on the curve.
  const points = [0n, 1n, 2n, Fp.ORDER - 1n, Fp.ORDER, Fp.ORDER + 1n].flatMap((y) => [y, y + 2n ** 255n]);
  for (const point of points.map(encodeInteger)) {
    cases.push([point, concatBytes(point, encodeInteger(0n))], [point, signature]);
    cases.push([publicKey, concatBytes(point, encodeInteger(0n))]);
  }
  for (const [key, candidate] of cases) {
    const expected = ed25519.verify(candidate, message, key, { zip215: true });
    assert.equal(await isZip215SignatureValid(key, message, candidate), expected);
  }
});

test("the filter shows the runtimes of an operator or a region", () => {
  const network = {
    runtimes: ["kv", "claims", "idle"].map((name) => ({ name, primary: name === "kv" ? ["n1"] : [], backup: [] })),
    nodes: [
      { name: "n1", operator: "north", region: "oslo" },
      { name: "n2", operator: "south", region: "rome", unready_runtimes: ["claims"] },
    ],
  } as unknown as Network;
  const listNames = (filter: string) => filterRuntimes(network, { filter }).map(({ name }) => name);
  assert.deepEqual(["north", "rome", "idle", "west"].map(listNames), [["kv"], ["claims"], ["idle"], []]);
});
