package swarm

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/control/leader"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// BenchmarkLeader runs a leader of 150 large services and an eighth of the largest fleet, with no sockets, on virtual time.
// It gives the cores that the policy takes, and the bytes that go to each relay.
func BenchmarkLeader(b *testing.B) {
	const warm, measured = 8 * time.Second, 4 * time.Second
	o := Options{Clients: 14_000, Gates: 1000, Relays: 9, StandIns: true, Rate: 5, Shape: Shape{Services: 150, Plans: 16, Segments: 128}}
	cfg, err := config.Parse([]byte(configuration(o)))
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		c, began := newCrowd(o, nil), mono.Now()
		l, gates := leader.New(began, leader.Office{Epoch: 1, Settings: leader.Settings{Config: cfg, Limit: 1}}), directory.New(began)
		source := gates.Open()
		var relays []*fanout.Relay
		for i, peers := range c.groups {
			relays = append(relays, fanout.New(began, fanout.Config{Seed: uint64(i + 1)}))
			peers.join(relays[i])
		}
		var thought time.Duration
		var sent int
		for since := time.Duration(0); since < warm+measured; since += leader.ThinkEvery {
			now := began.Add(since)
			if since == warm {
				thought, sent = 0, 0
				c.requests.Store(0)
				c.attempts.Store(0)
			}
			if since%leader.ConfirmEvery == 0 {
				l.Confirm(now)
				l.Gates(now, gates.Listing())
				if save := l.TakeSave(); save != nil {
					l.Saved(now, save)
					b.ReportMetric(float64(proto.Size(save))/megabyte, "MB/save")
				}
			}
			for i, r := range relays {
				r.Tick(now)
				c.groups[i].step(now, r)
				gates.HearFrom(source, &ebbv1.GateNews{Gates: r.News()})
				if req := r.Request(now); req != nil {
					l.Hear(req)
					if grant := l.Renew(now, req, 1e12+since.Milliseconds()); grant != nil {
						sent += proto.Size(grant)
						r.Granted(now, grant)
					}
				}
			}
			thinking := time.Now()
			l.Think(now)
			thought += time.Since(thinking)
		}
		b.ReportMetric(thought.Seconds()/measured.Seconds(), "cores")
		b.ReportMetric(float64(sent)/megabyte/measured.Seconds()/float64(len(relays)), "MB/s/relay")
		b.ReportMetric(float64(c.attempts.Load())/float64(c.requests.Load()), "attempted")
	}
}
