import type { Relay } from "./relay.js";
import { decodeRows, isSelected, type Registry, RoutingTable } from "./routing-table.js";
import * as pb from "./schema.js";
import type { TaskSignal } from "./task-signal.js";
import { runWithTimeout } from "./tasks.js";
import { requireValid } from "./verify/chain.js";
import type { LightClient } from "./verify/light-client.js";
import { type KeyRange, selectKey, selectPrefix, verifyRange } from "./verify/range.js";

const HOST_TIMEOUT_MS = 1_500;
/** How long only validators are asked after a host has failed. */
const HOST_RETRY_DELAY_MS = 15_000;
/** Equals protocol.MaxRoutingRuntimes. */
const MAX_ROUTING_RUNTIMES = 4;
/** Asks for no validator-set changes. They are rare, and a block that needs one sends the client to the validators. */
const ALL_CHANGES = 2 ** 32 - 1;

/** Renews a routing table from a host's cache, so that the validators' work does not grow with the number of clients. */
export class HostTableReader {
  readonly #relay: Relay;
  readonly #lightClient: LightClient;
  readonly #maxStalenessMs: number;
  #retryTime = 0;
  #failureCount = 0;

  constructor(relay: Relay, lightClient: LightClient, maxStalenessMs: number) {
    this.#relay = relay;
    this.#lightClient = lightClient;
    this.#maxStalenessMs = maxStalenessMs;
  }

  /** Returns a table with the runtimes of `previous` and a fresh block from `minHeight` on, or undefined. */
  async renewTable(
    previous: RoutingTable,
    minHeight: bigint,
    needsNewest: boolean,
    parent: TaskSignal,
  ): Promise<RoutingTable | undefined> {
    const { selection } = previous.registry;
    const [route] = previous.routes.values();
    const hosts = [...(route?.router.operators.keys() ?? [])].filter((node) => !route?.router.isDemoted(node));
    const host = hosts[this.#failureCount % hosts.length];
    const isTooLarge = selection !== "all" && selection.length > MAX_ROUTING_RUNTIMES;
    if (host === undefined || isTooLarge || performance.now() < this.#retryTime) return undefined;
    const request = {
      runtimes: selection === "all" ? [] : [...selection],
      needsNewest,
      minHeight,
      nextRegistryVersion: previous.summary.registryVersion + 1n,
      validatorChangeCount: ALL_CHANGES,
    };
    try {
      const response = await runWithTimeout(HOST_TIMEOUT_MS, parent, (signal) =>
        this.#relay.callMethod(host, pb.RuntimeService.method.readRouting, request, signal),
      );
      return await this.#verifyTable(previous, minHeight, response);
    } catch {
      // The validators' answer, or their failure, is what the caller gets.
      this.#failureCount++;
      this.#retryTime = performance.now() + HOST_RETRY_DELAY_MS;
      return undefined;
    }
  }

  async #verifyTable(previous: RoutingTable, minHeight: bigint, response: pb.ReadRoutingResponse) {
    const { selection } = previous.registry;
    const ranges =
      selection === "all"
        ? [selectPrefix("committees/"), selectPrefix("tip/")]
        : selection.flatMap((name) => [selectKey(`committees/${name}`), selectKey(`tip/${name}`)]);
    const { block, summary, rows } = await this.#verifyRanges(response.routing, ranges);
    const { height } = block.header;
    requireValid(height >= minHeight, `height=${height} is below min_height=${minHeight}`);
    this.#lightClient.clock.checkFreshness(block.timeUnixMs, this.#maxStalenessMs);
    requireValid(this.#lightClient.hasCountedChanges(height, summary), "validator-set changes are missing");
    if (summary.registryVersion === previous.summary.registryVersion)
      return new RoutingTable(block, summary, previous.registry, rows, previous);

    const proved = await this.#verifyRanges(response.registry, [selectPrefix("registry/")]);
    requireValid(proved.summary.registryVersion >= summary.registryVersion, "the registry is older than the summary");
    const runtimes = decodeRows(proved.rows, "registry/runtime/", pb.RuntimeDescriptorSchema);
    const registry: Registry = {
      nodes: decodeRows(proved.rows, "registry/node/", pb.NodeSchema),
      runtimes: new Map([...runtimes].filter(([name]) => isSelected(selection, name))),
      selection,
    };
    return new RoutingTable(block, summary, registry, rows, previous);
  }

  /** Verifies the summary, and then `ranges`. */
  async #verifyRanges(proven: pb.ProvenRanges | undefined, ranges: KeyRange[]) {
    const block = await this.#lightClient.verifyBlock(proven?.block);
    const pages = (proven?.pages ?? []).values();
    let rows: pb.Row[] = [];
    for (const range of [selectKey("summary"), ...ranges]) {
      for (let remainder: KeyRange | undefined = range; remainder;) {
        const page = await verifyRange(this.#lightClient.chain, block.header.appHash, remainder, pages.next().value);
        rows = rows.concat(page.rows);
        remainder = page.remainder;
      }
    }
    const summary = decodeRows(rows, "summary", pb.LedgerSummarySchema).get("");
    requireValid(summary, `the ledger has no summary at height=${block.header.height}`);
    return { block, summary, rows };
  }
}
