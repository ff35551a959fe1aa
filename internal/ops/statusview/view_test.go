package statusview

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/failure"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestNotesSayWhatHoldsExtraWorkBack(t *testing.T) {
	view := New(&pb.ClusterStatus{
		Controls:      &pb.Controls{Limit: 0.2, Stop: &pb.LoggedChange{Who: "ops", Why: "two\nlines"}},
		EstimatesAgeS: new(90.0),
		Policy: &pb.PolicyStatus{Cuts: []*pb.CutStatus{
			{Plan: "deep", Cell: "a\n", Local: true, Endpoint: "home", State: "resting", Evidence: "It was slow.", NextTryS: 12},
		}, Resources: []*pb.ResourceStatus{
			{Pool: "ranker"},
			{Pool: "serving", Gates: 3, Harmed: true, Share: 0.0005},
		}},
	})
	want := []string{`STOPPED by "ops" at 1970-01-01T00:00:00Z: "two\nlines"`, "Limited to 20%",
		`deep back on endpoint "home" in cell "a\n". It was slow. That came and went with extra work. More will be tried in 12 s.`,
		"ranker has no usable gate", "serving, so its share was cut to <0.1%", "not answered for 90 s"}
	if !slices.EqualFunc(view.Notes, want, func(n Note, words string) bool { return strings.Contains(n.Text, words) }) {
		t.Errorf("notes %q\nwant %q", view.Notes, want)
	}
}

func TestOnlyTheBusiestShardsAreListed(t *testing.T) {
	all := []*pb.ResourceStatus{{Pool: "features"}}
	for shard := range 480 {
		all = append(all, &pb.ResourceStatus{Pool: "features", Shard: fmt.Sprint(shard), BaselineUse: float64(shard) / 480})
	}
	rows := resources(&pb.PolicyStatus{Resources: all}).Rows
	if len(rows) != shardsShown+2 || rows[1][0] != "features/479" || rows[len(rows)-1][0] != "(472 less busy)" {
		t.Errorf("rows = %q", rows)
	}
}

func TestAMissingDispatcherIsNotedByItsShareOfThePlansChosen(t *testing.T) {
	for attempted, want := range map[float64]int{0: 1, 0.2: 1, 0.9: 0} {
		plan := &pb.PlanStatus{Attempted: attempted, Troubles: []*pb.TroubleStatus{{Cause: string(failure.NoDispatcher), Share: 0.007, Text: "a firewall"}}}
		if notes := troubles(&pb.PolicyStatus{Plans: []*pb.PlanStatus{plan}}); len(notes) != want {
			t.Errorf("with %v of requests attempted, the notes are %q", attempted, notes)
		}
	}
}

func TestNamesAndErrorsCannotSteerATerminal(t *testing.T) {
	const bad = "a\x1b[2J\t\nb"
	why := &pb.Explanation{
		Plan: bad, Constraints: []*pb.Constraint{{Kind: bad, Name: bad, Detail: bad, Remedy: bad}},
		Shortfall: &pb.Shortfall{Pool: bad, WhatIfs: []*pb.WhatIf{{Change: bad}}},
	}
	view := New(&pb.ClusterStatus{Policy: &pb.PolicyStatus{
		Plans:     []*pb.PlanStatus{{Name: bad, WithdrawnFrom: []string{bad}}},
		Endpoints: []*pb.EndpointStatus{{Name: bad, Promise: &pb.PromiseStatus{Standing: pb.PromiseStanding_PROMISE_STANDING_BROKEN}}},
	}})
	if text := fmt.Sprint(Verdict(why), WhatIfs(why), Constraints(why), view); strings.ContainsAny(text, "\x1b\t\n") || !strings.Contains(text, `a\x1b[2J`) {
		t.Errorf("the text is %q", text)
	}
}

func TestTheHeadlineSumsUpThePromise(t *testing.T) {
	kept := &pb.EndpointStatus{Promise: &pb.PromiseStatus{Standing: pb.PromiseStanding_PROMISE_STANDING_KEPT}}
	for want, endpoints := range map[string][]*pb.EndpointStatus{"wasted.": nil, "promise is kept.": {kept, kept}, "is not yet known on 1, kept on 2.": {kept, {}, kept}} {
		if got := headline(&pb.ClusterStatus{Policy: &pb.PolicyStatus{Plans: []*pb.PlanStatus{{}}, RequestsPerS: 1, Endpoints: endpoints}}); !strings.HasSuffix(got.Text, want) {
			t.Errorf("the headline is %q, and should end in %q", got.Text, want)
		}
	}
}
