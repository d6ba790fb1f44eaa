import { VerificationError } from "../src/verify/chain.js";
import type { Report } from "../src/verify/receipt.js";
import { type Child, createElement, getElement, renderFields, setContent } from "./dom.js";
import { formatCount } from "./format.js";
import { verifyReceiptFile } from "./verifier.js";

const MAX_FILE_BYTES = 64 << 20;
const MAX_MESSAGE_LENGTH = 300;

function renderVerdict(color: string, verdict: string, file: File, details: Child): Child {
  return createElement(
    `div.verdict.${color}`,
    {},
    createElement("strong", {}, verdict),
    createElement("p.truncated.muted", {}, file.name),
    details,
  );
}

/** The outcome's result, error code and events are application data, so they are not shown. */
function renderReport(report: Report): Child {
  return renderFields({
    Outcome: report.error ? "Rejected by the runtime" : "Succeeded",
    Runtime: report.runtime,
    Round: `${formatCount(report.round)}, index ${formatCount(report.index)}`,
    Block: formatCount(report.height),
    Time: report.time.toISOString(),
    Transaction: createElement("code", {}, report.transactionId),
    Account: createElement("code", {}, report.account),
  });
}

async function verifyFile(file: File): Promise<Child> {
  try {
    if (!isSecureContext) throw new Error("Browsers verify signatures only on HTTPS pages and on localhost.");
    if (file.size > MAX_FILE_BYTES) throw new Error(`size_bytes=${file.size} exceeds max_file_bytes=${MAX_FILE_BYTES}`);
    const genesis = await fetch("genesis.json");
    if (!genesis.ok) throw new Error(`GET genesis.json: status=${genesis.status}`);
    const report = await verifyReceiptFile(await genesis.text(), await file.text());
    return renderVerdict("success", "Valid receipt", file, renderReport(report));
  } catch (error) {
    // The message of a SyntaxError would quote the file.
    const message = error instanceof SyntaxError ? "the file is not JSON" : (error as Error).message;
    const details = createElement("p", {}, message.slice(0, MAX_MESSAGE_LENGTH));
    return error instanceof VerificationError || error instanceof SyntaxError
      ? renderVerdict("danger", "Invalid receipt", file, details)
      : renderVerdict("warning", "Not checked", file, details);
  }
}

/** Verifies files that are chosen, or dropped anywhere on the page. */
export function listenForReceipts(): void {
  let latestFiles: File[];
  async function showVerdicts(files: File[]): Promise<void> {
    if (files.length === 0) return;
    latestFiles = files;
    setContent("verdicts", createElement("p.muted", {}, "Verifying…"));
    const verdicts: Child[] = [];
    for (const file of files) verdicts.push(await verifyFile(file));
    // A slow verdict must not replace that of a later file.
    if (files !== latestFiles) return;
    setContent("verdicts", verdicts);
    getElement("verdicts").scrollIntoView({ block: "nearest" });
  }

  const input = getElement("receipt-file") as HTMLInputElement;
  input.addEventListener("change", () => {
    void showVerdicts([...(input.files ?? [])]);
    // Otherwise choosing the same file again, after editing it, would raise no event.
    input.value = "";
  });
  for (const type of ["dragover", "dragleave", "drop"] as const) {
    document.addEventListener(type, (event) => {
      event.preventDefault();
      document.body.classList.toggle("dragging", type === "dragover");
      if (type === "drop") void showVerdicts([...(event.dataTransfer?.files ?? [])]);
    });
  }
}
