// Package served keeps track of which version of each pool's model has answered a request.
// A result is used only if each pool answered with a single version.
package served

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/lanternfeed/ebb/internal/base/spelling"
)

// MaxLength is the longest version, in bytes.
const MaxLength = 64

// ErrMixed fails a plan or a job that has answers from two versions of one pool's model.
var ErrMixed = errors.New("ebb: the answers came from two versions of a model")

// Check returns why a host may not state this version, or nil.
func Check(version string) error {
	if len(version) > MaxLength || !utf8.ValidString(version) || strings.ContainsFunc(version, unicode.IsControl) {
		return fmt.Errorf("a model's version must be printable text of at most %d bytes, not %.80q", MaxLength, version)
	}
	return nil
}

// Versions has a version for each of a few pools, which are named by their spelling.Key. The empty
// version is that of hosts which state none. It differs from every stated one, since it may be an older model.
type Versions []entry

type entry struct{ pool, version string }

// Of returns a pool's version, if it has one.
func (v Versions) Of(pool string) (version string, ok bool) {
	for _, e := range v {
		if e.pool == pool {
			return e.version, true
		}
	}
	return "", false
}

// Allows reports whether a pool has this version, or none yet.
func (v Versions) Allows(pool, version string) bool {
	have, ok := v.Of(pool)
	return !ok || have == version
}

// With adds a version for a pool that has none yet. Like append, it may write to v's array.
func (v Versions) With(pool, version string) Versions {
	if _, ok := v.Of(pool); ok {
		return v
	}
	return append(v, entry{pool, version})
}

// WithAll is With for each entry of a map from the wire.
func (v Versions) WithAll(byPool map[string]string) Versions {
	for pool, version := range byPool {
		v = v.With(pool, version)
	}
	return v
}

// Map returns the form that goes on the wire.
func (v Versions) Map() map[string]string {
	if len(v) == 0 {
		return nil
	}
	byPool := make(map[string]string, len(v))
	for _, e := range v {
		byPool[e.pool] = e.version
	}
	return byPool
}

// Log collects the versions that have answered one plan, or one job on a gate. It is safe for
// concurrent use, and the zero value is ready for a plan.
type Log struct {
	mu       sync.Mutex
	seed     uint64
	wanted   map[string]string
	answered Versions
}

// Follow makes this the log of a job. The calls that it forwards ask for the versions that the rest of its request uses.
func (l *Log) Follow(seed uint64, wanted map[string]string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seed, l.wanted = seed, wanted
}

// Wanted returns what a dispatcher needs to choose a version for a forwarded call. A nil Log wants nothing.
func (l *Log) Wanted() (seed uint64, byPool map[string]string) {
	if l == nil {
		return 0, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seed == 0 {
		l.seed = rand.Uint64() | 1
	}
	return l.seed, slices.Clip(l.answered).WithAll(l.wanted).Map()
}

// Note takes an answer from a pool, and the versions of the answers that it was made from. Its error is an ErrMixed.
func (l *Log) Note(pool, version string, behind map[string]string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for pool, version := range behind {
		if err := l.noteLocked(pool, version); err != nil {
			return err
		}
	}
	return l.noteLocked(spelling.Key(pool), version)
}

func (l *Log) noteLocked(pool, version string) error {
	if have, ok := l.answered.Of(pool); ok && have != version {
		return fmt.Errorf("%w: %q and %q, in pool %q", ErrMixed, have, version, pool)
	}
	l.answered = l.answered.With(pool, version)
	return nil
}

// Answered returns the versions that have answered, by pool.
func (l *Log) Answered() map[string]string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.answered.Map()
}

// Name is the version that has answered, or "" if no host stated one. Where pools differ, it names
// each pool that states one, as in "features=f3+ranker=v7", and so claims nothing for the others.
func (l *Log) Name() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.answered) > 0 && !slices.ContainsFunc(l.answered, func(e entry) bool { return e.version != l.answered[0].version }) {
		return l.answered[0].version
	}
	var stated []string
	for _, e := range l.answered {
		if e.version != "" {
			stated = append(stated, e.pool+"="+e.version)
		}
	}
	slices.Sort(stated)
	return strings.Join(stated, "+")
}
