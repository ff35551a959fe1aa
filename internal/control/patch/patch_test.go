package patch

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func segment(n int) *pb.SegmentTerms {
	return &pb.SegmentTerms{Name: fmt.Sprint(strings.Repeat("s", 200), n)}
}

func someTerms() *pb.Terms {
	t := &pb.Terms{}
	for i := range 100 {
		t.Segments = append(t.Segments, segment(i))
	}
	return t
}

func TestAHolderAtAnyRecentVersionComesToTheLatest(t *testing.T) {
	rnd, terms := rand.New(rand.NewPCG(1, 2)), someTerms()
	var sender History[uint64]
	var held []*Text
	for terms.Serial = 0; terms.Serial < 300; terms.Serial++ {
		switch at := rnd.IntN(len(terms.Segments)); rnd.IntN(4) {
		case 0:
			terms.Segments = slices.Delete(terms.Segments, at, at+1)
		case 1: // It may be a duplicate.
			terms.Segments = slices.Insert(terms.Segments, at, segment(rnd.IntN(10_000)))
		case 2:
			terms.Segments[at].Bar = rnd.Float64()
		}
		want, _ := proto.Marshal(terms)
		sender.Add(terms.Serial, Of(want))
		held = append(held, Of(want))
		from := terms.Serial - min(terms.Serial, rnd.Uint64N(remembered))
		p := sender.From(from)
		if got, err := Apply(p, nil, held[from]); err != nil || !bytes.Equal(got.Bytes(), want) || proto.Size(p) > len(want)/5 {
			t.Fatalf("from %d to %d, a patch of %d bytes gives other terms, or is too long: %v", from, terms.Serial, proto.Size(p), err)
		}
	}
	if sender.From(terms.Serial-remembered-1) != nil {
		t.Error("there is a patch from a version that should be forgotten")
	}
}

func TestAPatchThatDoesNotFitIsRefused(t *testing.T) {
	terms := someTerms()
	base := Join(FieldsOf(terms))
	terms.Segments[50].Bar = 1
	next := Join(FieldsOf(terms))
	for name, damage := range map[string]func(*pb.TermsPatch){
		"other terms":   func(p *pb.TermsPatch) { p.Base = next.Sum() },
		"a wrong byte":  func(p *pb.TermsPatch) { p.Pieces[1].Fields[20]++ },
		"a wrong place": func(p *pb.TermsPatch) { p.Pieces[1].From-- },
		"past the end":  func(p *pb.TermsPatch) { p.Pieces[1].From, p.Pieces[1].Count = 1<<32-1, 2 },
		"twice":         func(p *pb.TermsPatch) { p.Pieces = append(p.Pieces, p.Pieces...) },
	} {
		p := Diff(base, next)
		damage(p)
		if _, err := Apply(p, base); !errors.Is(err, ErrMisfit) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
