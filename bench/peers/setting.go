// Package peers holds what Ebb is compared with. Each entry guards the same
// extra calls on the same Lanternfeed, and is judged by the same lab.
package peers

import (
	"encoding/json"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"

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

// Gateway is the name of the peer whose calls to replicas wait in one central queue.
const Gateway = "priority-gateway"

// Entries lists every design.
var Entries = []Entry{
	{Gateway, Peer, guardedBy(noLimiter)},
	{"host-priority", Peer, guardedBy(noLimiter)},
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

// Setting is what a team would tune by hand. No field depends on the load or on the
// unit of value, so that one setting can suit every scenario.
type Setting struct {
	Name string `json:"name"`
	// Replicas, Shards and Serving are the extra work that is offered to each pool,
	// as a multiple of the CPU that baseline leaves there.
	Replicas float64 `json:"replicas"`
	Shards   float64 `json:"shards"`
	Serving  float64 `json:"serving"`

	// Wait is how long after its start a request may be held, as a multiple of baseline's p99.
	Wait float64 `json:"wait,omitzero"`

	// The rest is for peers. Ablations leave it to Ebb.

	// Store takes the place of Shards where the feature hosts are a store, which has no limiter. It is a fixed cap.
	Store float64 `json:"store,omitzero"`
	// SlowRead, unless zero, adds an adaptive limit under that cap. A read is slow if it takes over this share of baseline's p99.
	SlowRead float64 `json:"slow_read,omitzero"`
	// Fill is how full a model server's batches are expected to be, from 0 to 1.
	Fill float64 `json:"fill,omitzero"`
	// PartMs is the most CPU in one part of a heavy plan, and DeepPartMs of a deep one.
	PartMs     float64 `json:"part_ms,omitzero"`
	DeepPartMs float64 `json:"deep_part_ms,omitzero"`
	// AgeMs is how long a call waits for an idle core before it queues as baseline does.
	AgeMs float64 `json:"age_ms,omitzero"`
	// LeanMs is how far a call moves up a queue, past earlier deadlines, for e times the value per cost.
	LeanMs float64 `json:"lean_ms,omitzero"`
	// HopMs is the time that is set aside for each round trip still to come.
	HopMs float64 `json:"hop_ms,omitzero"`
	// Depth is how many calls the gateway keeps in flight for each core of a replica that does not batch, rounded.
	Depth float64 `json:"depth,omitzero"`
}

func milliseconds(ms float64) time.Duration { return time.Duration(ms * 1e6) }

// String is the form that Rival reads.
func (s Setting) String() string {
	text, _ := json.Marshal(s) // It has only plain fields.
	return string(text)
}

func read(env node.Env) (s Setting, e Entry, err error) {
	if err = json.Unmarshal([]byte(env.Strategy), &s); err == nil {
		e, err = Find(s.Name)
	}
	return s, e, err
}

// Rival runs any entry inside the lab's nodes.
var Rival = node.Rival{
	Client: func(env node.Env) (lanternfeed.Strategy, error) {
		s, e, err := read(env)
		if err != nil {
			return nil, err
		}
		return e.make(s, env)
	},
	Host: func(env node.Env) (grpc.UnaryServerInterceptor, error) {
		s, e, err := read(env)
		if err != nil || e.Kind != Peer {
			return nil, err
		}
		return newHostLimiter(s, env.Slots)
	},
	Gateway: func(env node.Env, listener net.Listener) error {
		s, _, err := read(env)
		if err != nil || s.Name != Gateway {
			return err
		}
		return serveGateway(s, env, listener)
	},
}
