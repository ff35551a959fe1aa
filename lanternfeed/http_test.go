package lanternfeed

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

func get[T feedJSON | errorJSON](t *testing.T, f *fleet, query string, wantCode int) (body T) {
	t.Helper()
	w := httptest.NewRecorder()
	f.Handler().ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/feed?"+query, nil))
	if w.Code != wantCode {
		t.Errorf("%s: status %d, want %d: %s", query, w.Code, wantCode, w.Body)
	}
	must(t, json.Unmarshal(w.Body.Bytes(), &body))
	return body
}

func TestHTTP(t *testing.T) {
	f := startFleet(t, HostConfig{}, FrontendConfig{Costs: cheapCosts(), Strategy: &direct{plan: ranking.Deep, parts: 2}})
	feed := get[feedJSON](t, f, "user=42&id=7&size=0.5&deadline=80ms&segment=新", http.StatusOK)
	want := ranking.Rank(ranking.Request{ID: 7, User: 42, Size: 0.5}, ranking.Deep)
	if feed.Label != "enhanced" || feed.Plan != "deep" || feed.Candidates != 1000 ||
		feed.Digest != fmt.Sprintf("%016x", want.Digest()) || len(feed.Items) != ranking.TopK || feed.Items[0].ID != want.Top[0].ID() {
		t.Errorf("got %+v", feed)
	}

	for query, field := range map[string]string{
		"": "user", "user=-1": "user", "user=1&user=2": "user", "user=1&size=NaN": "size", "user=1&size=0": "size",
		"user=1&size=1e9": "size", "user=1&deadline=5": "deadline", "user=1&deadline=-1s": "deadline",
		"user=1&colour=red": "colour", "user=%zz": "query",
	} {
		if got := get[errorJSON](t, f, query, http.StatusBadRequest); got.Field != field {
			t.Errorf("%q: got %+v, want it to name %s", query, got, field)
		}
	}

	for _, h := range f.serving {
		h.Close()
	}
	get[errorJSON](t, f, "user=1", http.StatusServiceUnavailable)
}

func FuzzParseQuery(f *testing.F) {
	f.Add("user=42&id=7&size=0.5&deadline=80ms&segment=x")
	f.Add("user=%&;")
	f.Fuzz(func(t *testing.T, query string) {
		r, err := parseQuery(query)
		if _, named := errors.AsType[*FieldError](err); err != nil && !named {
			t.Errorf("error %v names no field", err)
		}
		if err == nil && len(r.Segment) > maxSegmentBytes {
			t.Errorf("accepted a segment of %d bytes", len(r.Segment))
		}
	})
}
