// Usage: ACCOUNT_SEED=<a writer of kv> node dist/scripts/measure.js GENESIS_FILE RELAY_URL COUNT
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Account, Client } from "../src/index.js";

const [genesisPath = "", relayUrl = "", countText] = process.argv.slice(2);
const [count, prefix] = [Number(countText), `${crypto.randomUUID()}/`];
const account = await Account.fromSeed(process.env.ACCOUNT_SEED ?? "");
const client = await Client.create({ genesis: readFileSync(genesisPath, "utf8"), relayUrl });

async function measureStep(step: string, run: () => Promise<unknown>): Promise<void> {
  const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
  await run();
  const { user, system } = process.cpuUsage(startUsage);
  const [elapsedMs, peakMib] = [performance.now() - startTime, process.resourceUsage().maxRSS / 1024].map(Math.round);
  console.log(
    `${step} count=${count} elapsed_ms=${elapsedMs} cpu_us_each=${Math.round((user + system) / count)} peak_mib=${peakMib}`,
  );
}

async function putValue(value: number): Promise<void> {
  const { result } = await client.executeCall(account, {
    runtime: "kv",
    method: "put",
    args: { key: prefix + value, value },
  });
  assert.equal(result?.existed, false);
}

await measureStep("write", () => Promise.all(Array.from({ length: count }, (_, index) => putValue(index))));
await measureStep("scan", async () => {
  let entryCount = 0;
  for await (const { entries } of client.scanPrefix(account, { runtime: "kv", prefix })) entryCount += entries.length;
  assert.equal(entryCount, count);
});
