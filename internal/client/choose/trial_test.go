package choose

import (
	"math"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func scheduled(off float64, levels ...*pb.TrialLevel) *pb.Trial {
	return &pb.Trial{Seed: 2, Phases: []*pb.TrialPhase{{Length: 1, Off: off, Plans: levels}}}
}

func TestTrialsHoldBackTheWorkThatTheirSchedulesSay(t *testing.T) {
	web := func(share float64) *pb.TrialLevel { return &pb.TrialLevel{Plan: "web", Share: share} }
	explores := func(t *pb.Terms) { t.Segments[1].Plans[2].Explore = 0.05 }
	verdict := &pb.CutStatus{Plan: "web", Share: 0.25, Level: &pb.TrialCut{}}
	for name, c := range map[string]struct {
		fleet, cell *pb.Trial
		change      func(*pb.Terms)
		of          string
		want        float64
	}{
		"no trial":                        {of: "web", want: 1},
		"a new plan":                      {fleet: scheduled(0), of: "web", want: 0.125},
		"the lower of two levels":         {fleet: scheduled(0, web(0.5)), cell: scheduled(0, web(0.25)), of: "web", want: 0.25},
		"a turn that is off":              {fleet: scheduled(0, web(1)), cell: scheduled(1, web(1)), change: explores, of: "throttled", want: 1},
		"a plan that never wins":          {fleet: scheduled(0, web(1)), change: explores, of: "both", want: 0.025},
		"a plan that is cut":              {fleet: scheduled(0, web(1), &pb.TrialLevel{Plan: "both", Share: 0.5}), change: explores, of: "both", want: 0},
		"a plan that has stopped winning": {fleet: scheduled(0, web(1), &pb.TrialLevel{Plan: "both", Share: 0.5, Idle: true}), change: explores, of: "both", want: 0.025},
		"a verdict that the leader keeps": {change: func(t *pb.Terms) { t.CellCuts = []*pb.CutStatus{verdict} }, of: "web", want: 0.25},
		"a plan in shadow": {fleet: scheduled(1), of: "shadow", want: 1, change: func(t *pb.Terms) {
			for _, p := range t.Plans {
				p.Mode = pb.PlanMode_PLAN_MODE_SHADOW
			}
		}},
	} {
		terms := testTerms()
		if terms.Trial = c.fleet; c.change != nil {
			c.change(terms)
		}
		chooser := leased(terms)
		if c.cell != nil {
			chooser.SetCell(begin, &pb.CellTerms{Trial: c.cell})
		}
		if got := shares(chooser, begin, request(2, 5, 1)); math.Abs(got[c.of]-c.want) > 0.1*math.Sqrt(c.want) {
			t.Errorf("%s: got %v, want %s at %v", name, got, c.of, c.want)
		}
	}
}

func TestAVerdictHoldsUntilTheCellsNextDispatcherHasTakenOver(t *testing.T) {
	c, whole := leased(testTerms()), scheduled(0, &pb.TrialLevel{Plan: "web", Share: 1})
	c.SetCell(begin, &pb.CellTerms{Verdicts: []*pb.CutStatus{{Plan: "web", Level: &pb.TrialCut{}}}})
	for i, terms := range []*pb.CellTerms{{WantsSaved: true}, {WantsSaved: true}, {}} {
		terms.Trial = whole
		c.SetCell(begin, terms)
		if got := shares(c, begin, request(2, 5, 1))["web"]; (got > 0) != (i == 2) {
			t.Errorf("under %v, the plan has %v", terms, got)
		}
	}
}

// A plan that no trial hears of would stay at a new plan's level.
func TestTrialsHearOfADarkPlanAndOfASecondChoice(t *testing.T) {
	terms, in := testTerms(), request(2, 5, 1)
	c := leased(terms)
	first := c.Decide(begin, &in, 1)
	first.Book = first.Plan
	if won := c.Instead(begin, &in, 2, &first).Trial.Won; won[0].Plan.Name != "web" || won[1].Plan == nil || won[1].Plan.Name != "spot" {
		t.Errorf("with a second choice, the claims are %+v", won)
	}
	terms = testTerms()
	terms.Plans[1].Mode = pb.PlanMode_PLAN_MODE_DARK
	if won := leased(terms).Decide(begin, &in, 1).Trial.Won; won[0].Plan.Name != "spot" || won[1].Plan == nil || won[1].Plan.Name != "web" {
		t.Errorf("with a dark plan, the claims are %+v", won)
	}
}
