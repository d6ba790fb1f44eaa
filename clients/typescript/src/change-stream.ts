import { fromBinary } from "@bufbuild/protobuf";
import type { Account } from "./account.js";
import {
  type ChangeCursor,
  createChangeCursor,
  encodeId,
  formatChangeCursor,
  parseChangeCursor,
  UNKNOWN_HEADER,
} from "./change-cursor.js";
import { decodeEntry, formatKey } from "./entries.js";
import { CursorExpiredError, hasRefusalCode, InvalidCursorError, RefusalError } from "./errors.js";
import { ROUND_WAIT_MS } from "./event-pages.js";
import { CURSOR_PROOF_DELAY_MS, MIN_POLL_INTERVAL_MS } from "./event-stream.js";
import type { Network } from "./network.js";
import * as pb from "./schema.js";
import type { TaskSignal } from "./task-signal.js";
import { runWithTimeout, waitForDelay } from "./tasks.js";
import type { Change, ChangeBatch, ChangeQuery, ChangeSet } from "./types.js";
import { compareBytes, concatBytes, EMPTY } from "./verify/bytes.js";
import { requireValid } from "./verify/chain.js";
import { type ChangePage, decodeAttestedChanges, verifyChangePage } from "./verify/changes.js";
import { getNextKey } from "./verify/range.js";
import { hashRoundHeader, type RoundHeader } from "./verify/round.js";
import { verifyReadRound } from "./verify/state.js";

const MAX_CHANGE_ROUNDS = 256;
const MIN_ENGINE_VERSION = 4;

interface ChangeAnswer extends ChangePage {
  round: RoundHeader;
  scopeId: string;
}

/** Yields one account's view of a runtime's rows and their changes. */
export async function* readChangeBatches(
  network: Network,
  timeoutMs: number,
  account: Account,
  { runtime, cursor, afterRound }: ChangeQuery,
  parent: TaskSignal | undefined,
): AsyncGenerator<ChangeBatch> {
  if (afterRound !== undefined && (cursor !== undefined || !Number.isSafeInteger(afterRound) || afterRound < 0))
    throw new RangeError(`afterRound=${afterRound} must be a round number, and excludes cursor`);
  let start = await createChangeCursor(network.lightClient.chain, runtime, afterRound ?? 0);
  if (cursor !== undefined) start = parseChangeCursor(cursor, start.streamId);
  else if (afterRound === undefined) start.snapshotStart = EMPTY;
  const stream = new ChangeStream(network, account, runtime, start);
  await runWithTimeout(timeoutMs, parent, (signal) => stream.checkStart(signal));
  for (;;) yield await runWithTimeout(timeoutMs, parent, (signal) => stream.readBatch(signal));
}

/**
 * Each page of a snapshot is from its host's newest round, and follows the changes up to that round. So the consumer
 * always holds the first rows of one round's state.
 */
class ChangeStream {
  readonly #network: Network;
  readonly #account: Account;
  readonly #runtime: string;
  readonly #cursor: ChangeCursor;
  /** Holds the first chunks of the round after the cursor's. */
  #pendingChunks: Uint8Array[] = [];
  /** Lower rounds are requested singly, since each host lacks a round of a longer page. */
  #singleRoundLimit = 0n;

  constructor(network: Network, account: Account, runtime: string, cursor: ChangeCursor) {
    this.#network = network;
    this.#account = account;
    this.#runtime = runtime;
    this.#cursor = cursor;
  }

