import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { RefusalError } from "../src/errors.js";
import { Router } from "../src/router.js";
import { RefusalCode, RefusalSchema } from "../src/schema.js";

const { signal } = new AbortController();

function createRouter(): Router {
  const router = new Router();
  router.setNodes(["a", "b", "c", "d", "e"]);
  router.preferredNode = "a";
  return router;
}

function refuseRequest(code: RefusalCode): Promise<string> {
  return Promise.reject(new RefusalError("a", create(RefusalSchema, { code })));
}

for (const [fault, answerWithFault] of Object.entries({
  fails: () => Promise.reject(new Error("invalid proof")),
  "never answers": () => new Promise<string>(() => {}),
  "refuses alone": () => refuseRequest(RefusalCode.FORBIDDEN),
})) {
  test(`a node that ${fault} is replaced and demoted`, async () => {
    const router = createRouter();
    let faultCount = 0;
    const askNode = async (node: string) => {
      if (node !== "a") return "answer";
      faultCount++;
      return answerWithFault();
    };
    for (let call = 0; call < 2; call++) assert.equal(await router.findAnswer(signal, askNode), "answer");
    assert.equal(faultCount, 1);
  });
}

for (const [name, expectedCount] of [
  ["FORBIDDEN", 3],
  ["PRUNED", 5],
] as const) {
  test(`the refusal ${name} needs ${expectedCount} nodes`, async () => {
    const asked = new Set<string>();
    const answer = createRouter().findAnswer(signal, (node) => {
      asked.add(node);
      return refuseRequest(RefusalCode[name]);
    });
    await assert.rejects(answer, { code: name.toLowerCase() });
    assert.equal(asked.size, expectedCount);
  });
}

test("a retryable refusal is retried until the abort, whose error names it", async () => {
  const controller = new AbortController();
  let attemptCount = 0;
  const answer = createRouter().findAnswer(controller.signal, () => {
    if (++attemptCount === 6) controller.abort();
    return refuseRequest(RefusalCode.OVERLOADED);
  });
  await assert.rejects(answer, { name: "UnavailableError", message: /code=overloaded/ });
});
