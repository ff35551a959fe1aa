package server_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/transport"
)

// A fullConfig has every list full. The most services and the longest names do not fit one file together.
type fullConfig struct{ services, plansEach, nameBytes int }

// name is that of the i'th thing of a kind, which is one letter.
func (f fullConfig) name(kind string, i int) string {
	return fmt.Sprintf("%s%0*d", kind, f.nameBytes-1, i)
}

func (f fullConfig) text() []byte {
	var text strings.Builder
	list := func(key, kind string, count int, value string) {
		fmt.Fprintf(&text, "%s:\n", key)
		for i := range count {
			fmt.Fprintf(&text, " %s: %s\n", f.name(kind, i), value)
		}
	}
	list("pools", "p", f.services*f.poolsEach(), "{kind: local}")
	list("caps", "c", f.services*f.capsEach(), "1M/s")
	list("endpoints", "e", meter.MaxEndpoints, "{}")
	list("segments", "g", config.MaxSegments, "{max_coverage: 90%}")
	text.WriteString("measure:\n outcomes:\n")
	for i := range 1000 {
		fmt.Fprintf(&text, "  o%d: {missing: zero}\n", i)
	}
	text.WriteString("plans:\n")
	for i := range f.services * f.plansEach {
		if first := i - i%f.plansEach + i%2; first == i {
			fmt.Fprintf(&text, " %s: &n%d %s\n", f.name("n", i), i, f.plan(i/f.plansEach, i%2))
		} else {
			fmt.Fprintf(&text, " %s: *n%d\n", f.name("n", i), first)
		}
	}
	return []byte(text.String())
}

func (f fullConfig) poolsEach() int { return min(choose.MaxPools, config.MaxListed/f.services) }
func (f fullConfig) capsEach() int  { return min(choose.MaxCaps, config.MaxServices/f.services) }

// plan is one of the two that together use all of a service's pools.
func (f fullConfig) plan(service, half int) string {
	var draws, stages []string
	for c := range f.capsEach() {
		draws = append(draws, f.name("c", service*f.capsEach()+c)+": 1")
	}
	more := ", draws: {" + strings.Join(draws, ", ") + "}"
	for stage := range config.MaxStages {
		pool := f.name("p", service*f.poolsEach()+(half*config.MaxStages+stage)%f.poolsEach())
		stages, more = append(stages, fmt.Sprintf("{name: s%d, pool: %s, cost: 1us%s}", stage, pool, more)), ""
	}
	return fmt.Sprintf("{service: %s, mode: live, stages: [%s]}", f.name("v", service), strings.Join(stages, ", "))
}

// busyClient has served every endpoint, segment and shard, and the first endpoint most.
type busyClient struct {
	fullConfig
	chooser *choose.Chooser
	meter   *meter.Client
}

func (c busyClient) serve(requests int) {
	for i := range requests {
		in := choose.Input{Endpoint: c.name("e", i%2*(i/2%meter.MaxEndpoints)), Segment: c.name("g", i%(2*config.MaxSegments)), Shard: c.name("h", i%meter.MaxShards)}
		d := c.chooser.Decide(mono.Now(), &in, uint64(i))
		c.meter.Observe(&in, d, time.Duration(20+i%80)*time.Millisecond, d.Reason, 0)
	}
}

func (c busyClient) reason() choose.Reason {
	return c.chooser.Decide(mono.Now(), &choose.Input{Endpoint: c.name("e", 0)}, 1).Reason
}

// The limits are those in docs/configuration.md.
func TestAClusterWorksWithAllOfItsLimitsAtOnce(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, f := range map[string]fullConfig{
		"the most services": {config.MaxServices, config.MaxListed / config.MaxServices, 4},
		"the longest names": {8, choose.MaxPlans, meter.MaxName},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			n := start(t, server.Config{Controller: true, Relay: true, Ledger: true, Bootstrap: true, InitialConfig: f.text()})
			var clients []busyClient
			for i := range f.services {
				c := busyClient{f, choose.NewChooser(1), meter.NewClient(1)}
				clients = append(clients, c)
				t.Cleanup(peer.StartClient(peer.ClientConfig{
					Relays: []string{n.cfg.RelayListen}, Service: f.name("v", i), Chooser: c.chooser, Meter: c.meter, Logger: quiet, OnGates: func([]peer.Gate) {},
				}).Close)
			}
			all := func(are func(busyClient) bool) func() bool {
				return func() bool { return len(slices.DeleteFunc(slices.Clone(clients), are)) == 0 }
			}
			await(t, "every service has a lease", all(func(c busyClient) bool { return c.reason() != choose.NoLease }))
			heard, served := map[busyClient]bool{}, map[busyClient]time.Time{}
			await(t, "the leader has heard of every service's requests", all(func(c busyClient) bool {
				if reason := c.reason(); reason != choose.NoLease && reason != choose.NoCutoff {
					heard[c] = true
				} else if !heard[c] && time.Since(served[c]) > 5*time.Second {
					c.serve(1000 + 20_000/f.services)
					served[c] = time.Now()
				}
				return heard[c]
			}))
			f.awaitEnhanced(t, n.cfg.RelayListen)

			operator := dial(t, transport.Config{}, n.Addr())
			must(operator.Status(within(t)))(t)
			must(operator.Bequest(within(t)))(t)
			must(operator.Stop(within(t), by))(t)
			await(t, "every service has the terms of the stop", all(func(c busyClient) bool { return c.reason() == choose.Stopped }))
		})
	}
}

// awaitEnhanced offers the last plan of the last service, at the last endpoint and in the last segment.
func (f fullConfig) awaitEnhanced(t *testing.T, relay string) {
	client := must(ebb.New(ebb.Config{Relays: []string{relay}, Service: f.name("v", f.services-1), Logger: quiet}))(t)
	defer client.Close()
	req := ebb.Request{Endpoint: f.name("e", meter.MaxEndpoints-1), Segment: f.name("g", config.MaxSegments-1)}
	plans := ebb.Plans[bool]{f.name("n", f.services*f.plansEach-1): func(ctx context.Context) (bool, error) {
		return ebb.Local(ctx, "s0", func(context.Context) (bool, error) { return true, nil })
	}}
	await(t, "a plan is served", func() bool {
		var requests sync.WaitGroup
		enhanced := make([]bool, 20)
		for i := range enhanced {
			requests.Go(func() {
				baseline := func(context.Context) (bool, error) {
					time.Sleep(time.Duration(100+5*i) * time.Millisecond)
					return false, nil
				}
				res, _ := ebb.Do(t.Context(), client, req, baseline, plans)
				enhanced[i] = res.Value
			})
		}
		requests.Wait()
		return slices.Contains(enhanced, true)
	})
}
