// Package failure sorts the errors of extra work into a few causes, counts them, and rations their logging.
package failure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/served"
)

// Cause is one of a fixed set of names, so it is fit for a metric's label.
type Cause string

// The causes, apart from gRPC's codes.
const (
	// Other is an error that carries no gRPC code.
	Other Cause = "error"
	Panic Cause = "panic"
	// Unfinished is a plan that returned without one of its calls.
	Unfinished Cause = "unfinished"
	// MixedVersions is a plan whose answers came from two versions of a model.
	MixedVersions Cause = "mixed_versions"
	// Baseline is a plan that was given up because baseline failed.
	Baseline Cause = "baseline"
	// NoDispatcher is not an error of the plan's: the client had no way to the gates.
	NoDispatcher Cause = "no_dispatcher"
)

// The errors that have a Cause of their own.
var (
	ErrPanicked   = errors.New("ebb: the plan panicked")
	ErrUnfinished = errors.New("ebb: the plan returned while one of its calls or parts was still in progress")
	ErrStraggles  = errors.New("ebb: the result is withheld, because this code lately began a call after it had returned; wait for the goroutines that it starts")
)

var byCode = map[codes.Code]Cause{
	codes.Canceled: "canceled", codes.InvalidArgument: "invalid_argument", codes.DeadlineExceeded: "deadline_exceeded",
	codes.NotFound: "not_found", codes.AlreadyExists: "already_exists", codes.PermissionDenied: "permission_denied",
	codes.ResourceExhausted: "resource_exhausted", codes.FailedPrecondition: "failed_precondition", codes.Aborted: "aborted",
	codes.OutOfRange: "out_of_range", codes.Unimplemented: "unimplemented", codes.Internal: "internal",
	codes.Unavailable: "unavailable", codes.DataLoss: "data_loss", codes.Unauthenticated: "unauthenticated",
}

// MaxText is how many bytes of an error's text are kept.
const MaxText = 300

// Describe returns an error's cause, and its text after Clip. The error's methods are a
// plan's code, so a panic in them is contained.
func Describe(err error) (cause Cause, text string) {
	defer func() {
		if recover() != nil {
			cause, text = Panic, "a method of the error panicked"
		}
	}()
	switch {
	case errors.Is(err, ErrPanicked):
		cause = Panic
	case errors.Is(err, ErrUnfinished), errors.Is(err, ErrStraggles):
		cause = Unfinished
	case errors.Is(err, served.ErrMixed):
		cause = MixedVersions
	case errors.Is(err, context.DeadlineExceeded):
		cause = byCode[codes.DeadlineExceeded]
	case errors.Is(err, context.Canceled):
		cause = byCode[codes.Canceled]
	default:
		cause = cmp.Or(byCode[status.Code(err)], Other)
	}
	return cause, Clip(err.Error())
}

// Contained returns err, or a stand-in if its methods panic, as those of a nil pointer do.
func Contained(err error) (safe error) {
	if err == nil {
		return nil
	}
	defer func() {
		if recover() != nil {
			safe = fmt.Errorf("%w in a method of its error, which may be a nil %T", ErrPanicked, err)
		}
	}()
	_, _, _ = err.Error(), errors.Is(err, ErrPanicked), status.Code(err)
	return err
}

// Clip returns a copy of at most MaxText bytes of text, which a protobuf string can hold.
func Clip(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), MaxText)], "?"))
}

const (
	// logEvery is the least time between two lines on one plan and cause.
	logEvery = time.Minute
	// maxCounts bounds a Tally. Past it, new plans are counted under no name.
	maxCounts = 256
)

// Count is how many times a plan failed for a cause.
type Count struct {
	Plan  string
	Cause Cause
	N     uint64
}

type key struct {
	plan  string
	cause Cause
}

type entry struct {
	n, logged uint64
	logAt     mono.Time
}

// Tally counts failures. It is safe for concurrent use, and its zero value is ready.
type Tally struct {
	mu      sync.Mutex
	entries map[key]entry
}

// Add counts a failure. If a line in the log is due, it returns how many failures that line stands for, and otherwise 0.
func (t *Tally) Add(now mono.Time, plan string, cause Cause) (unlogged uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.entries == nil {
		t.entries = map[key]entry{}
	}
	k := key{plan, cause}
	if _, known := t.entries[k]; !known && len(t.entries) >= maxCounts {
		k.plan = ""
	}
	e := t.entries[k]
	if e.n++; now >= e.logAt {
		unlogged, e.logged, e.logAt = e.n-e.logged, e.n, now.Add(logEvery)
	}
	t.entries[k] = e
	return unlogged
}

// Counts returns the totals, by plan and then by cause.
func (t *Tally) Counts() (counts []Count) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, k := range slices.SortedFunc(maps.Keys(t.entries), func(a, b key) int {
		return cmp.Or(cmp.Compare(a.plan, b.plan), cmp.Compare(a.cause, b.cause))
	}) {
		counts = append(counts, Count{k.plan, k.cause, t.entries[k].n})
	}
	return counts
}
