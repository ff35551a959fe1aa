package ledgerclient_test

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// scripted answers each entry with the status that its token names.
type scripted struct{}

func (scripted) Append(_ context.Context, entries []*ebbv1.LedgerEntry) (statuses []ebbv1.EntryStatus, _ error) {
	for _, e := range entries {
		if math.IsNaN(e.GetOutcome()) {
			e.Token = "BAD_OUTCOME"
		}
		switch e.Token {
		case "full":
			return nil, ledgerclient.ErrFull
		case "down":
			return nil, errors.New("no leader")
		}
		statuses = append(statuses, ebbv1.EntryStatus(ebbv1.EntryStatus_value["ENTRY_STATUS_"+e.Token]))
	}
	return statuses, nil
}

func send(method, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	ledgerclient.OutcomeHandler(scripted{}).ServeHTTP(w, httptest.NewRequest(method, "/v1/outcomes", strings.NewReader(body)))
	return w
}

func batch(tokens ...string) string {
	return `{"outcomes": [{"outcome": 0, "token": "` + strings.Join(tokens, `"},{"outcome": 1, "token": "`) + `"}]}`
}

func TestOutcomesOverHTTP(t *testing.T) {
	for name, c := range map[string]struct {
		body string
		code int
		want string
	}{
		"mixed": {batch("RECORDED", "DUPLICATE", "PAST_HORIZON"), 200,
			`{"recorded":1,"duplicates":1,"refused":[{"index":2,"reason":"past_horizon","error":"the token is past the ledger's horizon"}]}`},
		"saved on Windows": {"\ufeff" + batch("RECORDED") + "\r\n", 200, `"recorded":1`},
		"empty":            {`{"outcomes": []}`, 200, `"recorded":0`},
		"no list":          {`{"records": []}`, 400, `is missing`},
		"no outcome":       {`{"outcomes": [{"token": "RECORDED"}]}`, 200, `"reason":"bad_outcome","error":"\"outcome\" is missing"`},
		"text for number":  {`{"outcomes": [{"token": "RECORDED", "outcome": "1"}]}`, 200, `"reason":"bad_outcome"`},
		"no numbers": {`{"outcomes": [{"token": "RECORDED", "outcome": 1}, {"outcome": 1e309}, {"outcome": null}, {"outcome": NaN}, {"outcome":-Infinity}]}`, 200,
			`{"recorded":1,"duplicates":0,"refused":[{"index":1,"reason":"bad_outcome"`},
		"two lists":         {`{"outcomes": [{"token": "RECORDED", "outcome": 1}], "outcomes": [{"Token": "RECORDED", "Outcome": 2}]}`, 200, `"recorded":2`},
		"a field for all":   {`{"outcomes": [{"token": "RECORDED", "outcome": 1}], "metric": "watch"}`, 400, `metric`},
		"two batches":       {batch("RECORDED") + batch("RECORDED"), 400, `after top-level value`},
		"a bare list":       {`[]`, 400, `not an object`},
		"a null list":       {`{"outcomes": null}`, 400, `not a list`},
		"cut short":         {batch("RECORDED")[:30], 400, `unexpected end`},
		"too many":          {batch(make([]string, ledgerclient.MaxBatch+1)...), 413, `at most 10000`},
		"too many empty":    {`{"outcomes": [` + strings.Repeat("{},", 1<<20) + `{}]}`, 413, `at most 10000`},
		"too large":         {batch(strings.Repeat("x", 5<<20)), 413, `4 MiB`},
		"another cluster's": {batch("FOREIGN", "MALFORMED"), 503, `send it to its own`},
		"one stray token":   {batch("RECORDED", "FOREIGN"), 200, `"retry":true`},
		"during an upgrade": {batch("RECORDED", "UPGRADING"), 200, `"retry":true`},
		"full":              {batch("full"), 507, `nearly full`},
		"down":              {batch("down"), 503, `no leader`},
	} {
		if w := send(http.MethodPost, c.body); w.Code != c.code || !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("%s: %d %s", name, w.Code, w.Body)
		}
	}
	if w := send(http.MethodGet, ""); w.Code != http.StatusMethodNotAllowed {
		t.Errorf("GET: %d", w.Code)
	}
}

