import { create } from "@bufbuild/protobuf";
import type { Account } from "./account.js";
import { decodeEntry } from "./entries.js";
import type { Network } from "./network.js";
import type { Routing } from "./router.js";
import * as pb from "./schema.js";
import type { Page, Query } from "./types.js";
import { encodeHex } from "./verify/bytes.js";
import { requireValid } from "./verify/chain.js";
import type { KeyRange } from "./verify/range.js";
import { verifyRead } from "./verify/state.js";

export interface PageRequest extends Query, Routing {
  account: Account;
  range: KeyRange;
  limit: number;
  /** The round of the earlier pages. The default is the node's newest. */
  round?: number;
}

export interface PageAnswer {
  page: Page;
  node: string;
}

export async function readPage(network: Network, request: PageRequest, signal: AbortSignal): Promise<PageAnswer> {
  const { range, limit } = request;
  const minRound = request.round ? 0n : await network.findMinRound(request, signal);
  const read = create(pb.ReadRequestSchema, { ...range, limit, round: BigInt(request.round ?? 0) });
  return network.runExchange(signal, {
    ...request,
    minRound,
    buildRequest: ({ credential }) => ({ case: "read", value: { ...read, credential } }),
    verifyAnswer: async ({ kind }, round, node) => {
      requireValid(kind.case === "read", `the response has kind=${kind.case}, expected read`);
      const { lightClient, maxStalenessMs } = network;
      const { rows, complete } = await verifyRead(
        lightClient,
        round,
        { ...read, minRound },
        kind.value,
        maxStalenessMs,
      );
      requireValid(rows.length <= limit, `the page has row_count=${rows.length}, above limit=${limit}`);
      const stateRoot = encodeHex(round.output.stateRoot);
      return { node, page: { entries: rows.map(decodeEntry), complete, round: Number(round.input.round), stateRoot } };
    },
  });
}
