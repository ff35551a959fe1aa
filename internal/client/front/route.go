package front

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/lanternfeed/ebb/internal/control/meter"
)

// Routes are the requests that may get a plan.
type Routes map[routeKey]*route

type routeKey struct{ method, path string }

type route struct {
	endpoint string
	plans    []plan
	// longestLabels is the most bytes that the labels of its calls have taken.
	longestLabels atomic.Int64
}

// plan is where a request goes for its enhanced answer.
type plan struct {
	name, pool string
	path       string // in place of the request's, if set
}

// RouteSyntax describes a line for ParseRoutes.
const RouteSyntax = "[METHOD] PATH plan=NAME pool=POOL [path=PATH] [endpoint=NAME]"

// ParseRoutes reads lines of RouteSyntax. Lines with the same method and path offer several plans.
func ParseRoutes(lines []string) (Routes, error) {
	routes := Routes{}
	for _, line := range lines {
		if err := routes.add(strings.Fields(line)); err != nil {
			return nil, fmt.Errorf("%q: %w", line, err)
		}
	}
	return routes, nil
}

func (rs Routes) add(words []string) error {
	key := routeKey{method: http.MethodPost}
	if len(words) > 0 && httpguts.ValidHeaderFieldName(words[0]) {
		key.method, words = strings.ToUpper(words[0]), words[1:]
	}
	if len(words) == 0 {
		return errors.New("want " + RouteSyntax)
	}
	var err error
	if key.path, err = parsePath(words[0]); err != nil {
		return err
	}
	var p plan
	var endpoint string
	settings := map[string]*string{"plan": &p.name, "pool": &p.pool, "path": &p.path, "endpoint": &endpoint}
	for _, word := range words[1:] {
		name, value, _ := strings.Cut(word, "=")
		setting := settings[strings.ToLower(name)]
		if setting == nil || value == "" || *setting != "" {
			return fmt.Errorf("%q is unknown, empty or repeated: want %s", word, RouteSyntax)
		}
		*setting = value
	}
	if p.path != "" {
		if _, err := parsePath(p.path); err != nil {
			return err
		}
	}
	r := cmp.Or(rs[key], &route{endpoint: cmp.Or(endpoint, key.path)})
	switch {
	case p.name == "" || p.pool == "":
		return errors.New("it needs plan= and pool=, named as in Ebb's configuration")
	case key.method == http.MethodHead || key.method == http.MethodConnect:
		return fmt.Errorf("%s has no answer that a plan could better", key.method)
	case len(r.endpoint) > meter.MaxName || !utf8.ValidString(r.endpoint):
		return fmt.Errorf("an endpoint's name is at most %d bytes of UTF-8: set endpoint=", meter.MaxName)
	case endpoint != "" && endpoint != r.endpoint:
		return fmt.Errorf("an earlier route puts this path in the endpoint %q", r.endpoint)
	case slices.ContainsFunc(r.plans, func(other plan) bool { return other.name == p.name }):
		return fmt.Errorf("an earlier route gives this path the plan %q", p.name)
	}
	r.plans, rs[key] = append(r.plans, p), r
	return nil
}

// parsePath returns the path without its escapes.
func parsePath(text string) (string, error) {
	if !strings.HasPrefix(text, "/") || strings.ContainsAny(text, "?*{") {
		return "", fmt.Errorf("%q is not one whole path, such as /predict or /package.Service/Method", text)
	}
	return url.PathUnescape(text)
}
