import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Account, SignatureDomain } from "./account.js";
import { generateNonce } from "./credentials.js";
import { canonicalizeJson, stringifyJson } from "./json-encoding.js";
import { checkPositive, checkText, parseHex32 } from "./parameters.js";
import * as pb from "./schema.js";
import type { Call } from "./types.js";
import { concatBytes, EMPTY, encodeUint } from "./verify/bytes.js";
import type { Chain } from "./verify/chain.js";

const MAX_TRANSACTION_BYTES = 1 << 20;
const MAX_PREDECESSOR_EXPIRY_GAP_MS = 300_000;
const MAX_KEY_TIME_LEAD_MS = 60_000;
export const MAX_TRANSACTION_LIFETIME_MS = 600_000;

/** A valid call that shares no mutable value with the caller. */
export interface EncodedCall {
  runtime: string;
  method: string;
  args: string;
  target: Uint8Array;
  idempotency?: { key: string; canonicalArgs: string; firstAttemptUnixMs?: number; isTimed: boolean };
}

export interface Transaction {
  id: Uint8Array;
  body: pb.TransactionBody;
  signed: pb.Signed;
}

/** Must run before the first `await` of a public method, because the caller may then modify `call`. */
export function encodeCall(call: Call): EncodedCall {
  const args = stringifyJson(call.args ?? null);
  if (!args.startsWith("{")) throw new TypeError(`args of method=${call.method} must be a JSON object`);
  const encoded: EncodedCall = {
    runtime: checkText("runtime", call.runtime),
    method: checkText("method", call.method),
    args,
    target: call.target === undefined ? EMPTY : parseHex32("target", call.target),
  };
  const isTimed = call.keyTime !== undefined;
  if (call.idempotencyKey === undefined) {
    if (isTimed) throw new TypeError("keyTime needs idempotencyKey");
    return encoded;
  }

  const key = checkText("idempotencyKey", call.idempotencyKey);
  if (key === "") throw new TypeError("idempotencyKey must not be empty");
  const firstAttempt = isTimed ? call.keyTime : call.firstAttempt;
  if (firstAttempt !== undefined && !(firstAttempt instanceof Date && firstAttempt.getTime() > 0))
    throw new TypeError(`${isTimed ? "keyTime" : "firstAttempt"}=${firstAttempt} must be a Date after 1970`);
  if (call.keyTime && call.keyTime.getTime() - Date.now() > MAX_KEY_TIME_LEAD_MS)
    throw new RangeError(`keyTime=${call.keyTime.toISOString()} is more than ${MAX_KEY_TIME_LEAD_MS} ms in the future`);
  const idempotency = {
    key,
    canonicalArgs: canonicalizeJson(args),
    firstAttemptUnixMs: firstAttempt?.getTime(),
    isTimed,
  };
  return { ...encoded, idempotency };
}

/** Engine version 1 finds the signature of an extended transaction invalid, instead of ignoring its new fields. */
function selectDomain(body: pb.TransactionBody): SignatureDomain {
  return body.idempotencyKey || body.predecessor ? "extended-transaction" : "transaction";
}

/** Signs and decodes the transactions of one chain. */
export class Signer {
  readonly #chain: Chain;
  readonly #lifetimeMs: number;
  readonly #findKeyRuntime: (runtime: string) => string | undefined;

  constructor(
    chain: Chain,
    lifetimeMs: number,
    findKeyRuntime: (runtime: string) => string | undefined = () => undefined,
  ) {
    this.#findKeyRuntime = findKeyRuntime;
    this.#chain = chain;
    this.#lifetimeMs = lifetimeMs;
  }

  /** The first signature of a call with a key stores its time in `call`, unless the caller has given one. */
  async signCall(account: Account, call: EncodedCall, predecessor?: Transaction): Promise<Transaction> {
    const body = create(pb.TransactionBodySchema, {
      runtime: call.runtime,
      account: hexToBytes(account.publicKey),
      nonce: generateNonce(),
      expiryUnixMs: BigInt(Date.now() + this.#lifetimeMs),
      method: call.method,
      args: concatBytes(call.args),
      target: call.target,
    });
    if (predecessor) {
      const { expiryUnixMs } = predecessor.body;
      body.predecessor = create(pb.PredecessorSchema, { transactionId: predecessor.id, expiryUnixMs });
      const maxExpiryUnixMs = expiryUnixMs + BigInt(MAX_PREDECESSOR_EXPIRY_GAP_MS);
      if (body.expiryUnixMs > maxExpiryUnixMs) body.expiryUnixMs = maxExpiryUnixMs;
    }
    body.idempotencyKey = await this.#buildIdempotencyKey(account, call, body.expiryUnixMs);

    const encoded = toBinary(pb.TransactionBodySchema, body);
    checkPositive("transaction_bytes", encoded.length, MAX_TRANSACTION_BYTES);
    const signed = await account.signBody(this.#chain, selectDomain(body), encoded);
    return { id: await this.#chain.computeHash(selectDomain(body), encoded), body, signed };
  }

  async decodeTransaction(encoded: Uint8Array): Promise<Transaction> {
    const signed = fromBinary(pb.SignedSchema, encoded);
    checkPositive("transaction_bytes", signed.body.length, MAX_TRANSACTION_BYTES);
    const body = fromBinary(pb.TransactionBodySchema, signed.body);
    return { id: await this.#chain.computeHash(selectDomain(body), signed.body), body, signed };
  }

  async #buildIdempotencyKey(account: Account, call: EncodedCall, expiryUnixMs: bigint) {
    const { method, target, idempotency } = call;
    if (!idempotency) return undefined;
    const keyRuntime = this.#findKeyRuntime(call.runtime);
    const runtime = keyRuntime ?? call.runtime;
    idempotency.firstAttemptUnixMs ??= Math.min(Date.now(), Number(expiryUnixMs));
    const firstAttemptUnixMs = BigInt(idempotency.firstAttemptUnixMs);
    if (firstAttemptUnixMs > expiryUnixMs)
      throw new RangeError(`first_attempt_unix_ms=${firstAttemptUnixMs} is after expiry_unix_ms=${expiryUnixMs}`);
    const { key, isTimed } = idempotency;
    const keyHash = isTimed
      ? await account.hashFields(this.#chain, "timed-key", runtime, key, encodeUint(firstAttemptUnixMs, 8))
      : await account.hashFields(this.#chain, "key", runtime, key);
    const callHash = await account.hashFields(this.#chain, "call", keyHash, method, target, idempotency.canonicalArgs);
    return create(pb.IdempotencyKeySchema, {
      keyHash,
      callHash,
      firstAttemptUnixMs,
      isTransient: isTimed,
      isTimed,
      coversKeyRuntime: keyRuntime !== undefined,
    });
  }
}
