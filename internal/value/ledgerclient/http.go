package ledgerclient

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	maxBodyBytes = 4 << 20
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
	posted, err := readBatch(w, r)
	if _, big := errors.AsType[*http.MaxBytesError](err); big || errors.Is(err, errTooMany) {
		fail(w, http.StatusRequestEntityTooLarge, errTooMany)
		return
	} else if errors.Is(err, errEncoding) {
		fail(w, http.StatusUnsupportedMediaType, err)
		return
	} else if err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), httpTimeout)
	defer cancel()
	statuses, err := ledger.Append(ctx, posted.entries)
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
			reply.Refused = append(reply.Refused, refusedOutcome{i, statusName(s), cmp.Or(posted.faults[i], err).Error(), MayPass(err)})
		case s == ebbv1.EntryStatus_ENTRY_STATUS_DUPLICATE:
			reply.Duplicates++
		default:
			reply.Recorded++
		}
	}
	// A batch that has reached the wrong cluster is sent again whole. One stray token must not hold up those around it.
	if i := slices.IndexFunc(reply.Refused, func(r refusedOutcome) bool { return r.Retry }); i >= 0 && reply.Recorded+reply.Duplicates == 0 {
		fail(w, http.StatusServiceUnavailable, Refusal(statuses[reply.Refused[i].Index]))
		return
	}
	answer(w, http.StatusOK, reply)
}

var errEncoding = errors.New("the only Content-Encoding that is understood is gzip")

// readBatch applies the limit on size both before and after decompression.
func readBatch(w http.ResponseWriter, r *http.Request) (*posting, error) {
	body := http.MaxBytesReader(w, r.Body, maxBodyBytes)
	switch strings.ToLower(r.Header.Get("Content-Encoding")) {
	case "", "identity":
	case "gzip", "x-gzip":
		unzipped, err := gzip.NewReader(body)
		if err != nil {
			return nil, fmt.Errorf("the body is not gzip: %w", err)
		}
		body = http.MaxBytesReader(w, unzipped, maxBodyBytes)
	default:
		return nil, errEncoding
	}
	data, err := io.ReadAll(body)
	if err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	return parseBatch(data)
}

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

// Defer answers a POST of outcomes so that the caller sends it again.
func Defer(w http.ResponseWriter, why error) { fail(w, http.StatusServiceUnavailable, why) }
