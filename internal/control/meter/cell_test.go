package meter

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestReportsToTheDispatcherThinOutWithTheWork(t *testing.T) {
	cut := func(state string) choose.Decision {
		return choose.Decision{Cell: &pb.CellTerms{Cuts: []*pb.CutStatus{{State: state}}}}
	}
	for name, c := range map[string]struct {
		decision choose.Decision
		want     int
	}{
		"at work":    {choose.Decision{Plan: &choose.Plan{Name: "deep"}}, 100},
		"in a probe": {cut(Probing), 100},
		"cut":        {cut("resting"), 17},
	} {
		client, reports := NewClient(1), 0
		for i := range time.Duration(300) {
			client.Observe(&choose.Input{Endpoint: "home"}, c.decision, time.Millisecond, choose.LowValue, 0)
			if client.ForDispatcher(mono.Time((i+1)*50*time.Millisecond)) != nil {
				reports++
			}
		}
		if reports != c.want {
			t.Errorf("%s: %d reports in 15 s, want %d", name, reports, c.want)
		}
	}
}

func TestTheDispatcherHearsOfANewVersionThatACutHoldsBack(t *testing.T) {
	heard := func(version string) string {
		client, dispatcher := NewClient(1), NewMerger(1)
		terms := choose.Compile(&pb.Terms{Plans: []*pb.PlanTerms{{Name: "deep", Version: version}}})
		client.Observe(&choose.Input{Endpoint: "home"}, choose.Decision{Terms: terms, About: "deep", Reason: choose.Throttled}, time.Millisecond, choose.Throttled, 0)
		dispatcher.AddClient(client.ForDispatcher(mono.Time(time.Hour)).Report)
		return dispatcher.Drain().Clients.Endpoints[0].Plans[0].Version
	}
	if first, next := heard(""), heard("2"); first == "" || next == "" || first == next {
		t.Errorf("it heard %q and then %q", first, next)
	}
}
