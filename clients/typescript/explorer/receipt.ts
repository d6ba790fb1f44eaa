import { type Child, createElement, getElement, setContent } from "./dom.js";
import { renderFailure, renderReport } from "./verdict.js";
import { verifyReceiptFile } from "./verifier.js";

const MAX_FILE_BYTES = 64 << 20;

/** Windows tools save text as UTF-16, with a byte order mark. */
async function readText(file: File): Promise<string> {
  const bytes = new Uint8Array(await file.arrayBuffer());
  const encodings: Record<string, string> = { "255,254": "utf-16le", "254,255": "utf-16be" };
  return new TextDecoder(encodings[bytes.subarray(0, 2).join()] ?? "utf-8").decode(bytes);
}

async function verifyFile(file: File): Promise<Child> {
  try {
    if (!isSecureContext) throw new Error("Browsers verify signatures only on HTTPS pages and on localhost.");
    if (file.size > MAX_FILE_BYTES) throw new Error(`The file is larger than ${MAX_FILE_BYTES >> 20} MiB.`);
    const genesis = await fetch("genesis.json").catch(() => undefined);
    if (!genesis?.ok) throw new Error("The explorer's server did not send the network's genesis file.");
    return renderReport(file.name, await verifyReceiptFile(await genesis.text(), await readText(file)));
  } catch (error) {
    return renderFailure(file.name, error as Error);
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
