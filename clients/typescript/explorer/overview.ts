import { renderChart } from "./charts.js";
import { type Child, createElement } from "./dom.js";
import { formatCount, formatDuration, formatRate } from "./format.js";
import type { Network, Rate, Runtime } from "./snapshot.js";

const BEACON_PHASES = ["dealing", "revealing", "elected"];

function sumRates({ rate_times_unix_ms, runtimes }: Network, name: keyof Runtime["rates"]): Rate[] {
  return rate_times_unix_ms.map((_, index) => {
    const known = runtimes.flatMap(({ rates }) => rates[name][index] ?? []);
    return known.length === runtimes.length ? known.reduce((sum, rate) => sum + rate, 0) : null;
  });
}

function renderCard(title: string, value: string, note: Child, ...body: Child[]): Element {
  const figure = createElement("p.figure", {}, createElement("strong", {}, value), createElement("span", {}, note));
  return createElement("section", { "aria-label": title }, createElement("h2", {}, title), figure, body);
}

function renderEpoch(network: Network): Element {
  const [elapsedMs, durationMs] = [network.block_time_unix_ms - network.epoch_start_unix_ms, network.epoch_duration_ms];
  return renderCard(
    "Epoch",
    formatCount(network.epoch),
    elapsedMs > durationMs
      ? `extended by ${formatDuration(elapsedMs - durationMs)}`
      : `${formatDuration(elapsedMs)} of ${formatDuration(durationMs)}`,
    createElement("progress", { max: durationMs, value: elapsedMs, "aria-label": "Elapsed part of the epoch" }),
    createElement("h3", {}, `Beacon for epoch ${formatCount(network.epoch + 1)}`),
    createElement(
      "ol.phases",
      {},
      BEACON_PHASES.map((phase) => createElement("li", { "aria-current": phase === network.beacon_phase }, phase)),
    ),
    createElement("h3", {}, "Beacon output of this epoch"),
    createElement("code.truncated", { title: network.beacon_output }, network.beacon_output || "none"),
  );
}

export function renderOverview(network: Network): Child {
  const times = network.rate_times_unix_ms;
  const transactions = sumRates(network, "transactions");
  const [rounds, backupRounds] = [sumRates(network, "rounds"), sumRates(network, "backup_rounds")];
  const transactionCount = network.runtimes.reduce((sum, runtime) => sum + runtime.transaction_count, 0);
  return [
    renderCard(
      "Transactions per second",
      formatRate(transactions.at(-1)),
      `${formatCount(transactionCount)} in total`,
      renderChart(times, [{ values: transactions, color: "accent" }]),
    ),
    renderCard(
      "Rounds per second",
      formatRate(rounds.at(-1)),
      createElement("span.warning", {}, `${formatRate(backupRounds.at(-1))} disputed or delayed`),
      renderChart(times, [
        { values: rounds, color: "accent" },
        { values: backupRounds, color: "warning" },
      ]),
    ),
    renderEpoch(network),
  ];
}
