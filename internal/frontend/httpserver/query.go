package httpserver

import (
	"net/http"
	"net/url"
	"slices"
)

// ParseQuery refuses other parameters than names, because the caller expects each one to have an effect.
func ParseQuery(request *http.Request, names ...string) (url.Values, error) {
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, Malformedf("query string: %v", err)
	}
	for name := range values {
		if len(names) == 0 {
			return nil, Malformedf("parameter %.80q is unknown: this route takes no query parameters", name)
		} else if !slices.Contains(names, name) || len(values[name]) > 1 {
			return nil, Malformedf("parameter %.80q is repeated or not one of %v", name, names)
		}
	}
	return values, nil
}
