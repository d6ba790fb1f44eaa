import { renderChart, renderPlot } from "./charts.js";
import { type Child, createElement, renderFields } from "./dom.js";
import { filterRuntimes } from "./filter.js";
import { compareNames, formatCount, formatRate } from "./format.js";
import { renderNodeLink } from "./nodes.js";
import type { Network, Runtime, Selection } from "./snapshot.js";

const COLUMNS = [
  "Runtime",
  "State",
  "Round",
  "Tx/s",
  "Trend",
  "Rounds/s",
  "Disputed or delayed",
  "Missed votes",
  "Ready hosts",
  "Proposer",
];

const STATES: Record<Runtime["state"], { selector: string; label: string }> = {
  serving: { selector: "span.success", label: "Serving" },
  stopped: { selector: "strong.danger", label: "Stopped" },
  unprobed: { selector: "span.muted", label: "Unknown" },
  unelected: { selector: "strong.warning", label: "No committee" },
  retired: { selector: "span.muted", label: "Retired" },
};

function renderDetails({ rate_times_unix_ms }: Network, runtime: Runtime): Element {
  const fields = renderFields({
    Primary: runtime.primary.length > 0 ? runtime.primary.map(renderNodeLink) : "No committee is elected",
    Backup: runtime.backup.length > 0 && runtime.backup.map(renderNodeLink),
    Code: runtime.code,
    "Replaced by": runtime.successor ?? false,
    Transactions: formatCount(runtime.transaction_count),
    "State root": runtime.root && createElement("code", {}, runtime.root),
  });
  const chart = renderChart(rate_times_unix_ms, [{ values: runtime.rates.transactions, color: "accent" }]);
  return createElement(
    "tr.details",
    {},
    createElement("td", { colspan: COLUMNS.length }, fields, createElement("h3", {}, "Transactions per second"), chart),
  );
}

function renderRuntime(network: Network, runtime: Runtime, isSelected: boolean): Element {
  const { name, rates, backup_round_count, ready_count, host_count } = runtime;
  const cells: Child[] = [
    createElement("button.disclosure", { "aria-expanded": isSelected, title: name }, name),
    createElement(STATES[runtime.state].selector, {}, STATES[runtime.state].label),
    formatCount(runtime.round),
    formatRate(rates.transactions.at(-1)),
    renderPlot(network.rate_times_unix_ms, [{ values: rates.transactions, color: "accent" }]),
    formatRate(rates.rounds.at(-1)),
    createElement(rates.backup_rounds.at(-1) ? "strong.warning" : "span", {}, formatCount(backup_round_count)),
    formatCount(runtime.missed_vote_count),
    createElement(
      ready_count < runtime.primary.length + runtime.backup.length ? "strong.danger" : "span",
      {},
      `${ready_count} / ${host_count}`,
    ),
    runtime.proposer ? renderNodeLink(runtime.proposer) : createElement("strong.danger", {}, "none"),
  ];
  const row = createElement(
    "tr",
    { "data-runtime": name },
    cells.map((cell) => createElement("td", {}, cell)),
  );
  return createElement("tbody", {}, row, isSelected && renderDetails(network, runtime));
}

export function renderRuntimes(network: Network, selection: Selection): Child {
  const runtimes = filterRuntimes(network, selection).sort((left, right) => compareNames(left.name, right.name));
  if (runtimes.length === 0) return createElement("p.muted", {}, "No runtime matches.");
  const header = createElement(
    "thead",
    {},
    createElement(
      "tr",
      {},
      COLUMNS.map((title) => createElement("th", {}, title)),
    ),
  );
  return createElement(
    "table",
    {},
    header,
    runtimes.map((runtime) => renderRuntime(network, runtime, runtime.name === selection.runtime)),
  );
}
