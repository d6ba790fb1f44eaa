import type * as pb from "../schema.js";
import { concatBytes, encodeUint } from "./bytes.js";
import { type Chain, requireValid } from "./chain.js";
import { computePathRoot, createListHasher } from "./merkle.js";
import { isQuorum } from "./quorum.js";
import { hashRoundHeader, type VerifiedRound } from "./round.js";

/**
 * Requires that a quorum of the current committee has evaluated the encoded ScopedQuery `query` at `round`, and got
 * `attested.answer`. `committees` must be proved by a fresh block.
 */
export async function verifyAttestations(
  chain: Chain,
  committees: pb.RuntimeCommittees | undefined,
  round: VerifiedRound,
  query: Uint8Array,
  { answer, epoch, attestations }: pb.AttestedAnswer,
): Promise<void> {
  const committee = committees?.current;
  requireValid(
    committees && committee?.epoch === epoch,
    `the attested answer has epoch=${epoch}, expected current_epoch=${committee?.epoch}`,
  );
  const signers = attestations.map(({ seat, path, signature }, index) => {
    requireValid(seat > (attestations[index - 1]?.seat ?? -1), `seat=${seat} is out of order`);
    requireValid(path, `the attestation of seat=${seat} has no path`);
    return { seat, path, signature, nodeKey: getActiveSeat(committees, committee, seat).nodeKey };
  });
  const seats = signers.map(({ seat }) => seat);
  requireValid(isQuorum(committee, seats), `seats=[${seats}] are no quorum of the committee of epoch=${epoch}`);

  const statement = concatBytes(
    encodeUint(epoch, 8),
    await hashRoundHeader(chain, round),
    await chain.computeHash("scoped-query", query),
    await chain.computeHash("scoped-answer", answer),
  );
  const hasher = createListHasher(chain, "attestation");
  await Promise.all(
    signers.map(async ({ seat, path, signature, nodeKey }) => {
      const message = await chain.computeHash("attestation", await computePathRoot(hasher, statement, path));
      requireValid(
        await chain.primitives.isSignatureValid(nodeKey, message, signature),
        `seat=${seat} has not signed this answer to this query`,
      );
    }),
  );
}

function getActiveSeat({ convictions }: pb.RuntimeCommittees, committee: pb.Committee, seat: number): pb.Member {
  const member = committee.members[seat] ?? committee.reserveMembers[seat - committee.members.length];
  requireValid(member, `seat=${seat} is out of range`);
  const isRevoked = ((committee.revokedSeats >> BigInt(seat)) & 1n) === 1n;
  const isConvicted = convictions.some(({ operator }) => operator === member.operator);
  requireValid(!isRevoked && !isConvicted, `seat=${seat} is revoked or convicted`);
  return member;
}