  /** Compares the caller's cursor with the ledger, because hosts would only answer that they are behind. */
  async checkStart(signal: TaskSignal): Promise<void> {
    const { ledger, lightClient } = this.#network;
    let route = await ledger.findRoute(this.#runtime, signal);
    const proofTimeUnixMs = lightClient.clock.estimateTimeUnixMs() + CURSOR_PROOF_DELAY_MS;
    for (;;) {
      const tipRound = await this.#network.findMinRound({ runtime: this.#runtime }, signal);
      const error = this.#findStartError(route.committees?.current, tipRound);
      if (!error) return;
      if (route.block.timeUnixMs >= proofTimeUnixMs) throw error;
      await waitForDelay(MIN_POLL_INTERVAL_MS);
      route = await ledger.refreshRoute(this.#runtime, signal);
    }
  }

  #findStartError(committee: pb.Committee | undefined, tipRound: bigint): Error | undefined {
    if (committee && committee.engineVersion < MIN_ENGINE_VERSION)
      return new RefusalError(undefined, {
        code: pb.RefusalCode.UNSUPPORTED,
        message: `a stream of changes needs engine_version=${MIN_ENGINE_VERSION}; upgrade the runtime, or use scanPrefix`,
      });
    return this.#cursor.round > tipRound ? this.#buildCursorError(`is beyond the newest round=${tipRound}`) : undefined;
  }

  /** Returns a batch without sets only if the runtime has no new round. */
  async readBatch(signal: TaskSignal): Promise<ChangeBatch> {
    for (;;) {
      const pollTime = performance.now();
      const page = await this.#readPage(signal);
      const sets = await this.#applyPage(page);
      if (sets.length === 0 && page.isFull) continue;
      if (sets.length === 0) await waitForDelay(pollTime + MIN_POLL_INTERVAL_MS - performance.now());
      const position = this.#describePosition();
      return { sets, ...position, caughtUp: !page.isFull && position.complete };
    }
  }

  async #readPage(signal: TaskSignal): Promise<ChangeAnswer> {
    const { round, snapshotStart } = this.#cursor;
    const firstRound = snapshotStart?.length === 0 ? 0n : BigInt(round + 1);
    if (firstRound >= this.#singleRoundLimit) {
      try {
        return await this.#exchangePage(firstRound, MAX_CHANGE_ROUNDS, signal);
      } catch (error) {
        if (!hasRefusalCode(error, "pruned")) throw error;
        this.#singleRoundLimit = firstRound + BigInt(MAX_CHANGE_ROUNDS);
      }
    }
    return this.#exchangePage(firstRound, 1, signal).catch((error) => {
      throw hasRefusalCode(error, "pruned") ? new CursorExpiredError(round, error) : error;
    });
  }

  async #exchangePage(firstRound: bigint, roundCount: number, signal: TaskSignal): Promise<ChangeAnswer> {
    const { lightClient, maxStalenessMs } = this.#network;
    const { snapshotStart, scopeId } = this.#cursor;
    const firstChunk = this.#pendingChunks.length;
    const request = { firstRound, firstChunk, roundCount, snapshotStart, isScoped: scopeId !== "" };
    const minRound = await this.#network.findMinRound({ runtime: this.#runtime, minRound: this.#cursor.round }, signal);
    return this.#network.runExchange(signal, {
      runtime: this.#runtime,
      minRound,
      account: this.#account,
      waitMs: ROUND_WAIT_MS,
      buildRequest: ({ credential }) => ({ case: "changes", value: { ...request, credential } }),
      scopedQuery: { case: "changes", value: request },
      verifyAnswer: async ({ kind }, round) => {
        const verifyNewest = (freshness?: pb.TipProof) =>
          verifyReadRound(lightClient, round, { round: 0n, minRound }, freshness, maxStalenessMs);
        if (kind.case === "attested") {
          await verifyNewest(kind.value.freshness);
          const { changes } = fromBinary(pb.ScopedAnswerSchema, kind.value.answer);
          return { ...decodeAttestedChanges(request, changes), round, scopeId: encodeId(changes?.scopeHash ?? EMPTY) };
        }
        requireValid(kind.case === "changes" && !request.isScoped, `the response has an unexpected kind=${kind.case}`);
        const page = await verifyChangePage(lightClient.chain, round, request, kind.value.page);
        if (!page.isFull) await verifyNewest(kind.value.freshness);
        return { ...page, round, scopeId: "" };
      },
    });
  }

  async #applyPage(page: ChangeAnswer): Promise<ChangeSet[]> {
    await this.#checkContinuity(page);
    this.#cursor.scopeId = page.scopeId;
    const sets: ChangeSet[] = [];
    for (const { header, data, endsRound } of page.chunks) {
      this.#pendingChunks.push(data);
      if (!endsRound) continue;
      const { writes } = fromBinary(pb.WriteLogSchema, concatBytes(...this.#pendingChunks));
      this.#pendingChunks = [];
      const end = this.#cursor.snapshotStart;
      const covered = writes.filter(({ key }) => !end || compareBytes(key.subarray(1), end) < 0);
      sets.push({ ...(await this.#advanceCursor(header)), snapshot: false, changes: covered.map(decodeChange) });
    }
    if (page.isFull) return sets;
    const isSnapshot = this.#cursor.snapshotStart !== undefined;
    const lastRow = page.endsSnapshot ? undefined : page.rows.at(-1);
    this.#cursor.snapshotStart = lastRow && getNextKey(lastRow.key.subarray(1));
    // Without a new round, this still binds a cursor of `afterRound` to its header and its scope.
    const position = await this.#advanceCursor(page.round);
    return isSnapshot ? [...sets, { ...position, snapshot: true, changes: page.rows.map(decodeChange) }] : sets;
  }

  async #checkContinuity({ chunks, round, scopeId }: ChangeAnswer): Promise<void> {
    const isFromAnswer = this.#cursor.headerId !== UNKNOWN_HEADER;
    const hash = chunks[0]?.header.input.parentHash ?? (await hashRoundHeader(this.#network.lightClient.chain, round));
    if (isFromAnswer && encodeId(hash) !== this.#cursor.headerId)
      throw this.#buildCursorError("names another header than the finalized one of its round");
    if ((isFromAnswer || this.#pendingChunks.length > 0) && scopeId !== this.#cursor.scopeId)
      throw this.#buildCursorError(
        "is for other rows than the account may read now; restore its roles, or start again with a snapshot",
      );
  }

  async #advanceCursor(header: RoundHeader) {
    this.#cursor.round = Number(header.input.round);
    this.#cursor.headerId = encodeId(await hashRoundHeader(this.#network.lightClient.chain, header));
    return { ...this.#describePosition(), time: new Date(Number(header.input.timeUnixMs)) };
  }

  #describePosition() {
    const { round, snapshotStart } = this.#cursor;
    return { round, cursor: formatChangeCursor(this.#cursor), complete: snapshotStart === undefined };
  }

  #buildCursorError(problem: string): InvalidCursorError {
    return new InvalidCursorError(formatChangeCursor(this.#cursor), problem);
  }
}

/** Takes a store key. */
function decodeChange({ key, value, deleted }: { key: Uint8Array; value: Uint8Array; deleted?: boolean }): Change {
  return deleted ? { key: formatKey(key.subarray(1)), deleted } : decodeEntry({ key: key.subarray(1), value });
}
