import { concatBytes, decodeText, encodeHex, isEqual } from "../src/verify/bytes.js";
import type { JsonObject } from "../src/verify/json.js";
import { InvalidReceiptError, type ReceiptFault, type Report } from "../src/verify/receipt.js";
import { type Child, createElement, renderFields } from "./dom.js";
import { formatCount } from "./format.js";

const MAX_MESSAGE_LENGTH = 300;

interface Verdict {
  color: "success" | "warning" | "danger";
  title: string;
  explanation: string;
}

const FAULT_VERDICTS: Record<ReceiptFault, Verdict> = {
  format: {
    color: "warning",
    title: "Not a receipt",
    explanation: "This is another kind of file, or a receipt that is incomplete or damaged. It proves nothing.",
  },
  version: {
    color: "warning",
    title: "Not checked",
    explanation: "The file names a receipt format that this explorer does not know. Check it with a newer release.",
  },
  duplicate_member: buildInvalidVerdict(
    "The file states one item twice, so readers could see different contents. The network issues no such receipt.",
  ),
  network: buildInvalidVerdict("The receipt names another network. It proves nothing about this one."),
  validators: buildInvalidVerdict("The receipt does not show that its signers were this network's validators."),
  finality: buildInvalidVerdict(
    "The validators' signatures do not cover the content of this receipt. It has been altered or damaged.",
  ),
  outcome: buildInvalidVerdict(
    "The outcome in this file is not the one that the network finalized. It has been altered or damaged.",
  ),
  call: buildInvalidVerdict(
    "The call in this file is not the one that has this outcome. It has been altered or damaged.",
  ),
};

/** Explains the codes that mean the same in every runtime. */
const REJECTION_REASONS = new Map([
  ["forbidden", "The signing account did not have the role that this operation requires."],
  ["unknown_method", "The application has no operation of the requested name."],
  ["invalid_args", "The submitted data was incomplete or not in the form that the operation requires."],
  ["trap", "The application's code failed while it processed the request."],
  ["limit_exceeded", "The operation would have written more data than one transaction may."],
  ["quota_exceeded", "The account had used up its share of the runtime's storage."],
  ["out_of_fuel", "The operation needed more computation than one transaction may use."],
  ["out_of_memory", "The operation needed more memory than one transaction may use."],
  ["stack_overflow", "The operation nested more calls than one transaction may."],
  ["key_conflict", "The account had already used the same idempotency key for a different request."],
]);

function buildInvalidVerdict(explanation: string): Verdict {
  return { color: "danger", title: "Invalid receipt", explanation };
}

function judgeOutcome({ error, repetition, entry }: Report): Verdict {
  if (entry) {
    return {
      color: "success",
      title: entry.value ? "Value proved" : "Absence proved",
      explanation: `At the time below, the key had ${entry.value ? "this" : "no"} value. It may have changed since.`,
    };
  }
  if (repetition) {
    return {
      color: "warning",
      title: "Repeated request",
      explanation:
        "This transaction changed nothing, because the account had made the same request before. " +
        "Only the receipt of the first transaction shows whether the request succeeded.",
    };
  }
  if (error === "key_window_expired") {
    return {
      color: "warning",
      title: "Transaction rejected",
      explanation:
        "This transaction changed nothing, because it came too long after the request's first attempt. " +
        "The receipt does not show whether an earlier attempt succeeded.",
    };
  }
  if (error === "key_quota_exceeded") {
    return {
      color: "warning",
      title: "Transaction refused",
      explanation:
        "This transaction changed nothing, because the runtime had no room to record the request. " +
        "The receipt does not show whether another attempt succeeded.",
    };
  }
  if (error) {
    const reason = REJECTION_REASONS.get(error) ?? "A rule of the application refused it, with the code below.";
    return {
      color: "danger",
      title: "Transaction rejected",
      explanation: `The transaction changed nothing. ${reason}`,
    };
  }
  return { color: "success", title: "Transaction succeeded", explanation: "The transaction took effect and is final." };
}

function renderVerdict(fileName: string, { color, title, explanation }: Verdict, details?: Child): Child {
  return createElement(
    `div.verdict.${color}`,
    {},
    createElement("strong", {}, title),
    createElement("p.truncated.muted", {}, fileName),
    createElement("p.explanation", {}, explanation),
    details,
  );
}

/** Escapes the characters that are invisible or reorder others, so that a signer cannot disguise the text. */
function renderCode(text: string): Child {
  const escapeCharacter = (character: string) => `\\u{${character.codePointAt(0)?.toString(16)}}`;
  return createElement("code", {}, text.replaceAll(/[\p{Cc}\p{Cf}]/gu, escapeCharacter));
}

function renderContent(title: string, content: Uint8Array): Child {
  const text = decodeText(content);
  const isText = isEqual(concatBytes(text), content);
  const summary = createElement("summary", {}, isText ? title : `${title} in hexadecimal`);
  return createElement("details", {}, summary, renderCode(isText ? text : encodeHex(content)));
}

function renderRoleChange({ events }: Report): Record<string, Child> {
  const event = events.find(({ name }) => name === "maren.role_granted" || name === "maren.role_revoked");
  if (!event) return {};
  const { role, target } = event.data as JsonObject;
  const label = event.name === "maren.role_granted" ? "Granted role" : "Revoked role";
  return { [label]: renderCode(String(role)), Target: renderCode(String(target)) };
}

/** Shows what the file's author has chosen to prove. It can hold health data, so it is collapsed. */
function renderProvenFields({ call, entry }: Report): Record<string, Child> {
  if (entry) {
    return {
      Key: renderContent("Show the key", entry.key),
      Value: entry.value && renderContent("Show the value", entry.value),
    };
  }
  return {
    Method: call && renderCode(call.method),
    Arguments: call && renderContent("Show the arguments", call.args),
    Target: call?.target && renderCode(call.target),
  };
}

/** The outcome's result and events can hold health data, so they are not shown. */
export function renderReport(fileName: string, report: Report): Child {
  const verdict = judgeOutcome(report);
  const fields = renderFields({
    Code: report.error && createElement("code", {}, report.error),
    Runtime: report.runtime,
    ...renderProvenFields(report),
    ...renderRoleChange(report),
    Round: `${formatCount(report.round)}, index ${formatCount(report.index)}`,
    Block: formatCount(report.height),
    Time: report.time.toISOString(),
    Transaction: createElement("code", {}, report.transactionId),
    Repeats: report.repetition && createElement("code", {}, report.repetition.transactionId),
    Account: createElement("code", {}, report.account),
  });
  return renderVerdict(fileName, { ...verdict, explanation: `The receipt is genuine. ${verdict.explanation}` }, fields);
}

export function renderFailure(fileName: string, error: Error): Child {
  const message = error.message.slice(0, MAX_MESSAGE_LENGTH);
  if (!(error instanceof InvalidReceiptError))
    return renderVerdict(fileName, { color: "warning", title: "Not checked", explanation: message });
  const details = createElement("details", {}, createElement("summary", {}, "Technical detail"), message);
  return renderVerdict(fileName, FAULT_VERDICTS[error.fault], details);
}
