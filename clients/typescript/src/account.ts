import { create } from "@bufbuild/protobuf";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { parseHex32 } from "./parameters.js";
import * as pb from "./schema.js";
import { concatBytes, encodeHex, encodeUint, type Part } from "./verify/bytes.js";
import type { Chain } from "./verify/chain.js";

/** The DER encoding of an Ed25519 private key up to its seed (RFC 8410). */
const PKCS8_PREFIX = hexToBytes("302e020100300506032b657004220420");

export type SignatureDomain = "transaction" | "extended-transaction" | "credential" | "scoped-query";

/** An account's signing key, which cannot be exported. */
export class Account {
  readonly #seed: Uint8Array;
  readonly #privateKey: CryptoKey;

  private constructor(
    /** The account's name on the ledger, in hexadecimal. */
    readonly publicKey: string,
    seed: Uint8Array,
    privateKey: CryptoKey,
  ) {
    this.#seed = seed;
    this.#privateKey = privateKey;
  }

  /** `seed` is 32 random bytes in hexadecimal. */
  static async fromSeed(seed: string): Promise<Account> {
    const bytes = parseHex32("seed", seed);
    const key = await crypto.subtle.importKey("pkcs8", concatBytes(PKCS8_PREFIX, bytes), "Ed25519", false, ["sign"]);
    return new Account(encodeHex(ed25519.getPublicKey(bytes)), bytes, key);
  }

  async signBody(chain: Chain, domain: SignatureDomain, body: Uint8Array): Promise<pb.Signed> {
    const signature = await crypto.subtle.sign(
      "Ed25519",
      this.#privateKey,
      concatBytes(await chain.computeHash(domain, body)),
    );
    return create(pb.SignedSchema, { body, signature: new Uint8Array(signature) });
  }

  /** Returns a hash that only holders of the account's key can compute, and that therefore confirms no guess. */
  async hashFields(chain: Chain, ...fields: Part[]): Promise<Uint8Array> {
    const digest = hmac.create(sha256, await chain.computeHash("account-secret", this.#seed));
    for (const field of fields) {
      const bytes = concatBytes(field);
      digest.update(encodeUint(bytes.length, 4)).update(bytes);
    }
    return digest.digest();
  }
}
