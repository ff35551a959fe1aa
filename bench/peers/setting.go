// Package peers holds what Ebb is compared with. Each entry guards the same
// extra calls on the same Lanternfeed, and is judged by the same lab.
package peers

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
)

// Kind says what an entry is for.
type Kind string

// The kinds. An Ablation needs Ebb's gates and servers; the others run with none.
const (
	Peer     Kind = "peer"
	Ablation Kind = "ablation"
	Usual    Kind = "usual"
)

// Entry is one design.
type Entry struct {
	Name string
	Kind Kind
	make func(Setting, node.Env) (lanternfeed.Strategy, error)
}

// Entries lists every design.
var Entries = []Entry{
	{"failsafe-go", Peer, guardedBy(newFailsafe)},
	{"concurrency-limits", Peer, guardedBy(newGradient)},
	{"aegis-bbr", Peer, guardedBy(newBBR)},
	{"quality-factor", Peer, guardedBy(newQualityFactor)},
	{"fixed-coverage", Ablation, fixedCoverage},
	{"no-controller", Ablation, noController},
	{"replace-and-retry", Usual, replaceAndRetry},
}

// Find returns the entry with a name.
func Find(name string) (Entry, error) {
	for _, e := range Entries {
		if e.Name == name {
			return e, nil
		}
	}
	return Entry{}, fmt.Errorf("there is no peer %q", name)
}

// Setting is what a team would tune by hand.
type Setting struct {
	Name string `json:"name"`
	// Heavy and Deep are the shares of requests that are put forward for each
	// plan: those with the best hint for their size, unless the entry uses no hints.
	Heavy float64 `json:"heavy"`
	Deep  float64 `json:"deep"`
	// TimeoutMs is how long after its start a request may be held for its plan.
	TimeoutMs float64 `json:"timeout_ms"`
	// Parts is how many parts a plan is split into. Ablations leave that to Ebb.
	Parts int `json:"parts"`
}

func (s Setting) timeout() time.Duration { return time.Duration(s.TimeoutMs * 1e6) }

// String is the form that Strategy reads.
func (s Setting) String() string {
	text, _ := json.Marshal(s) // It has only plain fields.
	return string(text)
}

// Strategy makes one client's strategy inside a lab node.
func Strategy(env node.Env) (lanternfeed.Strategy, error) {
	var s Setting
	if err := json.Unmarshal([]byte(env.Strategy), &s); err != nil {
		return nil, err
	}
	e, err := Find(s.Name)
	if err != nil {
		return nil, err
	}
	return e.make(s, env)
}