func FuzzOutcomes(f *testing.F) {
	f.Add(batch("RECORDED", "FORGED"))
	f.Fuzz(func(t *testing.T, body string) {
		if w := send(http.MethodPost, body); !json.Valid(w.Body.Bytes()) {
			t.Errorf("%d %q", w.Code, w.Body)
		}
	})
}

func TestEveryAnswerIsCounted(t *testing.T) {
	tally := ledgerclient.NewTally(scripted{})
	for _, body := range []string{batch("RECORDED", "FORGED", "FORGED", "PAST_HORIZON"), batch("RECORDED", "down")} {
		ledgerclient.OutcomeHandler(tally).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
	}
	want := map[string]uint64{"recorded": 1, "duplicate": 0, "forged": 2, "foreign": 0, "past_horizon": 1, "malformed": 0, "bad_outcome": 0, "bad_name": 0, "upgrading": 0, "unanswered": 2}
	if got := tally.Counts(); !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestABadEntryIsRefusedByItself(t *testing.T) {
	const good = `{"token": "RECORDED", "outcome": 1}`
	for entry, cause := range map[string]string{
		`{"token": "RECORDED", "outcome": "1.5"}`:                   `not \"1.5\"`,
		`{"token": "RECORDED", "outcome": true}`:                    `not true`,
		`{"token": "RECORDED", "outcome": [NaN, {"a": 1}]}`:         `must be a number`,
		`{"token": "RECORDED", "outcome": 1, "outcome": 2}`:         `given twice`,
		`{"token": "RECORDED", "outcome": 95.5, "metric": "watch"}`: `\"metric\" is unknown`,
		`{"token": 7, "outcome": 1}`:                                `not a string`,
		`{"note": "` + strings.Repeat(",", 100_000) + `"}`:          `\"note\" is unknown`,
		`["RECORDED", 1]`: `must be an object`,
		`null`:            `must be an object`,
	} {
		got := send(http.MethodPost, `{"outcomes": [`+good+" ,\n"+entry+","+good+`]}`).Body.String()
		if !strings.HasPrefix(got, `{"recorded":2,"duplicates":0,"refused":[{"index":1,`) || !strings.Contains(got, cause) {
			t.Errorf("%.80s: %s", entry, got)
		}
	}
}

func TestCompressedBatches(t *testing.T) {
	zip := func(text string) string {
		var out strings.Builder
		w := gzip.NewWriter(&out)
		_, _ = w.Write([]byte(text))
		_ = w.Close()
		return out.String()
	}
	for name, c := range map[string]struct {
		encoding, body string
		code           int
	}{
		"whole":              {"gzip", zip(batch("RECORDED")), 200},
		"cut short":          {"gzip", zip(batch("RECORDED"))[:40], 400},
		"not zipped":         {"gzip", batch("RECORDED"), 400},
		"too large unzipped": {"gzip", zip(batch(strings.Repeat("x", 5<<20))), 413},
		"another encoding":   {"br", "x", 415},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(c.body))
		r.Header.Set("Content-Encoding", c.encoding)
		if ledgerclient.OutcomeHandler(scripted{}).ServeHTTP(w, r); w.Code != c.code {
			t.Errorf("%s: %d %s", name, w.Code, w.Body)
		}
	}
}

func BenchmarkAFullBatchOverHTTP(b *testing.B) {
	entry := `{"token": "` + strings.Repeat("x", 90) + `", "outcome": 1.5}`
	body := `{"outcomes": [{"token": "down", "outcome": 1}` + strings.Repeat(","+entry, ledgerclient.MaxBatch-1) + `]}`
	for b.Loop() {
		send(http.MethodPost, body)
	}
}
