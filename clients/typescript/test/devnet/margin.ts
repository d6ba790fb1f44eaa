import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import * as pb from "../../src/schema.js";
import { account, client } from "./environment.js";
import { interceptMethod } from "./interception.js";

// The runtime claims has a committee of 9+6 among 25 hosts.
const PRIMARY_COUNT = 9;

const depositOne = (party: string) =>
  client.executeCall(account, {
    runtime: "claims",
    method: "deposit",
    args: { deposit: randomUUID(), party, amount: 1 },
  });
const readBalance = async (party: string, signal?: AbortSignal) =>
  (await client.readKey(account, { runtime: "claims", key: `balance/${party}` }, signal)).value;

test("an answer that skips a seat needs one more attestation", async (context) => {
  await depositOne("skipped");
  assert.equal(await readBalance("skipped"), 1);
  const controller = new AbortController();
  let alteredCount = 0;
  interceptMethod(context, pb.RuntimeService.method.call, async ({ forwardRequest }) => {
    const response = await forwardRequest();
    if (response.kind.case !== "attested") return response;
    // Without the margin, any nine of the first fifteen seats would be a quorum.
    const attested = response.kind.value;
    const members = attested.attestations.filter(({ seat }) => seat > 0 && seat < 15);
    attested.attestations = members.slice(0, PRIMARY_COUNT);
    if (members.length >= PRIMARY_COUNT && ++alteredCount === 3) controller.abort();
    return response;
  });
  await assert.rejects(readBalance("skipped", controller.signal), { name: "UnavailableError" });
  assert(alteredCount > 0);
});

test("concurrent deposits execute once each, and an attested read shows their sum", async () => {
  const [senderCount, depositsPerSender] = [10, 10];
  const party = randomUUID();
  const balances: unknown[] = [];
  const sendDeposits = async () => {
    for (let index = 0; index < depositsPerSender; index++) balances.push((await depositOne(party)).result);
  };
  await Promise.all(Array.from({ length: senderCount }, sendDeposits));
  const expected = Array.from({ length: senderCount * depositsPerSender }, (_, index) => ({ balance: index + 1 }));
  assert.deepEqual(new Set(balances), new Set(expected));
  assert.equal(await readBalance(party), expected.length);
});
