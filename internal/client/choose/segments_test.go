package choose

import "testing"

func TestANumberedSegmentKeepsItsLimitWhenItComesAsAFloat(t *testing.T) {
	terms := testTerms()
	terms.Segments[1].Name, terms.Segments[1].Skip = "7", 1
	for segment, limited := range map[string]bool{"7": true, "7.0": true, "7.5": false, "17.0": false} {
		in := request(2, 5, 1)
		in.Segment = segment
		if got := shares(leased(terms), begin, in); (got["ceiling"] == 1) != limited {
			t.Errorf("%s: got %v", segment, got)
		}
	}
}
