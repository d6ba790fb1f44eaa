import { fromBinary } from "@bufbuild/protobuf";
import { checkExcerptOperators, checkExcerptSeats, listExcerptRanges } from "./registry-excerpt.js";
import type { Relay } from "./relay.js";
import {
  decodeRows,
  isSelected,
  type Registry,
  type RouterSet,
  RoutingTable,
  type RuntimeSelection,
} from "./routing-table.js";
import * as pb from "./schema.js";
import type { TaskSignal } from "./task-signal.js";
import { requireValid } from "./verify/chain.js";
import type { LightClient } from "./verify/light-client.js";
import { type KeyRange, selectKey, selectPrefix, verifyRange } from "./verify/range.js";

export interface TableQuery {
  selection: RuntimeSelection;
  previous: RoutingTable | undefined;
  minHeight: bigint;
  needsNewest: boolean;
  acceptsExcerpt: boolean;
}

/** Reads routing tables from hosts' caches, so that the validators' work does not grow with the number of clients. */
export class HostTableReader {
  readonly #relay: Relay;
  readonly #lightClient: LightClient;
  readonly #maxStalenessMs: number;
  readonly #routers: RouterSet;
  /** Holds the compute nodes of the genesis in a random order. */
  readonly #genesisNodes: pb.NodeRegistration[];
  readonly #regions: Map<string, string>;

  constructor(relay: Relay, lightClient: LightClient, genesis: pb.Genesis, maxStalenessMs: number, routers: RouterSet) {
    this.#relay = relay;
    this.#lightClient = lightClient;
    this.#maxStalenessMs = maxStalenessMs;
    this.#routers = routers;
    this.#genesisNodes = genesis.nodes
      .map(({ body }) => ({ node: fromBinary(pb.NodeRegistrationSchema, body), sortKey: Math.random() }))
      .filter(({ node }) => node.runtimes.length > 0)
      .sort((left, right) => left.sortKey - right.sortKey)
      .map(({ node }) => node);
    this.#regions = new Map(genesis.operators.map(({ name, region }) => [name, region]));
  }

  /**
   * Returns up to two nodes, if possible in different regions. They may be convicted or removed by now, and learn only
   * the names of the runtimes.
   */
  selectHosts({ previous, selection }: TableQuery): string[] {
    const [first, ...others] = listHostsInUse(previous) ?? this.#listGenesisHosts(selection);
    if (!first) return [];
    const region = this.#regions.get(first.operator);
    const second = others.find(({ operator }) => this.#regions.get(operator) !== region) ?? others[0];
    return second ? [first.name, second.name] : [first.name];
  }

  /** Any compute node answers, which a runtime that is newer than the genesis needs. */
  #listGenesisHosts(selection: RuntimeSelection) {
    const hosts = this.#genesisNodes.filter(({ runtimes }) => runtimes.some((name) => isSelected(selection, name)));
    return hosts.length > 0 ? hosts : this.#genesisNodes;
  }

  /** Accepts no stale block, so a host can hide a conviction no longer than a validator can. */
  async readTable(host: string, query: TableQuery, signal: TaskSignal): Promise<RoutingTable> {
    const { selection, previous, minHeight, needsNewest } = query;
    const runtimes = selection === "all" ? [] : [...selection];
    const acceptsExcerpts = query.acceptsExcerpt && runtimes.length > 0;
    const isReusable =
      previous?.registry.selection === selection && (acceptsExcerpts || !previous.registry.excerptNodes);
    const known = isReusable ? previous : undefined;
    const request = {
      runtimes,
      needsNewest,
      minHeight,
      acceptsExcerpts,
      nextRegistryVersion: known ? known.summary.registryVersion + 1n : 0n,
      validatorChangeCount: this.#lightClient.changeCount,
    };
    const response = await this.#relay.callMethod(host, pb.RuntimeService.method.readRouting, request, signal);
    await this.#lightClient.addChanges(response.validatorChanges);
    const ranges =
      selection === "all"
        ? [selectPrefix("committees/"), selectPrefix("tip/")]
        : selection.flatMap((name) => [selectKey(`committees/${name}`), selectKey(`tip/${name}`)]);
    const { block, summary, rows } = await this.#verifyRanges(response.routing, ranges, 0n);
    const { height } = block.header;
    requireValid(height >= minHeight, `height=${height} is below min_height=${minHeight}`);
    this.#lightClient.clock.checkFreshness(block.timeUnixMs, this.#maxStalenessMs);
    requireValid(this.#lightClient.hasCountedChanges(height, summary), "validator-set changes are missing");

    const version = summary.registryVersion;
    let registry = version === known?.summary.registryVersion ? known.registry : undefined;
    if (selection !== "all" && acceptsExcerpts && !response.registry)
      registry ??= await this.#verifyExcerpts(response.excerpts, selection, version);
    registry ??= decodeRegistry(
      (await this.#verifyRanges(response.registry, [selectPrefix("registry/")], version)).rows,
      selection,
    );
    const table = new RoutingTable(block, summary, registry, rows, this.#routers);
    for (const [runtime, { committees }] of table.routes)
      if (registry.excerptNodes) checkExcerptSeats(registry.excerptNodes, runtime, committees?.current);
    return table;
  }

  async #verifyExcerpts(excerpts: pb.RegistryExcerpt[], runtimes: readonly string[], minVersion: bigint) {
    requireValid(
      excerpts.length === runtimes.length,
      `excerpt_count=${excerpts.length}, expected runtime_count=${runtimes.length}`,
    );
    let rows: pb.Row[] = [];
    for (const [index, excerpt] of excerpts.entries()) {
      const ranges = listExcerptRanges(runtimes[index] as string, excerpt.nodes);
      rows = rows.concat((await this.#verifyRanges(excerpt.rows, ranges, minVersion)).rows);
    }
    const registry = decodeRegistry(rows, runtimes);
    for (const runtime of runtimes) checkExcerptOperators(registry, runtime);
    return { ...registry, excerptNodes: new Set(excerpts.flatMap(({ nodes }) => nodes)) };
  }

  /** Verifies the summary, and then `ranges`. */
  async #verifyRanges(proven: pb.ProvenRanges | undefined, ranges: KeyRange[], minRegistryVersion: bigint) {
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
    requireValid(
      summary.registryVersion >= minRegistryVersion,
      `registry_version=${summary.registryVersion} is below min_version=${minRegistryVersion}`,
    );
    return { block, summary, rows };
  }
}

/** Starts with the host that has answered last, to which the relay has a connection. */
function listHostsInUse(table: RoutingTable | undefined) {
  const routers = [...(table?.routes.values() ?? [])].map(({ router }) => router);
  const router = routers.find(({ lastNode }) => lastNode !== "") ?? routers[0];
  if (!router?.operators.size) return undefined;
  const getRank = (name: string) => 2 * Number(router.isDemoted(name)) + Number(name !== router.lastNode);
  return [...router.operators]
    .map(([name, operator]) => ({ name, operator }))
    .sort((left, right) => getRank(left.name) - getRank(right.name));
}

function decodeRegistry(rows: pb.Row[], selection: RuntimeSelection): Registry {
  const runtimes = decodeRows(rows, "registry/runtime/", pb.RuntimeDescriptorSchema);
  return {
    nodes: decodeRows(rows, "registry/node/", pb.NodeSchema),
    runtimes: new Map([...runtimes].filter(([name]) => isSelected(selection, name))),
    selection,
  };
}
