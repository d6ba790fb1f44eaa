// Runs many occasional clients in one process, and counts the nodes that each asks. Stop the relay meanwhile to measure
// a reconnection. Usage: node measure-clients.js GENESIS_FILE RELAY_URL CLIENT_COUNT INTERVAL_MS DURATION_S
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Account, Client } from "../src/index.js";

const [genesisPath = "", relayUrl = "", ...numbers] = process.argv.slice(2);
const [clientCount = 0, intervalMs = 0, durationS = 0] = numbers.map(Number);
const genesis = readFileSync(genesisPath, "utf8");
const account = await Account.fromSeed(process.env.ACCOUNT_SEED ?? "");

/** Holds a client's token and a node's name for each pair that a relay would connect. */
const connections = new Set<string>();
let validatorCallCount = 0;
const fetchResponse = fetch;
globalThis.fetch = async (url, options) => {
  const response = await fetchResponse(url, options);
  const [node, service] = String(url).split("/").slice(-3);
  connections.add(`${new Headers(options?.headers).get("Authorization")} ${node}`);
  if (service?.endsWith("LedgerService")) validatorCallCount++;
  return response;
};

const clients = await Promise.all(
  Array.from({ length: clientCount }, (_, index) => Client.create({ genesis, relayUrl, token: `client-${index}` })),
);
const startTime = performance.now();
const latenciesBySecond = Array.from({ length: durationS }, (): number[] => []);
let failureCount = 0;

async function runCall(client: Client, dueMs: number): Promise<void> {
  await setTimeout(startTime + dueMs - performance.now());
  const call = { runtime: "kv", method: "increment", args: { key: "many-clients", delta: 1 } };
  await client.executeCall(account, call).catch(() => failureCount++);
  latenciesBySecond[Math.floor(dueMs / 1000)]?.push(performance.now() - startTime - dueMs);
}

const calls: Promise<void>[] = [];
for (const [index, client] of clients.entries())
  for (let dueMs = (index * intervalMs) / clientCount; dueMs < durationS * 1000; dueMs += intervalMs)
    calls.push(runCall(client, dueMs));
await Promise.all(calls);

const { user, system } = process.cpuUsage();
console.log(`max_latency_ms_by_second=${latenciesBySecond.map((values) => Math.round(Math.max(...values))).join()}`);
console.log(
  `call_count=${calls.length} failure_count=${failureCount} cpu_s=${((user + system) / 1e6).toFixed(1)}`,
  `nodes_per_client=${(connections.size / clientCount).toFixed(2)}`,
  `validator_calls_per_client=${(validatorCallCount / clientCount).toFixed(2)}`,
);
