import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

/** e2e/typescript_test.go starts the network and sets these variables. */
export function getVariable(name: "ACCOUNT_SEED" | "EXPLORER" | "MAREN_HOME" | "RELAY"): string {
  return process.env[name] ?? assert.fail(`the environment variable ${name} is not set`);
}

export const clientOptions = {
  genesis: readFileSync(`${getVariable("MAREN_HOME")}/genesis.json`, "utf8"),
  relayUrl: getVariable("RELAY"),
};
