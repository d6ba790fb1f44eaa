import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { CallRate } from "../src/occasional.js";
import { RelayConnectionError } from "../src/relay.js";
import { Router } from "../src/router.js";
import { fetchFromAnySource } from "../src/staggered-sources.js";
import { TaskController } from "../src/task-signal.js";

const MEMBERS = ["proposer", "member-1", "member-2", "member-3"];
const neverAnswer = () => new Promise<string>(() => {});

/** Returns a function that advances the timers and performance.now in steps of `stepMs`. */
function mockTime(context: TestContext) {
  let now = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => now);
  return async (durationMs: number, stepMs = 10) => {
    for (const endTime = now + durationMs; now < endTime;) {
      await setImmediate();
      now += stepMs;
      context.mock.timers.tick(stepMs);
    }
    await setImmediate();
  };
}

function createRouter(callCount = 1) {
  const callRate = new CallRate();
  for (let index = 0; index < callCount; index++) callRate.recordCall();
  const router = new Router(callRate);
  const nodes = [...MEMBERS, "follower"].map((name) => ({ name, operator: name }));
  router.setNodes(nodes, MEMBERS, "member-1");
  router.preferredNode = "proposer";
  const asked: string[] = [];
  const sendRequest = (askNode: (node: string) => Promise<string>) =>
    router.findAnswer(new TaskController(), (node) => {
      asked.push(node);
      return askNode(node);
    });
  return { asked, sendRequest };
}

test("only a frequent client sends to the proposer", async () => {
  assert.equal(await createRouter(50).sendRequest(async (node) => node), "member-1");
  assert.equal(await createRouter(200).sendRequest(async (node) => node), "proposer");
});

test("in a stall, an occasional client asks a second member and only then the proposer", async (context) => {
  const advanceTime = mockTime(context);
  const { asked, sendRequest } = createRouter();
  void sendRequest(neverAnswer);
  await advanceTime(2900);
  assert.match(asked.join(), /^member-1,member-[23]$/);
  await advanceTime(200);
  assert.deepEqual(asked.slice(2), ["proposer"]);
});

test("an occasional client's hedges get rarer while none is answered", async (context) => {
  const advanceTime = mockTime(context);
  const { asked, sendRequest } = createRouter();
  for (let index = 0; index < 20; index++) void sendRequest(neverAnswer);
  await advanceTime(4900);
  assert.equal(asked.length, 20 + 3);
});

test("a late process hedges only after 8 s", async (context) => {
  const advanceTime = mockTime(context);
  const { asked, sendRequest } = createRouter();
  void sendRequest(neverAnswer);
  await advanceTime(7700, 700);
  assert.equal(asked.length, 1);
  await advanceTime(700, 700);
  assert.equal(asked.length, 2);
});

test("an occasional client leaves a member that answers only once the request is hedged", async (context) => {
  const advanceTime = mockTime(context);
  const { asked, sendRequest } = createRouter();
  let deliverAnswer = (_: string) => {};
  const withheld = new Promise<string>((resolve) => {
    deliverAnswer = resolve;
  });
  void sendRequest((node) => {
    if (node === "member-1") return withheld;
    deliverAnswer("member-1");
    return neverAnswer();
  });
  await advanceTime(1100);
  await advanceTime(60_000, 60_000);
  assert.equal(await sendRequest(async (node) => node), asked[1]);
});

test("an outage of the relay moves a client neither to other hosts nor to the validators", async (context) => {
  const advanceTime = mockTime(context);
  const answerAfterOutage = async (node: string) => {
    if (performance.now() < 5000) throw new RelayConnectionError("connection refused");
    return node;
  };
  const { asked, sendRequest } = createRouter();
  const sources = ["host", "validators"].map((name) => () => {
    asked.push(name);
    return answerAfterOutage(name);
  });
  const answers = [sendRequest(answerAfterOutage), fetchFromAnySource(sources, new TaskController(), () => {})];
  await advanceTime(8100);
  assert.deepEqual(await Promise.all(answers), ["member-1", "host"]);
  assert.deepEqual(new Set(asked), new Set(["member-1", "host"]));
});

test("the validators are asked for a table 3 s after the first of two silent hosts", async (context) => {
  const advanceTime = mockTime(context);
  const sources = [neverAnswer, neverAnswer, async () => String(performance.now())];
  const answer = fetchFromAnySource(sources, new TaskController(), () => {});
  await advanceTime(3100);
  assert.equal(await answer, "3000");
});
