import { create } from "@bufbuild/protobuf";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import * as pb from "./schema.js";
import { concatBytes, encodeHex } from "./verify/bytes.js";
import type { Chain } from "./verify/chain.js";

/** The DER encoding of an Ed25519 private key up to its seed (RFC 8410). */
const PKCS8_PREFIX = hexToBytes("302e020100300506032b657004220420");

/** Parses a key or an ID. The error omits the value, which may be secret. */
export function parseHex32(parameter: string, text: string): Uint8Array {
  const digits = String(text).trim();
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new TypeError(`${parameter} must be 64 hexadecimal digits`);
  return hexToBytes(digits);
}

/** An account's signing key. The platform holds it, and it cannot be exported. */
export class Account {
  readonly #privateKey: CryptoKey;

  private constructor(
    /** The account's name on the ledger, in hexadecimal. */
    readonly publicKey: string,
    privateKey: CryptoKey,
  ) {
    this.#privateKey = privateKey;
  }

  /** `seed` is 32 random bytes in hexadecimal. */
  static async fromSeed(seed: string): Promise<Account> {
    const bytes = parseHex32("seed", seed);
    const key = await crypto.subtle.importKey("pkcs8", concatBytes(PKCS8_PREFIX, bytes), "Ed25519", false, ["sign"]);
    return new Account(encodeHex(ed25519.getPublicKey(bytes)), key);
  }

  async signBody(chain: Chain, domain: "transaction" | "credential", body: Uint8Array): Promise<pb.Signed> {
    const signature = await crypto.subtle.sign(
      "Ed25519",
      this.#privateKey,
      concatBytes(await chain.computeHash(domain, body)),
    );
    return create(pb.SignedSchema, { body, signature: new Uint8Array(signature) });
  }
}
