package dispatch

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// bucket is a host's slice of a cap. It only guides the choice of a host, since
// the gate enforces it. So what was drawn is taken to come back evenly.
type bucket struct {
	cap        string
	rate, left float64
	at         mono.Time // when left was true
}

func (b *bucket) leftAt(now mono.Time) float64 {
	return min(b.left+b.rate*now.Sub(b.at).Seconds(), b.rate)
}

func (h *Host) hearSlices(told []*pb.Slice) {
	h.buckets = h.buckets[:0]
	for _, s := range told[:min(len(told), maxDraws)] {
		h.buckets = append(h.buckets, bucket{s.Cap, s.Rate, s.Left, h.at})
	}
}

// bucket is nil for a cap of which the gate has said nothing.
func (h *Host) bucket(name string) *bucket {
	if i := slices.IndexFunc(h.buckets, func(b bucket) bool { return b.cap == name }); i >= 0 {
		return &h.buckets[i]
	}
	return nil
}

// lacks is zero if the host should have room for a part's present step. Each cap counts 1
// if its bucket has yet to fill, and 2 if even a full one is too small.
func (h *Host) lacks(now mono.Time, p *part) (n int) {
	for _, d := range p.draws() {
		switch b := h.bucket(d.Cap); {
		case b == nil:
		case b.rate < p.amount(d):
			n += 2
		case b.leftAt(now) < p.amount(d):
			n++
		}
	}
	return n
}

// draw counts what a step that is on its way to the host will take.
func (h *Host) draw(now mono.Time, p *part) {
	if h.lacks(now, p) > 0 {
		return
	}
	for _, d := range p.draws() {
		if b := h.bucket(d.Cap); b != nil {
			b.left, b.at = b.leftAt(now)-p.amount(d), now
		}
	}
}

func (p *part) draws() []*pb.Draw { return p.order.Stages[p.step().Stage].Draws }

func (p *part) amount(d *pb.Draw) float64 { return d.Amount * (p.order.Size * p.Share) }

// exceeds reports whether a part's present step needs more than is left of a gate's slices.
func (p *part) exceeds(told []*pb.Slice) bool {
	return slices.ContainsFunc(p.draws(), func(d *pb.Draw) bool {
		return slices.ContainsFunc(told, func(s *pb.Slice) bool { return s.Cap == d.Cap && s.Left < p.amount(d) })
	})
}
