import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { Client, ExecutedInPredecessorError, ReplacedError, UnknownOutcomeError } from "../../src/index.js";
import { account, buildIncrement, client, clientOptions, getVariable } from "./environment.js";

const runMaren = async (command: string) => (await promisify(execFile)("maren", command.split(" "))).stdout;
const buildCall = (runtime: string, key: string) => ({ ...buildIncrement(key), runtime, idempotencyKey: key });

function findCause<Cause>(error: unknown, type: new (...parameters: never[]) => Cause): Cause {
  if (error instanceof type) return error;
  assert(error instanceof Error, `expected a cause of type ${type.name}`);
  return findCause(error.cause, type);
}

test("a client learns of a successor, in which each key executes once", async () => {
  await client.executeCall(account, buildCall("kv", "kept"));
  const nodePath = `${getVariable("MAREN_HOME")}/nodes/compute-0`;
  const backup = JSON.parse(await runMaren(`runtime backup kv --node-directory ${nodePath} --output kv.backup --json`));
  const lost = await client.executeCall(account, buildCall("kv", "lost"));
  const streamFailure = (async () => {
    for await (const _ of client.followEvents(account, { runtime: "kv" }));
  })().catch((error) => error);

  await runMaren("runtime import kv.backup --output kv.state");
  const operators = JSON.parse(await runMaren("runtime show kv --json")).hosts.join(",");
  await runMaren(
    `runtime deploy --builtin kv --name kv-2 --initial-state kv.state --replace kv --ignore-hosts ${operators}`,
  );
  await runMaren(`role grant kv-2 ${account.publicKey} writer`);

  const failures = [
    await client.readKey(account, { runtime: "kv", key: "lost" }).catch((error) => error),
    await client.executeCall(account, buildIncrement("new")).catch((error) => error),
    await client.executeCall(account, buildCall("kv", "lost")).catch((error) => error),
    await streamFailure,
  ];
  for (const failure of failures) {
    const { successor, restoredRound, lastRound } = findCause(failure, ReplacedError);
    assert.deepEqual([successor, restoredRound], ["kv-2", backup.round]);
    assert(lastRound >= lost.round);
  }

  const newClient = await Client.create(clientOptions);
  const signedTooEarly = await newClient.signTransaction(account, buildCall("kv-2", "kept"));
  const repetition = await newClient.executeCall(account, buildCall("kv-2", "kept")).catch((error) => error);
  assert(repetition instanceof UnknownOutcomeError && repetition.cause instanceof ExecutedInPredecessorError);
  await assert.rejects(newClient.submitTransaction(signedTooEarly), /sign the call again/);
  const sequence = await newClient.executeSequence(account, [buildCall("kv-2", "lost"), buildCall("kv-2", "lost")]);
  assert.deepEqual(
    sequence.map((settled) => settled.status === "fulfilled" && settled.value.result),
    [{ value: 1 }, { value: 1 }],
  );
  for (const key of ["kept", "lost"])
    assert.equal((await newClient.readKey(account, { runtime: "kv-2", key })).value, 1);
});
