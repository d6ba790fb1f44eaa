import type { Account } from "./account.js";
import { type Cursor, formatCursor } from "./cursor.js";
import type { Network } from "./network.js";
import type * as pb from "./schema.js";
import type { RuntimeEvent } from "./types.js";
import { decodeText, encodeHex } from "./verify/bytes.js";
import { requireValid } from "./verify/chain.js";
import { parseJson } from "./verify/json.js";
import { type VerifiedRound, verifyOutcomePage } from "./verify/round.js";
import { verifyTip } from "./verify/state.js";

/** A host waits this long for a round that is not finalized yet. */
const ROUND_WAIT_MS = 1000;

export interface EventRequest {
  account: Account;
  runtime: string;
  cursor: Cursor;
}

export interface EventPage {
  events: RuntimeEvent[];
  /** Follows the page. It is the request's own cursor if that round is not finalized yet. */
  next: Cursor;
  /** The number of events of the cursor's transaction, if the page reveals it. */
  firstEventCount?: number;
  /** Is set if a fresh block proves that no event follows the page. */
  tip?: { round: number; timeUnixMs: number };
}

export async function readEventPage(network: Network, request: EventRequest, signal: AbortSignal): Promise<EventPage> {
  const { account, runtime, cursor } = request;
  const { lightClient, maxStalenessMs } = network;
  const highestRound = await network.findMinRound({ runtime }, signal);
  const minRound = highestRound < cursor.round ? highestRound : BigInt(cursor.round);
  return network.runExchange(signal, {
    runtime,
    minRound,
    account,
    waitMs: ROUND_WAIT_MS,
    buildRequest: ({ credential }) => ({
      case: "outcomes",
      value: { credential, round: BigInt(cursor.round), firstIndex: cursor.index },
    }),
    verifyAnswer: async ({ kind, nodeRound }, round) => {
      requireValid(kind.case === "outcomes", `the response has kind=${kind.case}, expected outcomes`);
      const roundNumber = Number(round.input.round);
      requireValid(
        minRound <= roundNumber && roundNumber <= cursor.round,
        `the page has round=${roundNumber}, outside [${minRound}, ${cursor.round}]`,
      );
      if (roundNumber < cursor.round) {
        const { timeUnixMs } = await verifyTip(lightClient, round, kind.value.freshness);
        lightClient.clock.checkFreshness(timeUnixMs, maxStalenessMs);
        return { events: [], next: cursor, tip: { round: roundNumber, timeUnixMs } };
      }
      const page = buildPage(
        round,
        cursor,
        await verifyOutcomePage(lightClient.chain, round, cursor.index, kind.value),
      );
      // A busy runtime answers every poll with a new round, so only that round's own block can prove freshness. The
      // host's claim of a later round can only withhold the result.
      const { timeUnixMs } = round.block;
      const isLast = page.next.round > highestRound && page.next.round > nodeRound;
      if (isLast && lightClient.clock.isFresh(timeUnixMs, maxStalenessMs))
        page.tip = { round: roundNumber, timeUnixMs };
      return page;
    },
  });
}

function buildPage({ input, output }: VerifiedRound, cursor: Cursor, outcomes: pb.Outcome[]): EventPage {
  const events = outcomes.flatMap((outcome, offset) =>
    outcome.events
      .map((event, eventIndex) =>
        buildEvent({ ...cursor, index: cursor.index + offset, eventIndex }, input.timeUnixMs, outcome, event),
      )
      .slice(offset === 0 ? cursor.eventIndex : 0),
  );
  const index = cursor.index + outcomes.length;
  const position = index < output.outcomeCount ? { index } : { round: cursor.round + 1, index: 0 };
  return { events, next: { ...cursor, ...position, eventIndex: 0 }, firstEventCount: outcomes[0]?.events.length ?? 0 };
}

function buildEvent(
  position: Cursor,
  timeUnixMs: bigint,
  source: Pick<pb.Outcome, "transactionId" | "account">,
  { name, data }: pb.Event,
): RuntimeEvent {
  return {
    name,
    data: parseJson(decodeText(data)),
    transactionId: encodeHex(source.transactionId),
    account: encodeHex(source.account),
    round: position.round,
    index: position.index,
    time: new Date(Number(timeUnixMs)),
    cursor: formatCursor({ ...position, eventIndex: position.eventIndex + 1 }),
  };
}
