# The gateway executed a call whose options it ignored

An independent test (a model) sent `POST /v1/runtimes/kv/transactions?dry_run=true`, and the call executed.

**Cause.** Each handler parsed the query itself, and four of eight did not.

**Fix.** The route table names each route's parameters, and a handler receives them parsed, so none can omit the check. These were ignored
in the same way, and now get status 400:

| Input | What its sender expects |
| --- | --- |
| A query on a relayed call | An option of the call |
| An unknown `Idempotency-*` header, or an empty `Idempotency-First-Attempt` | That a late retry cannot execute again |
| `If-Match` or another `If-*` header on a call | A conditional write |
| A body on a read | A filter |

Other headers stay ignored, since proxies add their own. Unknown body fields were refused already. The explorer and the debug listener
change nothing, and still ignore parameters.

**Tests.** `TestWriteWithAnOptionThatWouldBeIgnoredIsRefused`, `TestEveryDescribedRouteRefusesUnknownParametersAndEveryReadABody`, which
takes the routes from the OpenAPI description, and `TestRelayRefusesQueryParameters`. Each failed before the fix.
