import type { Registry } from "./routing-table.js";
import type * as pb from "./schema.js";
import { requireValid } from "./verify/chain.js";
import { type KeyRange, selectKey, selectPrefix } from "./verify/range.js";

/** Equals protocol.MaxExcerptNodes. */
const MAX_EXCERPT_NODES = 64;

/** Returns the ranges that follow the summary in an excerpt's rows. */
export function listExcerptRanges(runtime: string, nodes: string[]): KeyRange[] {
  requireValid(
    nodes.length <= MAX_EXCERPT_NODES,
    `node_count=${nodes.length} exceeds max_excerpt_nodes=${MAX_EXCERPT_NODES}`,
  );
  const keys = [`registry/runtime/${runtime}`, ...nodes.map((node) => `registry/node/${node}`)];
  return [selectPrefix("registry/operator/"), ...keys.map((key) => selectKey(key))];
}

/** Requires a node of each operator that may host `runtime`. The node may be suspended. */
export function checkExcerptOperators({ nodes, runtimes }: Registry, runtime: string): void {
  const registrations = [...nodes.values()].flatMap(({ registration }) => registration ?? []);
  const operators = new Set(registrations.filter((node) => node.runtimes.includes(runtime)).map((n) => n.operator));
  requireValid(
    runtimes.get(runtime)?.hosts.every((operator) => operators.has(operator)),
    `the excerpt lacks an operator of runtime=${runtime}`,
  );
}

/** Requires that `provedNodes` has every seat that is not revoked. */
export function checkExcerptSeats(provedNodes: Set<string>, runtime: string, committee: pb.Committee | undefined) {
  if (!committee) return;
  for (const [seat, { node }] of [...committee.members, ...committee.reserveMembers].entries()) {
    const isRevoked = ((BigInt(committee.revokedSeats) >> BigInt(seat)) & 1n) === 1n;
    requireValid(
      isRevoked || provedNodes.has(node),
      `the excerpt lacks node=${node} of the committee of runtime=${runtime}`,
    );
  }
}
