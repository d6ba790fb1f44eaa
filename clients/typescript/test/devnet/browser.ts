import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { build } from "esbuild";
import { type BrowserContextOptions, chromium, type Page } from "playwright-core";
import type { Snapshot } from "../../explorer/snapshot.js";
import * as library from "../../src/index.js";
import { readVectors } from "../vectors.js";
import { account, client, clientOptions, getVariable } from "./environment.js";
import { buildSnapshot } from "./synthetic-snapshot.js";

const MARKUP = `"'><img src=x onerror=alert(1)><b>&amp;</b>`;
const explorerUrl = getVariable("EXPLORER");
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
});
after(() => browser.close());

/** Runs a test on a new page, which must raise no exception or policy violation and request no other host. */
function testPage(name: string, run: (page: Page) => Promise<void>, options: BrowserContextOptions = {}): void {
  test(name, async (context) => {
    const page = await browser.newPage({ viewport: { width: 1280, height: 1040 }, ...options });
    context.after(() => page.close());
    page.setDefaultTimeout(120_000);
    const problems: string[] = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on(
      "console",
      (message) => /Content Security Policy|Trusted/.test(message.text()) && problems.push(message.text()),
    );
    page.on("request", (request) => new URL(request.url()).hostname === "127.0.0.1" || problems.push(request.url()));
    await run(page);
    assert.deepEqual(problems, []);
  });
}

async function openSnapshot(page: Page, snapshot: Snapshot): Promise<void> {
  await page.route("**/snapshot.json", (route) => route.fulfill({ json: snapshot }));
  await page.goto(explorerUrl);
  await waitForVerdict(page, "Degraded");
}

function waitForVerdict(page: Page, verdict: string): Promise<void> {
  return page.locator(".badge").getByText(verdict, { exact: true }).waitFor();
}

function runDevnetCommand(...words: string[]): void {
  execFileSync("maren", ["devnet", ...words]);
}

function waitForDownNodes(page: Page, names: string[]): Promise<void> {
  const hasText = `Down or unreachable, ${names.length} of 10 nodes:${names.join("")}`;
  return page.locator("#notices p", { hasText }).waitFor();
}

async function dropFile(page: Page, name: string, content: string): Promise<string> {
  const dataTransfer = await page.evaluateHandle(
    (file) => {
      const transfer = new DataTransfer();
      transfer.items.add(new File([file.content], file.name));
      return transfer;
    },
    { name, content },
  );
  await page.dispatchEvent("main", "drop", { dataTransfer });
  return (await page.locator(".verdict", { hasText: name }).textContent()) ?? "";
}

function saveScreenshot(page: Page, name: string, fullPage = true): Promise<unknown> {
  return page.screenshot({ path: `dist/screenshots/${name}.png`, fullPage, caret: "initial" });
}

async function checkPageWidth(page: Page): Promise<void> {
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), page.viewportSize()?.width);
}

testPage("nodes that are down are named, and their runtimes are stopped", async (page) => {
  await page.goto(explorerUrl);
  await waitForVerdict(page, "Live");
  runDevnetCommand("kill", "validator-1");
  await waitForDownNodes(page, ["validator-1"]);
  await waitForVerdict(page, "Degraded");
  runDevnetCommand("start", "validator-1");

  const computeNodes = Array.from({ length: 6 }, (_, index) => `compute-${index}`);
  runDevnetCommand("kill", ...computeNodes);
  await waitForDownNodes(page, computeNodes);
  await waitForVerdict(page, "Outage");
  assert.equal(await page.locator("[data-runtime]", { hasText: /Stopped.*0 \/ 6/ }).count(), 4);
  await saveScreenshot(page, "outage");
  runDevnetCommand("start", ...computeNodes);
  await waitForVerdict(page, "Live");
});

