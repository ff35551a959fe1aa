package services

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/market"
	"github.com/lanternfeed/ebb/internal/control/patch"
	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Terms with over manyValues, each of one plan in one segment, keep a segment as it was sent until it has moved by more than the sample's
// own noise. Prices then make up nearly all of a patch. A withdrawal, or any other change that is not of degree, goes at once.
const (
	manyValues = 256
	// The unit of value stands until it is off by unitDrift. It only weighs services against each other in dispatchers' queues.
	unitDrift = 1.5
	// These are the ratios by which a figure may be off. Exploration has 3% of a resource, so its drift is little of that. A ceiling may hardly be under.
	valueDrift, hintDrift, doubtDrift = 1.01, 1.05, 1.05
	nearDrift, exploreDrift, farDrift = 1.15, 1.5, 2
)

// encoder turns one service's terms into what is sent.
type encoder struct {
	unit     float64 // that values are multiplied by
	plans    []*pb.PlanTerms
	segments map[string]sentSegment
}

type sentSegment struct {
	*pb.SegmentTerms
	fields []patch.Field
}

// encode fills in a change. With several services, each one's values are put in a unit that dispatchers can compare.
func (e *encoder) encode(t *pb.Terms, several bool, c *Change) {
	steady, unit := len(t.Segments)*len(t.Plans) > manyValues, 1.0
	if several {
		unit = market.UnitOf(t)
	}
	if !steady || !near(e.unit, unit, unitDrift, unitDrift) || !samePlans(e.plans, t.Plans) {
		e.unit, e.segments = unit, nil
	}
	head := policy.Shallow(t)
	head.Segments = nil
	head = market.Scaled(head, e.unit)
	sent, size := make(map[string]sentSegment, len(t.Segments)), 0
	var segments []*pb.SegmentTerms
	var fields []patch.Field
	for _, s := range t.Segments {
		own := e.segments[s.Name]
		if own.SegmentTerms == nil || !stands(own.SegmentTerms, s, e.unit) {
			own.SegmentTerms = market.ScaledSegment(s, e.unit)
			own.fields = patch.FieldsOf(&pb.Terms{Segments: []*pb.SegmentTerms{own.SegmentTerms}})
		}
		sent[s.Name], segments, fields = own, append(segments, own.SegmentTerms), append(fields, own.fields...)
		size += len(own.fields[0].Bytes())
	}
	e.plans, e.segments = t.Plans, sent
	head, c.UnsentShards = Shrink(head, proto.Size(head)+size-MaxTerms)
	c.Text = patch.Join(append(patch.FieldsOf(head), fields...))
	head.Segments, c.Terms = segments, head
}

func samePlans(a, b []*pb.PlanTerms) bool {
	return slices.EqualFunc(a, b, func(x, y *pb.PlanTerms) bool { return x.Name == y.Name && x.Version == y.Version })
}

// stands reports whether a segment that was sent will do for one whose values are yet to be multiplied by unit.
func stands(sent, s *pb.SegmentTerms, unit float64) bool {
	value := func(sent, is float64) bool { return near(sent, is*unit, valueDrift, valueDrift) }
	return sent.Skip == s.Skip && value(sent.Bar, s.Bar) && slices.EqualFunc(sent.Plans, s.Plans, func(was, is *pb.ValueTerms) bool {
		return value(was.Slope, is.Slope) && value(was.PeerSlope, is.PeerSlope) && value(was.Offset, is.Offset) && value(was.Unhinted, is.Unhinted) &&
			near(was.TypicalHint, is.TypicalHint, hintDrift, hintDrift) &&
			near(was.Holdout, is.Holdout, doubtDrift, doubtDrift) && near(float64(was.Dither), float64(is.Dither), doubtDrift, doubtDrift) &&
			near(was.Explore, is.Explore, exploreDrift, farDrift) && near(was.Ceiling, is.Ceiling, farDrift, nearDrift)
	})
}

// near reports whether was is at most so many times over or under is. Only zero is near zero.
func near(was, is, over, under float64) bool {
	return was == is || was*is > 0 && math.Abs(was) <= over*math.Abs(is) && math.Abs(is) <= under*math.Abs(was)
}
