import { createElement, getElement, setContent } from "./dom.js";
import { formatCount } from "./format.js";
import { assessHealth, VERDICT_COLORS } from "./health.js";
import { renderConvictions, renderMissedVotes, renderNodeDetails, renderNodes } from "./nodes.js";
import { renderOverview } from "./overview.js";
import { listenForReceipts } from "./receipt.js";
import { renderRuntimes } from "./runtimes.js";
import type { Selection, Snapshot } from "./snapshot.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;

const selection: Selection = { filter: "" };
let snapshot: Snapshot = { chain_id: "", time_unix_ms: 0 };
let isConnected = true;

function renderPage(): void {
  const { verdict, notices, network } = assessHealth(snapshot, isConnected);
  setContent("chain", snapshot.chain_id);
  setContent(
    "status",
    createElement(`span.badge.${VERDICT_COLORS[verdict]}`, {}, verdict),
    network && `Block ${formatCount(network.height)}`,
  );
  setContent("notices", notices);
  setContent("overview", network && renderOverview(network));
  setContent("runtimes", network && renderRuntimes(network, selection));
  setContent("nodes", network && renderNodes(network, selection));
  setContent("node-details", network && renderNodeDetails(network, selection));
  setContent("convictions", network && renderConvictions(network, selection));
  setContent("missed-votes", network && renderMissedVotes(network, selection));
}

async function pollSnapshots(): Promise<void> {
  try {
    const response = await fetch("snapshot.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    isConnected = response.ok;
    if (response.ok) snapshot = await response.json();
  } catch {
    isConnected = false;
  }
  // A hidden tab gets no animation frames, and so sends no requests.
  setTimeout(() => requestAnimationFrame(pollSnapshots), REFRESH_INTERVAL_MS);
  renderPage();
}

getElement("filter").addEventListener("input", ({ target }) => {
  selection.filter = (target as HTMLInputElement).value.trim().toLowerCase();
  renderPage();
});
document.addEventListener("click", ({ target }) => {
  const dataset = (target as Element).closest<HTMLElement>("[data-node], [data-runtime]")?.dataset;
  if (!dataset) return;
  const kind = dataset.node === undefined ? "runtime" : "node";
  selection[kind] = selection[kind] === dataset[kind] ? undefined : dataset[kind];
  renderPage();
});
document.addEventListener("keydown", ({ key }) => {
  if (key !== "Escape") return;
  selection.node = undefined;
  renderPage();
});
listenForReceipts();
void pollSnapshots();
