package choose

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

func TestANumberedSegmentKeepsItsLimitWhenItComesAsAFloat(t *testing.T) {
	terms := testTerms()
	terms.Segments[1].Name, terms.Segments[1].Skip = "7", 1
	for segment, limited := range map[string]bool{"7": true, "7.0": true, "7.00": true, "7e+00": true, "8, 7": true, "7,8": true, "7.5": false, "17.0": false} {
		in := request(2, 5, 1)
		in.Segment = segment
		if got := shares(leased(terms), begin, in); (got["ceiling"] == 1) != limited {
			t.Errorf("%s: got %v", segment, got)
		}
	}
}

func TestASegmentThatTheCallerHasPrintedKeepsItsLimit(t *testing.T) {
	terms := testTerms()
	terms.Segments[1].Name, terms.Segments[1].Skip = "minors", 1
	in := request(2, 5, 1)
	in.Segment = "Optional[minors]"
	knownbug.Shows(t, shares(leased(terms), begin, in)["ceiling"] < 1, "text has no type, and any text may be a name")
}
