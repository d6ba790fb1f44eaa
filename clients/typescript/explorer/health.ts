import { type Child, createElement } from "./dom.js";
import { compareNames, formatCount, formatDuration } from "./format.js";
import { renderNodeLink } from "./nodes.js";
import type { Network, NetworkNode, Runtime, Snapshot } from "./snapshot.js";

const MAX_BLOCK_AGE_MS = 10_000;

/** From the most severe verdict to the least. */
export const VERDICT_COLORS = {
  "Not current": "danger",
  Outage: "danger",
  Degraded: "warning",
  "Not probed": "muted",
  Live: "success",
};
type Verdict = keyof typeof VERDICT_COLORS;

export interface Health {
  verdict: Verdict;
  notices: Child;
  /** The snapshot's network, without the claims that are outdated. */
  network?: Network;
}

interface Finding {
  verdict: Verdict;
  description: Child;
}

export function assessHealth(snapshot: Snapshot, isConnected: boolean): Health {
  const staleness = describeStaleness(snapshot, isConnected);
  let { network } = snapshot;
  if (network && staleness) network = discardServingStates(network);
  if (network && !isConnected) network = discardObservations(network);

  const findings: Finding[] = [];
  if (staleness) findings.push({ verdict: "Not current", description: staleness });
  if (network && isConnected) findings.push(...listProbeFindings(network));
  const notices = findings.map(({ verdict, description }) => renderNotice(VERDICT_COLORS[verdict], description));
  if (network && network.halt_height >= network.height) {
    const height = formatCount(network.halt_height);
    notices.push(renderNotice("warning", `Validators halt for an upgrade after block ${height}.`));
  }
  return { verdict: findings[0]?.verdict ?? "Live", notices, network };
}

function renderNotice(color: string, description: Child): Element {
  return createElement(`p.${color}`, {}, createElement("span", {}, description));
}

/** Returns the reason why the page does not show a recent block, if there is one. */
function describeStaleness({ error, network, time_unix_ms }: Snapshot, isConnected: boolean): string | undefined {
  if (!isConnected) return "The explorer's server does not answer.";
  if (error) return `The validators do not answer: ${error}`;
  if (!network) return "Waiting for the validators.";
  const ageMs = time_unix_ms - network.block_time_unix_ms;
  if (ageMs > MAX_BLOCK_AGE_MS)
    return `The latest block is ${formatDuration(ageMs)} old. No transaction is finalized without a new block.`;
  if (ageMs < -MAX_BLOCK_AGE_MS)
    return `The explorer's clock is ${formatDuration(-ageMs)} behind the latest block, so a halt would not show.`;
  return undefined;
}

/** A runtime serves only while blocks come, whatever its nodes answer. */
function discardServingStates(network: Network): Network {
  const runtimes = network.runtimes.map(
    (runtime): Runtime => (runtime.state === "serving" ? { ...runtime, state: "unprobed" } : runtime),
  );
  return { ...network, runtimes };
}

/** Without the server, neither the probes nor the latest rates describe the present. */
function discardObservations(network: Network): Network {
  const nodes = network.nodes.map(
    (node): NetworkNode => ({ ...node, state: "unprobed", ready_runtimes: [], unready_runtimes: [] }),
  );
  const rates = { transactions: [], rounds: [], backup_rounds: [] };
  const runtimes = network.runtimes.map((runtime) => ({ ...runtime, ready_count: 0, rates }));
  return { ...network, nodes, runtimes, rate_times_unix_ms: [] };
}

/** Returns the findings in the order of VERDICT_COLORS. */
function listProbeFindings({ nodes, runtimes }: Network): Finding[] {
  const findRuntimes = (verdict: Verdict, state: Runtime["state"], label: string): Finding[] => {
    const names = listNames(runtimes, state);
    return names.length > 0 ? [{ verdict, description: `${label}: ${names.join(", ")}.` }] : [];
  };
  const findNodes = (verdict: Verdict, state: NetworkNode["state"], label: string): Finding[] => {
    const names = listNames(nodes, state);
    const description = [`${label}, ${names.length} of ${nodes.length} nodes:`, names.map(renderNodeLink)];
    return names.length > 0 ? [{ verdict, description }] : [];
  };
  return [
    ...findRuntimes("Outage", "stopped", "Stopped, because too few nodes of the committee serve"),
    ...findRuntimes("Degraded", "unelected", "Waiting for a committee"),
    ...findNodes("Degraded", "down", "Down or unreachable"),
    ...findNodes("Degraded", "unready", "Running but not ready"),
    ...findNodes("Not probed", "unprobed", "Not probed"),
  ];
}

function listNames(items: { name: string; state: string }[], state: string): string[] {
  return items.flatMap((item) => (item.state === state ? item.name : [])).sort(compareNames);
}