testPage("a halt names the paused validators, and has no traffic during or after it", async (page) => {
  const putValue = () => client.executeCall(account, { runtime: "kv", method: "put", args: { key: "halt", value: 1 } });
  const currentRate = page.getByLabel("Transactions per second").locator(".figure strong");
  const waitForTraffic = async () => {
    while (!/[1-9]/.test(await currentRate.innerText())) await putValue();
  };
  await page.goto(explorerUrl);
  await waitForTraffic();
  runDevnetCommand("pause", "validator-0", "validator-2");
  await waitForDownNodes(page, ["validator-0", "validator-2"]);
  await currentRate.filter({ hasText: /^[0–]$/ }).waitFor();
  const haltStartUnixMs = Date.now();
  const pendingCalls = Promise.all(Array.from({ length: 200 }, putValue));
  await waitForVerdict(page, "Not current");
  assert.equal(await page.getByText("Serving").count(), 0);
  await saveScreenshot(page, "halt");
  const haltEndUnixMs = Date.now();
  // The sample that contains the resumption may begin up to 5 s before it.
  await page.waitForTimeout(5000);
  runDevnetCommand("resume", "validator-0", "validator-2");
  await pendingCalls;
  await waitForTraffic();
  await waitForVerdict(page, "Live");
  await saveScreenshot(page, "after-halt");

  const { network }: Snapshot = await (await fetch(`${explorerUrl}/snapshot.json`)).json();
  const times = network?.rate_times_unix_ms ?? [];
  const haltRates = network?.runtimes
    .find(({ name }) => name === "kv")
    ?.rates.transactions.filter(
      (_, index) => (times[index] ?? 0) > haltStartUnixMs && (times[index - 1] ?? 0) < haltEndUnixMs,
    );
  assert(haltRates?.length);
  assert.deepEqual(haltRates.filter(Boolean), []);
});

testPage("the explorer follows rounds and a conviction", async (page) => {
  await page.goto(explorerUrl);
  await page.getByRole("button", { name: "kv", exact: true }).click();
  assert.equal(await page.locator(".details .link").count(), 5);
  await page.locator(".legend", { hasText: "Validator 4Ready 6" }).waitFor();

  const faultyNode = await page.locator(".details .link").nth(1).innerText();
  runDevnetCommand("fault", faultyNode, "wrong-root");
  const signal = AbortSignal.timeout(120_000);
  let transactionCount = 0;
  while (!(await page.locator("#convictions").getByText(faultyNode).first().isVisible())) {
    await client.executeCall(
      account,
      { runtime: "kv", method: "put", args: { key: "k", value: transactionCount++ } },
      signal,
    );
  }
  const row = page.locator('[data-runtime="kv"] td');
  assert.notEqual(await row.nth(6).innerText(), "0");
  await page.waitForFunction(
    (minRound) => Number(document.querySelector('[data-runtime="kv"] td:nth-child(3)')?.textContent) >= minRound,
    transactionCount,
  );
  await page.locator("#overview path.line").first().waitFor({ state: "attached" });
  await page.getByTitle(`${faultyNode}: Convicted`).click();
  assert.match(await page.locator("#node-details").innerText(), /Convicted/);
  await saveScreenshot(page, "devnet");
});

testPage("a receipt's call and a proved value are shown as text", async (page) => {
  const { genesis, vectors } = readVectors("verify/testdata/calls.json");
  await page.route("**/genesis.json", (route) => route.fulfill({ json: genesis }));
  await page.goto(explorerUrl);
  for (const [name, expected] of Object.entries({
    call: /^Transaction succeeded.*Method\s*put.*"value":"value of a"/s,
    value: /^Value proved.*"value of a"/s,
    "absent key": /^Absence proved.*in hexadecimal\s*ff00/s,
    markup: /^Transaction rejected.*<img src=x>.*<script>alert\(1\)<\/script>\\u\{202e\}/s,
    grant: /^Transaction succeeded.*Granted role\s*auditor/s,
    "altered arguments": /^Invalid receipt.*The call in this file/s,
  })) {
    const { receipt } = vectors.find((vector: { name: string }) => vector.name === name);
    await dropFile(page, name, JSON.stringify(receipt));
    assert.match((await page.locator(".verdict").textContent()) ?? "", expected);
  }
});

