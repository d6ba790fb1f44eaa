import { type Relay, RelayError } from "./relay.js";
import * as pb from "./schema.js";

const BATCH_DELAY_MS = 2;
const MAX_BATCH_REQUESTS = 200;
/** Is below the 1 MiB that nginx accepts by default. */
const INITIAL_BATCH_LIMIT_BYTES = 1_000_000;
/** A spurious status 413 cannot lower the limit further. */
const MIN_BATCH_LIMIT_BYTES = 16 << 10;
/** Bounds the size of a request beyond its transaction's body. */
const REQUEST_OVERHEAD_BYTES = 192;
const STATUS_CONTENT_TOO_LARGE = 413;

interface PendingRequest {
  request: pb.Request;
  sizeBytes: number;
  resolve(response: pb.Response): void;
  reject(error: unknown): void;
}

interface Batch {
  node: string;
  requests: PendingRequest[];
  sizeBytes: number;
  /** The HTTP request is aborted once all its requests are, which frees the connection. */
  abortedCount: number;
  controller: AbortController;
  timer: ReturnType<typeof setTimeout>;
}

/** Sends concurrent transactions for one node and runtime as one session, which has one copy of each round proof. */
export class Sessions {
  readonly #relay: Relay;
  readonly #openBatches = new Map<string, Batch>();
  /** Only a batch of one request may exceed this. */
  #batchLimitBytes = INITIAL_BATCH_LIMIT_BYTES;

  constructor(relay: Relay) {
    this.#relay = relay;
  }

  async sendRequest(node: string, request: pb.Request, signal: AbortSignal): Promise<pb.Response> {
    const { kind } = request;
    if (kind.case !== "submit") return this.#relay.callMethod(node, pb.RuntimeService.method.call, request, signal);
    signal.throwIfAborted();
    const key = `${node}/${request.runtime}`;
    const sizeBytes = REQUEST_OVERHEAD_BYTES + (kind.value.transaction?.body.length ?? 0);
    const batch = this.#findBatchWithRoom(key, node, sizeBytes);
    signal.addEventListener("abort", () => {
      batch.abortedCount++;
      if (batch.abortedCount < batch.requests.length) return;
      batch.controller.abort(signal.reason);
      if (this.#openBatches.get(key) === batch) this.#flushBatch(key, batch);
    });
    batch.sizeBytes += sizeBytes;
    const numbered = { ...request, id: BigInt(batch.requests.length) };
    return new Promise((resolve, reject) => batch.requests.push({ request: numbered, sizeBytes, resolve, reject }));
  }

  #findBatchWithRoom(key: string, node: string, sizeBytes: number): Batch {
    const open = this.#openBatches.get(key);
    if (open) {
      if (open.requests.length < MAX_BATCH_REQUESTS && open.sizeBytes + sizeBytes <= this.#batchLimitBytes) return open;
      this.#flushBatch(key, open);
    }
    const timer = setTimeout(() => this.#flushBatch(key, batch), BATCH_DELAY_MS);
    const batch: Batch = {
      node,
      requests: [],
      sizeBytes: 0,
      abortedCount: 0,
      controller: new AbortController(),
      timer,
    };
    this.#openBatches.set(key, batch);
    return batch;
  }

  #flushBatch(key: string, batch: Batch): void {
    this.#openBatches.delete(key);
    clearTimeout(batch.timer);
    void this.#runSession(batch.node, batch.requests, batch.controller.signal);
  }

  /** Settles every element of `pending`. It splits them if a proxy has a lower size limit than the relay. */
  async #runSession(node: string, pending: PendingRequest[], signal: AbortSignal): Promise<void> {
    try {
      const requests = pending.map(({ request }) => request);
      const { responses } = await this.#relay.callMethod(node, pb.RuntimeService.method.session, { requests }, signal);
      deliverResponses(node, pending, responses);
    } catch (error) {
      const isTooLarge = error instanceof RelayError && error.status === STATUS_CONTENT_TOO_LARGE;
      if (isTooLarge && pending.length > 1) this.#splitSession(node, pending, signal);
      else for (const { reject } of pending) reject(error);
    }
  }

  #splitSession(node: string, pending: PendingRequest[], signal: AbortSignal): void {
    const refusedBytes = pending.reduce((sum, { sizeBytes }) => sum + sizeBytes, 0);
    this.#batchLimitBytes = Math.max(MIN_BATCH_LIMIT_BYTES, Math.min(this.#batchLimitBytes, refusedBytes / 2));
    const middle = Math.ceil(pending.length / 2);
    void this.#runSession(node, pending.slice(0, middle), signal);
    void this.#runSession(node, pending.slice(middle), signal);
  }
}

function deliverResponses(node: string, pending: PendingRequest[], responses: pb.Response[]): void {
  const unanswered = new Map(pending.map((element) => [element.request.id, element]));
  const proofs = new Map<bigint, pb.RoundProof>();
  for (const response of responses) {
    if (response.roundProof) proofs.set(response.round, response.roundProof);
    response.roundProof = proofs.get(response.round);
    unanswered.get(response.id)?.resolve(response);
    unanswered.delete(response.id);
  }
  for (const { reject } of unanswered.values()) reject(new Error(`node=${node} omitted a response`));
}
