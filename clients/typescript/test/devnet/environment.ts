import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Account, Client } from "../../src/index.js";

/** e2e/typescript_test.go starts the network and sets these variables. */
export function getVariable(name: "ACCOUNT_SEED" | "EXPLORER" | "MAREN_HOME" | "RELAY"): string {
  return process.env[name] ?? assert.fail(`the environment variable ${name} is not set`);
}

export const clientOptions = {
  genesis: readFileSync(`${getVariable("MAREN_HOME")}/genesis.json`, "utf8"),
  relayUrl: getVariable("RELAY"),
};

/** A writer of kv and a treasurer of claims. */
export const account = await Account.fromSeed(getVariable("ACCOUNT_SEED"));
export const client = await Client.create(clientOptions);

export function buildIncrement(key: string) {
  return { runtime: "kv", method: "increment", args: { key, delta: 1 } };
}

/** Returns the cursor at the start of a round. */
export async function buildCursor(runtime: string, round: number | undefined): Promise<string> {
  return `${round}.0.0.${(await client.getLatestCursor(runtime)).split(".")[3]}`;
}
