package controller

import (
	"testing"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestABequestHasTheWithdrawalsThatOnlyOldTermsTellOf(t *testing.T) {
	saved := &ebbv1.PolicyState{Format: 1, Terms: &ebbv1.Terms{
		Plans:    []*ebbv1.PlanTerms{{Name: "deep"}},
		Segments: []*ebbv1.SegmentTerms{{Name: "rich", Plans: []*ebbv1.ValueTerms{{Ceiling: 1}}}, {Name: "poor", Plans: []*ebbv1.ValueTerms{{}}}},
	}}
	if got := (snapshot{saved: saved}).bequest().Withdrawals; len(got) != 1 || got[0].Segment != "poor" {
		t.Errorf("the withdrawals are %v", got)
	}
}
