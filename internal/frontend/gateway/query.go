package gateway

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/protocol"
)

// query holds a request's parameters.
type query struct {
	url.Values
	runtime  string
	limit    int
	minRound uint64
}

// parseQuery refuses other parameters than names, since a misspelled one would change the answer silently.
func parseQuery(request *http.Request, names ...string) (query, error) {
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return query{}, httpserver.Malformedf("query string: %v", err)
	}
	for name := range values {
		if !slices.Contains(names, name) || len(values[name]) > 1 {
			return query{}, httpserver.Malformedf("parameter %.80q is repeated or not one of %v", name, names)
		}
	}
	// A position that the caller has lost must not start the read again.
	for _, name := range []string{"cursor", "page"} {
		if values.Has(name) && values.Get(name) == "" {
			return query{}, httpserver.Malformedf("parameter %q is empty; omit it to start at the beginning", name)
		}
	}
	q := query{Values: values, runtime: request.PathValue("runtime"), limit: protocol.MaxReadRows}
	if q.Has("limit") {
		if q.limit, err = strconv.Atoi(q.Get("limit")); err != nil || q.limit < 1 || q.limit > protocol.MaxReadRows {
			return query{}, httpserver.Malformedf("limit=%.80q is not an integer in [1, %d]", q.Get("limit"), protocol.MaxReadRows)
		}
	}
	if q.Has("min_round") {
		if q.minRound, err = strconv.ParseUint(q.Get("min_round"), 10, 64); err != nil {
			return query{}, httpserver.Malformedf("min_round=%.80q is not a round number", q.Get("min_round"))
		}
	}
	return q, nil
}
