package choose

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestANewClientObeysTheKeptCutsUntilItsDispatcherHasTakenOver(t *testing.T) {
	c := NewChooser(1)
	c.Renew(1, Compile(&pb.Terms{CellCuts: []*pb.CutStatus{{Plan: "deep", Cell: "x"}}}), 1e9)
	for i, terms := range []*pb.CellTerms{nil, {WantsSaved: true}, {WantsSaved: true}, {}} {
		if c.SetCell(1, terms); (len(c.cellAt(1).cuts) == 1) != (i < 3) {
			t.Errorf("after %d terms of its dispatcher's, it obeys %v", i, c.cellAt(1).cuts)
		}
	}
}
