package services

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/patch"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func largeTerms() *pb.Terms {
	t := &pb.Terms{Pools: []*pb.PoolTerms{{Name: "model", Price: 1}}}
	for p := range 16 {
		t.Plans = append(t.Plans, &pb.PlanTerms{Name: fmt.Sprint("p", p), Mode: pb.PlanMode_PLAN_MODE_LIVE, ExploreBid: 30, Stages: []*pb.StageTerms{{CostMs: 5}}})
	}
	for s := range 128 {
		segment := &pb.SegmentTerms{Name: fmt.Sprint("s", s)}
		for range t.Plans {
			segment.Plans = append(segment.Plans, &pb.ValueTerms{Slope: 0.5, Unhinted: 1, Explore: 0.01, Holdout: 0.02, Ceiling: 1, TypicalHint: 2})
		}
		t.Segments = append(t.Segments, segment)
	}
	return t
}

func TestASegmentIsSentAgainOnlyForAChangeThatMatters(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*pb.SegmentTerms)
		matters bool
	}{
		"noise":            {func(s *pb.SegmentTerms) { s.Plans[3].Explore, s.Plans[3].TypicalHint = 0.011, 2.02 }, false},
		"a withdrawal":     {func(s *pb.SegmentTerms) { s.Plans[3].Ceiling = 0 }, true},
		"no exploration":   {func(s *pb.SegmentTerms) { s.Plans[3].Explore = 0 }, true},
		"a bar":            {func(s *pb.SegmentTerms) { s.Bar = 1e-9 }, true},
		"a share to skip":  {func(s *pb.SegmentTerms) { s.Skip = 0.001 }, true},
		"a value 2% lower": {func(s *pb.SegmentTerms) { s.Plans[3].Slope = 0.49 }, true},
	} {
		var e encoder
		var first, second, afresh Change
		e.encode(largeTerms(), true, &first)
		next := largeTerms()
		next.Pools[0].Price = 2
		c.change(next.Segments[7])
		e.encode(next, true, &second)
		new(encoder).encode(next, true, &afresh)
		got := new(pb.Terms)
		if err := proto.Unmarshal(second.Text.Bytes(), got); err != nil || !proto.Equal(got, second.Terms) || got.Pools[0].Price != 2*first.Terms.Pools[0].Price {
			t.Errorf("%s: the price is %v, or the text is not of the terms: %v", name, got.Pools[0].Price, err)
		}
		if proto.Equal(got, afresh.Terms) != c.matters {
			t.Errorf("%s: the segment is %v", name, got.Segments[7].Plans[3])
		}
		if p := patch.Diff(first.Text, second.Text); p == nil || proto.Size(p) > len(second.Text.Bytes())/50 {
			t.Errorf("%s: the patch has %d bytes", name, proto.Size(p))
		}
	}
}

// Whoever adds a field must say in stands when a change to it matters.
func TestEveryFieldOfASegmentIsAccountedFor(t *testing.T) {
	if segment, value := new(pb.SegmentTerms).ProtoReflect().Descriptor().Fields().Len(), new(pb.ValueTerms).ProtoReflect().Descriptor().Fields().Len(); segment != 4 || value != 9 {
		t.Errorf("a segment has %d fields, and a value %d", segment, value)
	}
}
