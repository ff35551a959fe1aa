package lanternfeed

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

const maxSegmentBytes = 64

type feedJSON struct {
	Request    string     `json:"request"` // text, since JSON numbers stop at 53 bits
	Label      string     `json:"label"`
	Plan       string     `json:"plan"`
	Attempted  string     `json:"attempted,omitempty"`
	Reason     string     `json:"reason,omitempty"`
	Token      string     `json:"token,omitempty"`
	Candidates int        `json:"candidates"`
	Digest     string     `json:"digest"`
	Items      []itemJSON `json:"items"`
}

type itemJSON struct {
	ID    uint32 `json:"id"`
	Score uint32 `json:"score"`
}

type errorJSON struct {
	Error string `json:"error"`
	Field string `json:"field,omitempty"`
}

// Handler serves GET /feed?user=N, with the optional parameters id, segment, size
// and deadline, as a labeled ranking in JSON.
func (f *Frontend) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /feed", func(w http.ResponseWriter, r *http.Request) {
		request, err := parseQuery(r.URL.RawQuery)
		var reply Reply
		if err == nil {
			request.Shard = int(ranking.Mix(request.User) % uint64(len(f.cfg.Features)))
			reply, err = f.Rank(r.Context(), request)
		}
		if bad, ok := errors.AsType[*FieldError](err); ok {
			writeJSON(w, http.StatusBadRequest, errorJSON{Error: bad.Error(), Field: bad.Field})
		} else if err != nil {
			writeJSON(w, http.StatusServiceUnavailable, errorJSON{Error: err.Error()})
		} else {
			writeJSON(w, http.StatusOK, newFeedJSON(request.ID, &reply))
		}
	})
	return mux
}

func parseQuery(raw string) (Request, error) {
	r := Request{Request: ranking.Request{ID: rand.Uint64(), Size: 1}, Segment: "daily"}
	query, err := url.ParseQuery(raw)
	if err != nil {
		return r, &FieldError{"query", err.Error()}
	}
	for _, field := range slices.Sorted(maps.Keys(query)) {
		if len(query[field]) > 1 {
			return r, &FieldError{field, "given more than once"}
		}
		if want := r.set(field, query.Get(field)); want != "" {
			return r, &FieldError{field, fmt.Sprintf("want %s, got %.80q", want, query.Get(field))}
		}
	}
	if !query.Has("user") {
		return r, &FieldError{"user", "missing; try /feed?user=42"}
	}
	return r, nil
}

// set returns what the field wants if it refuses the text.
func (r *Request) set(field, text string) (want string) {
	var err error
	switch field {
	case "user":
		want = "a whole number"
		r.User, err = strconv.ParseUint(text, 10, 64)
	case "id":
		want = "a whole number"
		r.ID, err = strconv.ParseUint(text, 10, 64)
	case "size":
		want = "a number"
		r.Size, err = strconv.ParseFloat(text, 64)
	case "deadline":
		want = "a duration such as 100ms"
		r.Deadline, err = time.ParseDuration(text)
	case "segment":
		if r.Segment = text; len(text) > maxSegmentBytes {
			return fmt.Sprintf("at most %d bytes", maxSegmentBytes)
		}
	default:
		return "no such parameter (there are user, id, segment, size and deadline)"
	}
	if err == nil {
		return ""
	}
	return want
}

func newFeedJSON(id uint64, reply *Reply) feedJSON {
	feed := feedJSON{
		Request: strconv.FormatUint(id, 10), Label: reply.Label(), Plan: reply.Served.String(), Reason: reply.Reason,
		Token: reply.Token, Candidates: reply.Ranking.Scored, Digest: fmt.Sprintf("%016x", reply.Ranking.Digest()),
	}
	if reply.Attempted != ranking.Baseline {
		feed.Attempted = reply.Attempted.String()
	}
	for _, item := range reply.Ranking.Top[:min(ranking.TopK, reply.Ranking.Scored)] {
		feed.Items = append(feed.Items, itemJSON{item.ID(), item.Score()})
	}
	return feed
}

func writeJSON[T feedJSON | errorJSON](w http.ResponseWriter, code int, body T) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // It fails only when the caller has gone.
}
