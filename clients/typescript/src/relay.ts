import {
  create,
  type DescMethod,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import { describeError } from "./errors.js";
import * as pb from "./schema.js";
import { concatBytes, decodeText } from "./verify/bytes.js";

const MAX_RESPONSE_BYTES = 32 << 20;
const MAX_ERROR_BYTES = 500;
const BATCH_DELAY_MS = 2;
const MAX_BATCH_REQUESTS = 200;
/** A batch exceeds this by at most one transaction, and so stays below the relay's limit of 4 MiB. */
const BATCH_FLUSH_BYTES = 2 << 20;

interface Batch {
  calls: { request: pb.Request; resolve(response: pb.Response): void; reject(error: unknown): void }[];
  byteCount: number;
  /** The HTTP request is aborted once all its calls are, which frees the connection. */
  abortedCount: number;
  controller: AbortController;
  timer: ReturnType<typeof setTimeout>;
}

/** Sends requests to nodes through a relay or a gateway. Nothing that it returns is verified. */
export class Relay {
  readonly #url: string;
  readonly #headers: Record<string, string>;
  readonly #batches = new Map<string, Batch>();

  constructor(url: string, token: string | undefined) {
    if (!/^https?:\/\/./i.test(url)) throw new TypeError(`relayUrl=${url} is not an http or https URL`);
    this.#url = url.replace(/\/$/, "");
    this.#headers = { "Content-Type": "application/proto", ...(token && { Authorization: `Bearer ${token.trim()}` }) };
  }

  async callMethod<Method extends DescMethod>(
    node: string,
    method: Method,
    input: MessageInitShape<Method["input"]>,
    signal: AbortSignal,
  ): Promise<MessageShape<Method["output"]>> {
    const url = `${this.#url}/nodes/${encodeURIComponent(node)}/${method.parent.typeName}/${method.name}`;
    const body = toBinary(method.input, create(method.input, input));
    const response = await fetch(url, {
      method: "POST",
      headers: this.#headers,
      body,
      signal,
      redirect: "error",
    }).catch((error) => {
      throw new Error(`POST ${url}: ${describeError(error.cause ?? error)}`);
    });
    const bytes = await readBody(response);
    if (!response.ok) throw new RelayError(url, response.status, decodeText(bytes.subarray(0, MAX_ERROR_BYTES)));
    return fromBinary<Method["output"]>(method.output, bytes);
  }

  /** Concurrent transactions for one node and runtime share a session, and so one copy of each round proof. */
  sendRequest(node: string, request: pb.Request, signal: AbortSignal): Promise<pb.Response> {
    const { kind } = request;
    if (kind.case !== "submit") return this.callMethod(node, pb.RuntimeService.method.call, request, signal);
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const key = `${node}/${request.runtime}`;
      const flushBatch = () => {
        this.#batches.delete(key);
        clearTimeout(batch.timer);
        void this.#sendBatch(node, batch);
      };
      const batch: Batch = this.#batches.get(key) ?? {
        calls: [],
        byteCount: 0,
        abortedCount: 0,
        controller: new AbortController(),
        timer: setTimeout(flushBatch, BATCH_DELAY_MS),
      };
      this.#batches.set(key, batch);
      batch.calls.push({ request: { ...request, id: BigInt(batch.calls.length) }, resolve, reject });
      signal.addEventListener("abort", () => {
        if (++batch.abortedCount < batch.calls.length) return;
        batch.controller.abort(signal.reason);
        if (this.#batches.get(key) === batch) flushBatch();
      });
      batch.byteCount += kind.value.transaction?.body.length ?? 0;
      if (batch.calls.length >= MAX_BATCH_REQUESTS || batch.byteCount >= BATCH_FLUSH_BYTES) flushBatch();
    });
  }

  async #sendBatch(node: string, { calls, controller }: Batch): Promise<void> {
    const unanswered = new Map(calls.map((call) => [call.request.id, call]));
    let failure: unknown = new Error(`node=${node} omitted a response`);
    try {
      const requests = calls.map(({ request }) => request);
      const { responses } = await this.callMethod(
        node,
        pb.RuntimeService.method.session,
        { requests },
        controller.signal,
      );
      const proofs = new Map<bigint, pb.RoundProof>();
      for (const response of responses) {
        if (response.roundProof) proofs.set(response.round, response.roundProof);
        response.roundProof = proofs.get(response.round);
        unanswered.get(response.id)?.resolve(response);
        unanswered.delete(response.id);
      }
    } catch (error) {
      failure = error;
    }
    for (const { reject } of unanswered.values()) reject(failure);
  }
}

/** The relay answered with an HTTP error. */
export class RelayError extends Error {
  override name = "RelayError";
  readonly retryable: boolean;

  constructor(
    url: string,
    readonly status: number,
    body: string,
  ) {
    super(`POST ${url}: status=${status} ${body.trim()}`);
    this.retryable = status === 429 || status >= 500;
  }
}

async function readBody(response: Response): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    chunks.push(chunk.value);
    byteCount += chunk.value.length;
    if (byteCount > MAX_RESPONSE_BYTES) {
      await reader?.cancel();
      throw new Error(`POST ${response.url}: the response exceeds max_response_bytes=${MAX_RESPONSE_BYTES}`);
    }
  }
  return concatBytes(...chunks);
}