testPage("receipts are verified in the browser, without their application data", async (page) => {
  const outcome = await client.executeCall(account, {
    runtime: "kv",
    method: "increment",
    args: { key: "secret", delta: 987654321 },
  });
  const receipt = JSON.parse(outcome.encodeReceipt());
  const methods = new Set<string>();
  page.on("request", (request) => methods.add(request.method()));
  await page.goto(explorerUrl);
  assert.match(
    await dropFile(page, "genuine.json", outcome.encodeReceipt()),
    new RegExp(`^Transaction succeeded.*${outcome.transactionId}`, "s"),
  );
  await page.locator(".legend").waitFor();
  assert.doesNotMatch(await page.content(), /987654321|secret/);
  await saveScreenshot(page, "valid-receipt");

  const tampered = { ...receipt, outcome: btoa(atob(receipt.outcome).replace("987654321", "987654322")) };
  assert.match(
    await dropFile(page, "tampered.json", JSON.stringify(tampered)),
    /^Invalid receipt.*not the one that the network finalized.*outcomes_root/s,
  );
  assert(
    (await dropFile(page, MARKUP, JSON.stringify({ ...receipt, chain_id: MARKUP }))).includes(`chain_id=${MARKUP}`),
  );
  receipt.round.block.header.height += "0";
  assert.match(await dropFile(page, "forged.json", JSON.stringify(receipt)), /^Invalid receipt.*invalid signature/s);
  assert.match(await dropFile(page, "genesis.json", clientOptions.genesis), /^Not a receipt.*unknown field/s);
  const duplicated = `{"outcome":"Zm9yZ2Vk",${outcome.encodeReceipt().slice(1)}`;
  assert.match(await dropFile(page, "duplicated.json", duplicated), /^Invalid receipt.*states one item twice/s);
  await saveScreenshot(page, "invalid-receipt");
  await dropFile(page, "empty.json", "{}");
  assert.doesNotMatch(await page.locator(".verdict").innerText(), /format_version/);
  const buffer = Buffer.from(`\uFEFF${outcome.encodeReceipt()}`, "utf16le");
  await page.setInputFiles("#receipt-file", { name: "utf-16.json", mimeType: "application/json", buffer });
  await page.locator(".verdict.success", { hasText: "utf-16.json" }).waitFor();
  await page.setInputFiles("#receipt-file", {
    name: "notes.txt",
    mimeType: "text/plain",
    buffer: Buffer.from("notes"),
  });
  await page.locator(".verdict", { hasText: "not JSON" }).waitFor();
  assert.deepEqual([...methods], ["GET"]);
});

testPage("a rejected transaction is shown as rejected, with its reason", async (page) => {
  const outsider = await library.Account.fromSeed("01".repeat(32));
  const outcome = await client.executeCall(outsider, { runtime: "kv", method: "put", args: { key: "k", value: 1 } });
  await page.goto(explorerUrl);
  assert.match(
    await dropFile(page, "rejected.json", outcome.encodeReceipt()),
    /^Transaction rejected.*genuine.*changed nothing.*did not have the role.*forbidden/s,
  );
  assert.equal(await page.locator(".verdict.success").count(), 0);
  await page.locator(".legend").waitFor();
  await saveScreenshot(page, "rejected-receipt");
});

testPage("a repetition is not shown as a success", async (page) => {
  const call = { runtime: "kv", method: "put", args: { key: "k", value: 1 }, idempotencyKey: "repeated" };
  const first = await client.executeCall(account, call);
  const repeated = await client.submitTransaction(await client.signTransaction(account, call));
  await page.goto(explorerUrl);
  assert.match(
    await dropFile(page, "repeated.json", repeated.encodeReceipt()),
    new RegExp(`^Repeated request.*${first.transactionId}`, "s"),
  );
});

