package ledgerclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	maxBodyBytes = 4 << 20
	maxFields    = 8 // An outcome has two, and others are ignored.
	httpTimeout  = 10 * time.Second
	// maxHTTPBatches bounds the memory that callers can tie up while the ledger is slow.
	maxHTTPBatches = 64
)

// An Appender is what [OutcomeHandler] needs of a [Client].
type Appender interface {
	Append(context.Context, []*ebbv1.LedgerEntry) ([]ebbv1.EntryStatus, error)
}

type outcomeReply struct {
	Recorded   int              `json:"recorded"`
	Duplicates int              `json:"duplicates"`
	Refused    []refusedOutcome `json:"refused"`
}

type refusedOutcome struct {
	Index  int    `json:"index"`
	Reason string `json:"reason"`
	Error  string `json:"error"`
	// Retry says that the refusal is not final.
	Retry bool `json:"retry,omitempty"`
}

// OutcomeHandler takes a POST of {"outcomes": [{"token": "...", "outcome": 1.5}, ...]}.
// Status 200 acknowledges every outcome that the reply does not list as refused. It checks no role.
func OutcomeHandler(ledger Appender) http.Handler {
	slots := make(chan struct{}, maxHTTPBatches)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			w.Header().Set("Allow", http.MethodPost)
			fail(w, http.StatusMethodNotAllowed, errors.New("outcomes are sent with POST"))
			return
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
			serveOutcomes(ledger, w, r)
		default:
			fail(w, http.StatusServiceUnavailable, fmt.Errorf("%d batches are already waiting for the ledger", maxHTTPBatches))
		}
	})
}

func serveOutcomes(ledger Appender, w http.ResponseWriter, r *http.Request) {
	entries, err := parseOutcomes(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if _, big := errors.AsType[*http.MaxBytesError](err); big || errors.Is(err, errTooMany) {
		fail(w, http.StatusRequestEntityTooLarge, errTooMany)
		return
	} else if err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), httpTimeout)
	defer cancel()
	statuses, err := ledger.Append(ctx, entries)
	if errors.Is(err, ErrFull) {
		fail(w, http.StatusInsufficientStorage, err)
		return
	} else if err != nil {
		fail(w, http.StatusServiceUnavailable, err)
		return
	}
	reply := outcomeReply{Refused: []refusedOutcome{}}
	for i, s := range statuses {
		switch err := Refusal(s); {
		case err != nil:
			reply.Refused = append(reply.Refused, refusedOutcome{i, statusName(s), err.Error(), errors.Is(err, token.ErrForeign)})
		case s == ebbv1.EntryStatus_ENTRY_STATUS_DUPLICATE:
			reply.Duplicates++
		default:
			reply.Recorded++
		}
	}
	// A batch that has reached the wrong cluster is sent again whole. One stray token must not hold up those around it.
	if reply.Recorded+reply.Duplicates == 0 && slices.ContainsFunc(reply.Refused, func(r refusedOutcome) bool { return r.Retry }) {
		fail(w, http.StatusServiceUnavailable, token.ErrForeign)
		return
	}
	answer(w, http.StatusOK, reply)
}

var errTooMany = fmt.Errorf("a batch holds at most %d outcomes and %d MiB", MaxBatch, maxBodyBytes>>20)

// pythonNonNumbers is what Python's json writes where JavaScript's writes null.
var pythonNonNumbers = regexp.MustCompile(`:\s*(NaN|-?Infinity)`)

// An outcome that is null or beyond a float's range is NaN, which the ledger refuses by itself.
type outcome struct{ value *float64 }

func (o *outcome) UnmarshalJSON(text []byte) error {
	o.value = new(math.NaN())
	if _, err := strconv.ParseFloat(string(text), 64); errors.Is(err, strconv.ErrRange) {
		return nil
	}
	return json.Unmarshal(text, o.value) // It leaves the value alone for null.
}

func parseOutcomes(body io.Reader) ([]*ebbv1.LedgerEntry, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	// Tokens hold no commas, so this refuses a flood of tiny elements before it is decoded.
	if bytes.Count(data, []byte(",")) > maxFields*MaxBatch {
		return nil, errTooMany
	}
	var batch struct {
		Outcomes []struct {
			Token   string  `json:"token"`
			Outcome outcome `json:"outcome"`
		} `json:"outcomes"`
	}
	const shape = `want {"outcomes": [{"token": "...", "outcome": 1.5}]}`
	data = pythonNonNumbers.ReplaceAll(bytes.TrimPrefix(data, []byte("\ufeff")), []byte(":null"))
	if err := json.Unmarshal(data, &batch); err != nil {
		return nil, fmt.Errorf("%s: %w", shape, err)
	}
	if batch.Outcomes == nil {
		return nil, errors.New(shape + `: "outcomes" is missing`)
	}
	if len(batch.Outcomes) > MaxBatch {
		return nil, errTooMany
	}
	entries := make([]*ebbv1.LedgerEntry, len(batch.Outcomes))
	for i, o := range batch.Outcomes {
		if o.Outcome.value == nil {
			return nil, fmt.Errorf("outcomes[%d].outcome is missing", i)
		}
		entries[i] = &ebbv1.LedgerEntry{Token: o.Token, Outcome: o.Outcome.value}
	}
	return entries, nil
}

// Defer answers a POST of outcomes so that the caller sends it again.
func Defer(w http.ResponseWriter, why error) { fail(w, http.StatusServiceUnavailable, why) }

func fail(w http.ResponseWriter, code int, err error) {
	if code >= http.StatusInternalServerError {
		w.Header().Set("Retry-After", "1")
	}
	answer(w, code, map[string]string{"error": err.Error()})
}

func answer[T any](w http.ResponseWriter, code int, body T) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // The caller has gone, and will send the batch again.
}
