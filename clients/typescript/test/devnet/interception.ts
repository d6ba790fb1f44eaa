import type { TestContext } from "node:test";
import {
  create,
  type DescMethod,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";

export interface InterceptedCall<Method extends DescMethod> {
  node: string;
  request: MessageShape<Method["input"]>;
  /** Sends `request`, with any modification, to the node. */
  forwardRequest(): Promise<MessageShape<Method["output"]>>;
}

type HandleFetch = (url: string, options: RequestInit) => Promise<Response>;

const interceptingContexts = new WeakSet<TestContext>();

/** Mocks fetch only once for each test, because nested mocks are restored in the order of their creation. */
function replaceFetch(context: TestContext, handleFetch: HandleFetch): void {
  if (interceptingContexts.has(context)) globalThis.fetch = handleFetch as typeof fetch;
  else context.mock.method(globalThis, "fetch", handleFetch);
  interceptingContexts.add(context);
}

/** Lets `handleCall` answer every call of `method` until the test ends, as a faulty node or relay could. */
export function interceptMethod<Method extends DescMethod>(
  context: TestContext,
  method: Method,
  handleCall: (call: InterceptedCall<Method>) => Promise<MessageInitShape<Method["output"]> | Response>,
): void {
  const fetchResponse = fetch;
  replaceFetch(context, async (url, options) => {
    const [node = "", service, name] = url.split("/").slice(-3);
    if (service !== method.parent.typeName || name !== method.name) return fetchResponse(url, options);
    const request = fromBinary<Method["input"]>(method.input, options.body as Uint8Array);
    const forwardRequest = async () => {
      const response = await fetchResponse(url, { ...options, body: toBinary(method.input, request) });
      if (!response.ok) throw new Error(await response.text());
      return fromBinary<Method["output"]>(method.output, new Uint8Array(await response.arrayBuffer()));
    };
    const answer = await handleCall({ node, request, forwardRequest });
    return answer instanceof Response ? answer : new Response(toBinary(method.output, create(method.output, answer)));
  });
}

export function shiftClock(context: TestContext, offsetMs: number): void {
  const getTime = Date.now;
  context.mock.method(Date, "now", () => getTime() + offsetMs);
}
