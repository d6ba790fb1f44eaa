package gateway

import (
	"net/http"
	"net/url"
	"strconv"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/protocol"
)

// query holds a request's parameters.
type query struct {
	url.Values
	runtime                    string
	limit                      int
	minRound                   uint64
	includesCall, selectsRoles bool
}

// queryHandler answers a request whose parameters are valid.
type queryHandler func(http.ResponseWriter, *http.Request, query) error

// acceptParameters returns a route that refuses other query parameters than names, and the body of a read.
func acceptParameters(handler queryHandler, names ...string) httpserver.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if request.Method != http.MethodPost && request.ContentLength != 0 {
			return httpserver.Malformedf("method=%s takes no request body, only the query parameters %v", request.Method, names)
		}
		q, err := parseQuery(request, names)
		if err != nil {
			return err
		}
		return handler(writer, request, q)
	}
}

func parseQuery(request *http.Request, names []string) (query, error) {
	values, err := httpserver.ParseQuery(request, names...)
	if err != nil {
		return query{}, err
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
	for name, flag := range map[string]*bool{"include_call": &q.includesCall, "roles": &q.selectsRoles} {
		if *flag = q.Get(name) == "true"; q.Has(name) && !*flag && q.Get(name) != "false" {
			return query{}, httpserver.Malformedf("%s=%.80q, expected true or false", name, q.Get(name))
		}
	}
	if q.Has("min_round") {
		q.minRound, err = q.parseRound("min_round")
	}
	return q, err
}

func (q query) parseRound(name string) (uint64, error) {
	round, err := strconv.ParseUint(q.Get(name), 10, 64)
	if err != nil {
		return 0, httpserver.Malformedf("%s=%.80q is not a round number", name, q.Get(name))
	}
	return round, nil
}
