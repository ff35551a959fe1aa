package governor

import (
	"fmt"
	"math"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Outlook is what a plan's effect on baseline says about its growth.
type Outlook struct {
	// Pace is the share of its full pace at which it may grow, or is negative if it must shrink towards Harmless.
	// It falls at the first hint of a slowdown:
	// a queue that has begun to show is near its limit, and much more could be added before that is beyond chance.
	Pace float64
	// Harms says that it is shown to slow baseline, and Harmless is the growth, in attempts a second, that is thought not to.
	Harms    bool
	Harmless float64
}

// Outlook sums up a plan's endpoints by their requests. Harm to a small one alone is left to its probes.
func (s *Scope) Outlook(plan string) Outlook {
	var pace, all, harmed sample
	for _, w := range s.works {
		if w.plan != plan || !w.active() {
			continue
		}
		requests := sample{count: w.at.requests.rate()}
		if requests.count == 0 && w.at.response.harms { // A verdict that has just been restored needs no requests to stand.
			requests.count = 1
		}
		harmless := requests.withMean(w.at.response.harmless(plan))
		if pace, all = pace.plus(requests.withMean(w.pace())), all.plus(harmless); w.at.response.harms {
			harmed = harmed.plus(harmless)
		}
	}
	switch {
	case all.count == 0:
		return Outlook{Pace: 1}
	case harmed.count > leastShare*all.count:
		return Outlook{Harms: true, Harmless: harmed.mean() * all.count}
	}
	return Outlook{Pace: pace.mean(), Harmless: all.sum}
}

// Slowdowns tells operators where a plan's growth is shown to slow baseline.
func (s *Scope) Slowdowns(plan string) (list []*pb.CutStatus) {
	for _, w := range s.works {
		if r := w.at.response; w.plan == plan && r.stood >= harmStands {
			added, _ := r.effect((*dose).growth)
			evidence := fmt.Sprintf("A typical baseline of endpoint %q took %.0f%% longer as its plans grew.", w.at.name, 100*math.Expm1(added))
			list = append(list, &pb.CutStatus{Plan: plan, Endpoint: w.at.name, State: limited, Evidence: evidence})
		}
	}
	return list
}

// pace counts only the part of the plan that no cut holds back, since the rest shows nothing.
func (w *work) pace() float64 {
	if !math.IsInf(w.most(), 1) || w.at.signals[failures].spell != nil || w.at.response.gross > 0 || w.at.signals[latency].backlog(w.at.latest) > 0 {
		return 0
	}
	return w.at.response.pace() * (1 - w.winners.mean())
}
