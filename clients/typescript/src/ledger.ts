import { type DescMessage, fromBinary, type MessageShape } from "@bufbuild/protobuf";
import type { Relay } from "./relay.js";
import { Router } from "./router.js";
import * as pb from "./schema.js";
import { runWithTimeout, shareCalls } from "./tasks.js";
import { decodeText } from "./verify/bytes.js";
import { requireValid } from "./verify/chain.js";
import { type LightClient, UnknownValidatorsError } from "./verify/light-client.js";
import { type KeyRange, selectKey, selectPrefix, verifyRange } from "./verify/range.js";

const REFRESH_INTERVAL_MS = 5_000;
/** Bounds how long after a node's removal the client can send it a transaction. */
const MAX_HOST_LIST_AGE_MS = 60_000;
const { readLedger, getValidatorSetChanges } = pb.LedgerService.method;

/** Follows the validator set and each runtime's hosts, through validators that it does not trust. */
export class Ledger {
  readonly #relay: Relay;
  readonly #lightClient: LightClient;
  readonly #validators = new Router();
  #hosts = new Map<string, Router>();
  #registry: { version?: bigint; rows: pb.Row[] } = { rows: [] };
  #height = 0n;
  #refreshTime = 0;
  #isRefreshing = false;

  constructor(relay: Relay, lightClient: LightClient, genesis: pb.Genesis) {
    this.#relay = relay;
    this.#lightClient = lightClient;
    const nodes = [
      ...genesis.nodes.map(({ body }) => fromBinary(pb.NodeRegistrationSchema, body)),
      ...genesis.entryPoints,
    ];
    this.#validators.setNodes([...new Set(nodes.filter((node) => node.validator).map((node) => node.name))]);
  }

  /** Returns the router over a runtime's hosts. It waits for the validators on first use and after an idle period. */
  async findHosts(runtime: string, signal: AbortSignal): Promise<Router> {
    const ageMs = Math.abs(Date.now() - this.#refreshTime);
    if (!this.#hosts.has(runtime) || ageMs > MAX_HOST_LIST_AGE_MS) {
      await this.#refreshHosts(signal);
    } else if (ageMs > REFRESH_INTERVAL_MS && !this.#isRefreshing) {
      this.#isRefreshing = true;
      // After a failure the known hosts stay in use, and a later call tries again.
      this.#refreshHosts(AbortSignal.timeout(REFRESH_INTERVAL_MS))
        .catch(() => {})
        .finally(() => {
          this.#isRefreshing = false;
        });
    }
    const hosts = this.#hosts.get(runtime);
    if (!hosts) throw new RangeError(`runtime=${runtime} is not in the registry at height=${this.#height}`);
    return hosts;
  }

  /** Calls `verify`, and fetches the validator-set changes that it lacks. */
  async verifyWithChanges<Result>(signal: AbortSignal, verify: () => Promise<Result>): Promise<Result> {
    for (;;) {
      const set = this.#lightClient.newestSet;
      try {
        return await verify();
      } catch (error) {
        if (!(error instanceof UnknownValidatorsError)) throw error;
        if (set === this.#lightClient.newestSet) await this.#fetchChanges(signal).catch(() => Promise.reject(error));
      }
    }
  }

  /** The timeout ends the search for changes that a lying node has invented. */
  readonly #fetchChanges = shareCalls((signal) => {
    const set = this.#lightClient.newestSet;
    return runWithTimeout(REFRESH_INTERVAL_MS, signal, (signal) =>
      this.#validators.findAnswer(signal, async (validator) => {
        const { changes } = await this.#relay.callMethod(
          validator,
          getValidatorSetChanges,
          {
            minHeight: set.firstHeight,
          },
          signal,
        );
        if (set !== this.#lightClient.newestSet) return;
        requireValid(changes.length > 0, `validator=${validator} has no change from min_height=${set.firstHeight}`);
        for (const change of changes) await this.#lightClient.applyChange(change);
      }),
    );
  });

  readonly #refreshHosts = shareCalls(async (signal) => {
    const state = await this.#validators.findAnswer(signal, (validator) => this.#readState(validator, signal));
    [this.#height, this.#registry, this.#refreshTime] = [state.height, state.registry, Date.now()];
    this.#validators.setNodes(state.summary.validators);
    const nodes = [...decodeRows(state.registry.rows, "registry/node/", pb.NodeSchema).values()];
    const active = nodes.flatMap(({ registration, suspended }) => (registration && !suspended ? registration : []));
    const hosts = new Map<string, Router>();
    for (const [runtime, descriptor] of decodeRows(
      state.registry.rows,
      "registry/runtime/",
      pb.RuntimeDescriptorSchema,
    )) {
      const operators = new Set(descriptor.hosts);
      for (const { operator } of state.committees.get(runtime)?.convictions ?? []) operators.delete(operator);
      const router = this.#hosts.get(runtime) ?? new Router();
      router.setNodes(
        active
          .filter((node) => node.runtimes.includes(runtime) && operators.has(node.operator))
          .map((node) => node.name),
      );
      hosts.set(runtime, router);
    }
    this.#hosts = hosts;
  });

  async #readState(validator: string, signal: AbortSignal) {
    // The first answer selects the block for all later ones.
    let height = 0n;
    const readRange = async (range: KeyRange | undefined) => {
      let rows: pb.Row[] = [];
      while (range) {
        const { block, proof } = await this.#relay.callMethod(validator, readLedger, { ...range, height }, signal);
        const { header } = await this.verifyWithChanges(signal, () => this.#lightClient.verifyBlock(block));
        requireValid(
          height > 0n ? header.height === height : header.height >= this.#height,
          `validator=${validator} answered at height=${header.height}, expected ${height || this.#height}`,
        );
        const page = await verifyRange(this.#lightClient.chain, header.appHash, range, proof);
        [height, rows, range] = [header.height, rows.concat(page.rows), page.remainder];
      }
      return rows;
    };
    const [row] = await readRange(selectKey("summary"));
    requireValid(row, `the ledger has no summary at height=${height}`);
    const summary = fromBinary(pb.LedgerSummarySchema, row.value);
    const version = summary.registryVersion;
    const [registryRows, committeeRows] = await Promise.all([
      version === this.#registry.version ? this.#registry.rows : readRange(selectPrefix("registry/")),
      readRange(selectPrefix("committees/")),
    ]);
    const committees = decodeRows(committeeRows, "committees/", pb.RuntimeCommitteesSchema);
    return { height, summary, committees, registry: { version, rows: registryRows } };
  }
}

/** Decodes the rows under `prefix`, indexed by the rest of their keys. */
function decodeRows<Schema extends DescMessage>(
  rows: pb.Row[],
  prefix: string,
  schema: Schema,
): Map<string, MessageShape<Schema>> {
  const messages = new Map<string, MessageShape<Schema>>();
  for (const row of rows) {
    const key = decodeText(row.key);
    if (key.startsWith(prefix)) messages.set(key.slice(prefix.length), fromBinary(schema, row.value));
  }
  return messages;
}
