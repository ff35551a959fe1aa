package peer

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// A peer that was told no id asks one relay which cluster it is this often, or more seldom if its own relay has many clients.
	surveyEvery, relaxedSurveyEvery = 5 * time.Second, time.Minute
	// At its start, and while relays disagree, it asks surveyWidth at once. A disagreement also makes it ask surveyHaste times as often.
	surveyWidth, surveyHaste = 5, 5
	surveyTimeout            = 2 * time.Second
	// firstSurveyWait is the most that a silent relay delays the first lease.
	firstSurveyWait = 250 * time.Millisecond
)

// allegiance decides which cluster a client or gate works for.
type allegiance struct {
	told identity.ID
	// own is the cluster whose lease the peer last took.
	own identity.ID
	// named has the cluster that each relay last named.
	named map[string]identity.ID
}

// hear notes a relay's answer, which is zero if it gave none. The peer's own cluster is remembered
// while it is down, so that another cannot take its place meanwhile.
func (a *allegiance) hear(relay string, id identity.ID) {
	if id.Known() {
		a.named[relay] = id
	} else if !a.named[relay].Matches(a.own) {
		delete(a.named, relay)
	}
}

// keepOnly forgets the relays that are no longer listed.
func (a *allegiance) keepOnly(relays []string) {
	maps.DeleteFunc(a.named, func(relay string, _ identity.ID) bool { return !slices.Contains(relays, relay) })
}

// dissenters returns the relays that name another cluster than id.
func (a *allegiance) dissenters(id identity.ID) (relays []string) {
	for relay, named := range a.named {
		if named.Differs(id) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// judge takes a grant from a relay of the cluster id. It returns why the lease must not be used, if so, and whether to leave the relay.
func (a *allegiance) judge(relay string, id identity.ID) (leave bool, doubt error) {
	switch {
	case id.Differs(a.told):
		return true, identity.Stranger(id, a.told)
	case a.told.Known() && !id.Matches(a.told):
		return false, fmt.Errorf("%s does not say that it belongs to %v; upgrade the servers before you give clients and gates the id", relay, a.told)
	case !a.told.Known():
		a.hear(relay, id)
	}
	if others := a.dissenters(id); len(others) > 0 {
		return id.Differs(a.own), fmt.Errorf("%s belongs to the cluster %v, and %s to %v; correct the list of relays, or set EBB_CLUSTER",
			relay, id, others[0], a.named[others[0]])
	}
	if id.Known() {
		a.own = id
	}
	return false, nil
}

// survey keeps asking the relays which cluster they are, until ctx ends. It calls first after the first round.
func (s *session) survey(ctx context.Context, first func()) {
	for next, width := rand.Int()>>1, surveyWidth; ; {
		s.mu.Lock()
		asked := s.allegiance.dissenters(s.cluster)
		for ; len(asked) < min(width, len(s.relays)) && len(s.relays) > 1; next++ {
			asked = append(asked, s.relays[next%len(s.relays)])
		}
		s.mu.Unlock()
		var asking sync.WaitGroup
		for _, relay := range asked[:min(len(asked), surveyWidth)] {
			asking.Go(func() {
				id := s.identify(ctx, relay)
				s.mu.Lock()
				defer s.mu.Unlock()
				s.allegiance.hear(relay, id)
			})
		}
		asking.Wait()
		first()

		s.mu.Lock()
		s.allegiance.keepOnly(s.relays)
		pause := surveyEvery
		if width = 1; s.relaxed {
			pause = relaxedSurveyEvery
		}
		if s.allegiance.dissenters(s.cluster) != nil {
			pause, width = pause/surveyHaste, surveyWidth
		}
		s.mu.Unlock()
		if !wait.Sleep(ctx, pause/2+rand.N(pause)) {
			return
		}
	}
}

// identify returns the cluster that a relay names, or zero.
func (s *session) identify(ctx context.Context, relay string) (id identity.ID) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	raw, err := s.transport.Dial(ctx, relay, transport.Server)
	if err != nil {
		return id
	}
	conn := link.New(raw, peerwire.MaxFrame)
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = conn.Send(peerwire.Identify) // Receive sees a broken connection.
	if kind, body, err := conn.Receive(); err == nil && kind == peerwire.Identify {
		id, _ = identity.Parse(string(body))
	}
	return id
}
