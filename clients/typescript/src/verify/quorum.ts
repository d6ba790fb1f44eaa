import * as pb from "../schema.js";

/** Reports whether `seats`, which must be active and ascend, are a quorum under the committee's `quorumRule`. */
export function isQuorum({ quorum, quorumRule, members, reserveMembers }: pb.Committee, seats: number[]): boolean {
  if (members.length === 0) return false;
  const hasReserveQuorum = seats.length * members.length >= (members.length + reserveMembers.length) * quorum;
  const hasEnoughMembers = seats.filter((seat) => seat < members.length).length >= quorum;
  switch (quorumRule) {
    case pb.QuorumRule.UNSPECIFIED:
      return hasReserveQuorum || hasEnoughMembers;
    case pb.QuorumRule.MARGIN:
      // Up to the signer at `index`, `index + 1` seats have signed and `seat - index` are skipped.
      return hasReserveQuorum || (hasEnoughMembers && seats.some((seat, index) => index + 1 >= quorum + seat - index));
    default:
      return false;
  }
}