testPage("40 runtimes and 600 nodes fit the page, and can be filtered", async (page) => {
  const snapshot = buildSnapshot();
  await openSnapshot(page, snapshot);
  const countItems = () =>
    Promise.all(["[data-runtime]", "button.cell"].map((selector) => page.locator(selector).count()));
  assert.deepEqual(await countItems(), [40, 600]);
  await checkPageWidth(page);
  await saveScreenshot(page, "cooperative", false);

  await page.fill("#filter", " Claims-08");
  assert.deepEqual(await countItems(), [1, 25]);
  await page.fill("#filter", "");
  await page.getByRole("button", { name: "claims-00" }).press("Enter");
  snapshot.network.height = 500_000;
  await page.getByText("Block 500,000").waitFor();
  assert.equal(await page.locator(":focus").getAttribute("aria-expanded"), "true");
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot(page, "dark");
  await page.setViewportSize({ width: 390, height: 1400 });
  await checkPageWidth(page);
  await saveScreenshot(page, "narrow", false);
});

testPage("names that contain markup stay text", async (page) => {
  await openSnapshot(page, buildSnapshot(MARKUP));
  await page.locator(".disclosure").first().click();
  await page.locator("#convictions .link").first().click();
  for (const selector of [
    "#chain",
    "#runtimes",
    ".details",
    "#nodes",
    "#node-details",
    "#convictions",
    "#missed-votes",
  ]) {
    assert((await page.locator(selector).innerText()).includes(MARKUP), selector);
  }
  assert.equal(await page.locator("b, [onerror]").count(), 0);
  await checkPageWidth(page);
  await saveScreenshot(page, "markup", false);
});

testPage("old data is marked, until the server recovers", async (page) => {
  const snapshot = buildSnapshot();
  await openSnapshot(page, snapshot);
  snapshot.time_unix_ms += 60_000;
  await page.getByText("The latest block is 60 s old.").waitFor();
  snapshot.error = MARKUP;
  await page.getByText(`The validators do not answer: ${MARKUP}`).waitFor();
  await page.route("**/snapshot.json", (route) => route.abort());
  await page.getByText("server does not answer").waitFor();
  assert.equal(await page.locator(".badge").innerText(), "Not current");
  assert.equal(await page.locator("button.cell:not(.unprobed)").count(), 0);
  await page.unrouteAll();
  await waitForVerdict(page, "Live");
  assert.equal(await page.locator("[data-runtime]").count(), 4);
});

testPage(
  "the client signs, submits and reads from a page of another origin",
  async (page) => {
    const { outputFiles } = await build({
      entryPoints: ["dist/src/index.js"],
      bundle: true,
      format: "esm",
      write: false,
    });
    await page.route("**/client.js", (route) =>
      route.fulfill({ contentType: "text/javascript", body: outputFiles[0]?.text }),
    );
    // The explorer's page only provides the origin. Its policy, which forbids requests to the relay, is off.
    await page.goto(explorerUrl);
    const module = await page.evaluateHandle((url): Promise<typeof library> => import(url), `${explorerUrl}/client.js`);
    // While a route is set, Playwright answers CORS preflight requests itself.
    await page.unrouteAll();
    const results = await module.evaluate(
      async ({ Account, Client, verifyReceipt }, { seed, options }) => {
        const [account, client] = [await Account.fromSeed(seed), await Client.create(options)];
        const outcome = await client.executeCall(account, {
          runtime: "kv",
          method: "put",
          args: { key: "browser", value: "ü" },
        });
        const { value } = await client.readKey(account, { runtime: "kv", key: "browser" });
        return [value, (await verifyReceipt(options.genesis, outcome.encodeReceipt())).result] as unknown[];
      },
      { seed: getVariable("ACCOUNT_SEED"), options: clientOptions },
    );
    assert.deepEqual(results, ["ü", { existed: false }]);
  },
  { bypassCSP: true },
);
