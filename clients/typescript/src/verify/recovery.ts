import type * as pb from "../schema.js";
import { HASH_BYTES } from "./bytes.js";
import { type Chain, requireValid } from "./chain.js";
import { selectPrefix, verifyRange } from "./range.js";

/** Trusts the header's app_hash, so the caller must verify the validators' votes too. */
export async function verifyCertificate(
  chain: Chain,
  header: pb.BlockHeader,
  headerHash: Uint8Array,
  { nextValidatorsHash, stateRoot, members, signatures }: pb.RecoveryCertificate,
): Promise<void> {
  const subject = `recovery at height=${header.height}`;
  requireValid(
    nextValidatorsHash.length === HASH_BYTES && stateRoot.length === HASH_BYTES,
    `${subject}: next_validators_hash and state_root must have ${HASH_BYTES} bytes`,
  );
  const { rows, remainder } = await verifyRange(chain, header.appHash, selectPrefix("registry/operator/"), members);
  requireValid(!remainder, `${subject}: the proof of the members is incomplete`);
  requireValid(
    signatures.length === rows.length,
    `${subject}: signatures has ${signatures.length} entries, expected member_count=${rows.length}`,
  );
  const hash = await chain.computeHash("recovery", headerHash, nextValidatorsHash, stateRoot);
  const signers = rows.flatMap(({ value }, index) => {
    const signature = signatures[index];
    return signature?.length ? { member: chain.primitives.decodeMessage("Operator", value), signature } : [];
  });
  requireValid(
    3 * signers.length > 2 * rows.length,
    `${subject}: signer_count=${signers.length}, expected more than two thirds of member_count=${rows.length}`,
  );
  await Promise.all(
    signers.map(async ({ member, signature }) =>
      requireValid(
        await chain.primitives.isSignatureValid(member.publicKey, hash, signature),
        `${subject}: invalid signature of operator=${member.name}`,
      ),
    ),
  );
}
