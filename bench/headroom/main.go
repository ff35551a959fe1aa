// Command headroom simulates what the proxy's rule for shared backends costs and saves. See journal/proxy-never-holds.md.
//
// A backend of 8 workers takes 50 ms over a call, and queues or refuses past them. Baseline arrives at random, or
// comes from 8 callers. Extra work is always on offer, and keeps 4 slots free. The ration of waits is left out.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/host/ration"
)

const (
	workers, keepFree = 8, 4
	step, span        = time.Millisecond, time.Hour
	callSteps, seeds  = 50, 5
)

type call struct {
	ticket ration.Ticket
	left   int
	extra  bool
}

// rule is what keeps extra work out.
type rule string

const (
	noExtra      rule = "no extra work"
	noRule       rule = "no rule"
	refusalsOnly rule = "refusals only"
	headroom     rule = "headroom"
	noProof      rule = "headroom, with no proof of a queue"
)

// run takes the chance of an arrival in a step, given how many baseline calls are open.
func run(seed uint64, r rule, queues bool, arrives func(open int) float64) (extra, refused int) {
	var h *ration.Headroom
	if r != noExtra && r != noRule {
		h = ration.NewHeadroom(workers, r == refusalsOnly)
	}
	var route ration.Route
	if r != noProof {
		route = ration.RouteOf([]byte("POST"), []byte("/rank"))
	}
	random, open := rand.New(rand.NewPCG(seed, 0)), 0
	var calls []call
	for now, end := time.Unix(1e9, 0), time.Unix(1e9, 0).Add(span); now.Before(end); now = now.Add(step) {
		for i := range calls[:min(len(calls), workers)] {
			if calls[i].left--; calls[i].left == 0 {
				if calls[i].ticket.End(now, ration.Served); !calls[i].extra {
					open--
				}
			}
		}
		calls = slices.DeleteFunc(calls, func(c call) bool { return c.left == 0 })
		if random.Float64() < arrives(open) {
			if ticket := h.Baseline(now).On(route); queues || len(calls) < workers {
				calls, open = append(calls, call{ticket, callSteps, false}), open+1
			} else {
				ticket.End(now, ration.Refused)
				refused++
			}
		}
		if r != noExtra && len(calls) < workers-keepFree && h.Shortage(now) == ration.NoShortage {
			if ticket, ok := h.Extra(now, route); ok {
				calls, extra = append(calls, call{ticket, callSteps, true}), extra+1
			}
		}
	}
	return extra, refused
}

func main() {
	random := func(load float64) func(int) float64 { return func(int) float64 { return load / callSteps } }
	fmt.Println("baseline\trule\textra calls an hour if it queues\tif it refuses\tbaseline refused")
	for _, traffic := range []struct {
		name    string
		arrives func(int) float64
	}{
		{"0.5 workers", random(0.5)}, {"1 worker", random(1)}, {"2 workers", random(2)}, {"3 workers", random(3)},
		{"8 callers", func(open int) float64 { return float64(workers-open) / 75 }},
	} {
		for _, r := range []rule{noExtra, noRule, refusalsOnly, headroom, noProof} {
			var queued, extra, refused int
			for seed := range uint64(seeds) {
				q, _ := run(seed, r, true, traffic.arrives)
				e, f := run(seed, r, false, traffic.arrives)
				queued, extra, refused = queued+q, extra+e, refused+f
			}
			fmt.Printf("%s\t%s\t%d\t%d\t%.1f\n", traffic.name, r, queued/seeds, extra/seeds, float64(refused)/seeds)
		}
	}
}
