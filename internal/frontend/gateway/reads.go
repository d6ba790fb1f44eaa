package gateway

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
)

// errPageComplete ends an iteration of the client once a response has all its content.
var errPageComplete = errors.New("page is complete")

type snapshotFields struct {
	Round uint64 `json:"round"`
	Root  string `json:"root"`
}

func describeSnapshot(snapshot client.Snapshot) snapshotFields {
	return snapshotFields{Round: snapshot.Round, Root: snapshot.StateRoot.String()}
}

func (g *Gateway) getValue(writer http.ResponseWriter, request *http.Request) error {
	q, err := parseQuery(request, "key", "min_round")
	if err != nil {
		return err
	}
	if !q.Has("key") {
		return httpserver.Malformedf(`parameter "key" is required`)
	}
	value, err := g.config.Client.ReadKey(request.Context(), g.config.Key, client.KeyQuery{Runtime: q.runtime, Key: q.Get("key"), MinRound: q.minRound})
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, struct {
		Value json.RawMessage `json:"value"`
		snapshotFields
	}{value.JSON, describeSnapshot(value.Snapshot)})
}

// listEntries returns one page of a node, which bounds the size of a response.
func (g *Gateway) listEntries(writer http.ResponseWriter, request *http.Request) error {
	q, err := parseQuery(request, "prefix", "after", "limit", "min_round")
	if err != nil {
		return err
	}
	var page *client.Page
	selection := client.PrefixQuery{Runtime: q.runtime, Prefix: q.Get("prefix"), After: q.Get("after"), Limit: q.limit, MinRound: q.minRound}
	if err := g.config.Client.ScanPrefix(request.Context(), g.config.Key, selection, func(first *client.Page) error {
		page = first
		return errPageComplete
	}); !errors.Is(err, errPageComplete) {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, struct {
		Entries  []client.Entry `json:"entries"`
		Complete bool           `json:"complete"`
		snapshotFields
	}{page.Entries, page.Complete, describeSnapshot(page.Snapshot)})
}

func (g *Gateway) getStatus(writer http.ResponseWriter, request *http.Request) error {
	status, err := g.config.Client.GetStatus(request.Context())
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, struct {
		Account string `json:"account"`
		*client.Status
	}{g.config.Key.Public().String(), status})
}
