import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Account } from "./account.js";
import * as pb from "./schema.js";
import type { Chain } from "./verify/chain.js";

/** Half of the permitted window, which tolerates clock skew in both directions. */
const CREDENTIAL_LIFETIME_MS = 150_000;
const NONCE_BYTES = 16;

export type ScopedQueryKind = MessageInitShape<typeof pb.ScopedQuerySchema>["kind"];

export function generateNonce(): Uint8Array {
  return crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
}

function describeReader(account: Account, runtime: string) {
  return { account: hexToBytes(account.publicKey), runtime, expiryUnixMs: BigInt(Date.now() + CREDENTIAL_LIFETIME_MS) };
}

/** Authorizes the account's reads at one node. */
export function signCredential(chain: Chain, account: Account, runtime: string, node: string): Promise<pb.Signed> {
  const credential = create(pb.CredentialSchema, { ...describeReader(account, runtime), node });
  return account.signBody(chain, "credential", toBinary(pb.CredentialSchema, credential));
}

/** Authorizes one read at every seat. Its nonce keeps a host from replaying an earlier attested answer. */
export function signQuery(chain: Chain, account: Account, runtime: string, kind: ScopedQueryKind): Promise<pb.Signed> {
  const query = create(pb.ScopedQuerySchema, { ...describeReader(account, runtime), nonce: generateNonce(), kind });
  return account.signBody(chain, "scoped-query", toBinary(pb.ScopedQuerySchema, query));
}
