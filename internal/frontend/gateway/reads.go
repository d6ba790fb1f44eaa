package gateway

import (
	"encoding/json"
	"net/http"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/protocol"
)

type snapshotFields struct {
	Round uint64 `json:"round"`
	Root  string `json:"root"`
}

func describeSnapshot(snapshot client.Snapshot) snapshotFields {
	return snapshotFields{Round: snapshot.Round, Root: snapshot.StateRoot.String()}
}

func (q query) selectKey() (client.KeyQuery, error) {
	if !q.Has("key") {
		return client.KeyQuery{}, httpserver.Malformedf(`parameter "key" is required`)
	}
	return client.KeyQuery{Runtime: q.runtime, Key: protocol.ParseKey(q.Get("key")), MinRound: q.minRound}, nil
}

// proveValue takes a POST because it executes a transaction. That changes no row, so it needs no idempotency key.
func (g *Gateway) proveValue(writer http.ResponseWriter, request *http.Request, q query) error {
	if request.ContentLength != 0 {
		return httpserver.Malformedf(`the route takes no request body, only the query parameter "key"`)
	}
	selection, err := q.selectKey()
	if err != nil {
		return err
	}
	_, receipt, err := g.config.Client.ProveKey(request.Context(), g.config.Key, selection)
	if err != nil {
		return err
	}
	return writeReceipt(writer, receipt)
}

func (g *Gateway) getValue(writer http.ResponseWriter, request *http.Request, q query) error {
	selection, err := q.selectKey()
	if err != nil {
		return err
	}
	value, err := g.config.Client.ReadKey(request.Context(), g.config.Key, selection)
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, struct {
		Value json.RawMessage `json:"value"`
		// Found distinguishes a stored null from an absent key.
		Found bool `json:"found"`
		snapshotFields
	}{value.JSON, value.JSON != nil, describeSnapshot(value.Snapshot)})
}

// listEntries returns one page of a node, which bounds the size of a response.
func (g *Gateway) listEntries(writer http.ResponseWriter, request *http.Request, q query) error {
	if q.Get("after") != "" && q.Get("new_read") != "true" {
		return httpserver.Malformedf(`parameter "after" reads at the newest round, so it cannot continue a listing: ` +
			`pass the previous answer's "next" as page=, or add new_read=true`)
	}
	selection := client.PrefixQuery{
		Runtime: q.runtime, Prefix: protocol.ParseKey(q.Get("prefix")), After: protocol.ParseKey(q.Get("after")),
		Limit: q.limit, MinRound: q.minRound,
	}
	page, nextToken, err := g.config.Client.ReadPage(request.Context(), g.config.Key, selection, q.Get("page"))
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, struct {
		Entries  []client.Entry `json:"entries"`
		Complete bool           `json:"complete"`
		Next     string         `json:"next,omitempty"`
		snapshotFields
	}{page.Entries, page.Complete, nextToken, describeSnapshot(page.Snapshot)})
}

func (g *Gateway) getStatus(writer http.ResponseWriter, request *http.Request, _ query) error {
	status, err := g.config.Client.GetStatus(request.Context())
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, struct {
		Account string `json:"account"`
		*client.Status
	}{g.config.Key.Public().String(), status})
}
