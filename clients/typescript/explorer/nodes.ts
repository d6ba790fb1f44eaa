import { type Child, createElement, renderFields } from "./dom.js";
import { compareNames, formatCount, matchesFilter } from "./format.js";
import { type Network, type NetworkNode, NODE_STATE_LABELS, type Runtime, type Selection } from "./snapshot.js";

const MAX_MISSED_VOTE_ROWS = 8;

export function renderNodeLink(name: string): Element {
  return createElement("button.link", { "data-node": name }, name);
}

function filterNodes({ nodes }: Network, { filter }: Selection): NetworkNode[] {
  return nodes.filter(({ name, operator, region, ready_runtimes = [], unready_runtimes = [] }) =>
    matchesFilter(filter, name, operator, region, ...ready_runtimes, ...unready_runtimes),
  );
}

export function renderNodes(network: Network, selection: Selection): Child {
  const nodes = filterNodes(network, selection).sort(
    (left, right) => compareNames(left.operator, right.operator) || compareNames(left.name, right.name),
  );
  if (nodes.length === 0) return createElement("p.muted", {}, "No node matches.");
  const legend = Object.entries(NODE_STATE_LABELS).map(([state, label]) => {
    const count = nodes.filter((node) => node.state === state).length;
    return count > 0 && createElement("li", {}, createElement(`span.cell.${state}`, {}), `${label} ${count}`);
  });
  const operators = [...Map.groupBy(nodes, (node) => node.operator)].map(([operator, members]) => {
    const cells = members.map(({ name, state }) =>
      createElement(`button.cell.${state}`, {
        "data-node": name,
        title: `${name}: ${NODE_STATE_LABELS[state]}`,
        "aria-pressed": name === selection.node,
      }),
    );
    return createElement(
      "li",
      {},
      createElement("span.truncated", { title: operator }, operator),
      createElement("div", {}, cells),
    );
  });
  return [createElement("ul.legend", {}, legend), createElement("ul.operators", {}, operators)];
}

export function renderNodeDetails(network: Network, selection: Selection): Child {
  const node = network.nodes.find(({ name }) => name === selection.node);
  if (!node) return undefined;
  const listSeats = (getMembers: (runtime: Runtime) => string[]) =>
    network.runtimes.flatMap((runtime) => (getMembers(runtime).includes(node.name) ? runtime.name : [])).join(", ");
  return [
    createElement("button.close", { "data-node": node.name, "aria-label": "Close" }, "×"),
    createElement("h2", {}, node.name),
    renderFields({
      State: NODE_STATE_LABELS[node.state],
      Operator: node.operator,
      Region: node.region,
      "Ready for": node.ready_runtimes?.join(", "),
      "Not ready for": node.unready_runtimes?.join(", "),
      "Primary of": listSeats(({ primary }) => primary),
      "Backup of": listSeats(({ backup }) => backup),
      "Missed votes": node.missed_vote_count > 0 && formatCount(node.missed_vote_count),
    }),
  ];
}

export function renderConvictions({ convictions }: Network, { filter }: Selection): Child {
  const items = convictions
    .filter(({ node, operator, runtime }) => matchesFilter(filter, node, operator, runtime))
    .sort((left, right) => right.height - left.height)
    .map(({ node, operator, runtime, round }) =>
      createElement(
        "li",
        {},
        renderNodeLink(node),
        createElement("span.muted", {}, `${operator} · ${runtime}, round ${formatCount(round)}`),
      ),
    );
  return items.length > 0 ? createElement("ul", {}, items) : createElement("p.muted", {}, "None.");
}

export function renderMissedVotes(network: Network, selection: Selection): Child {
  const nodes = filterNodes(network, selection)
    .filter((node) => node.missed_vote_count > 0)
    .sort((left, right) => right.missed_vote_count - left.missed_vote_count);
  const max = nodes[0]?.missed_vote_count;
  if (!max) return createElement("p.muted", {}, "None.");
  const items = nodes
    .slice(0, MAX_MISSED_VOTE_ROWS)
    .map(({ name, missed_vote_count: value }) =>
      createElement(
        "li",
        {},
        renderNodeLink(name),
        createElement("progress.warning", { max, value, "aria-hidden": true }),
        createElement("span", {}, formatCount(value)),
      ),
    );
  return [
    createElement("ul", {}, items),
    nodes.length > items.length &&
      createElement("p.muted", {}, `The highest ${items.length} of ${nodes.length} nodes.`),
  ];
}
