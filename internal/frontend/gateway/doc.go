// Package gateway gives one account's view of the network a plain HTTP API. It signs, retries and
// verifies on behalf of callers that present its token. openapi.json and docs/gateway.md describe the API.
package gateway
