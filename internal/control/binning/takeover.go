package binning

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Restore takes over from an earlier leader's terms.
func (l *Layouts) Restore(now mono.Time, terms []*pb.FeatureTerms) {
	for _, t := range terms {
		l.endpoints[t.Endpoint] = layoutOf(now, t)
	}
}

func layoutOf(now mono.Time, t *pb.FeatureTerms) *layout {
	own := &layout{seen: now, model: t.Model}
	for _, bins := range t.Features {
		own.columns = append(own.columns, &column{name: bins.Name, seen: now, drawn: now, bins: bins})
	}
	return own
}

// Adopt takes the layouts of another service or cluster, except in the place of one that is in use here and has weights to lose.
func (l *Layouts) Adopt(now mono.Time, terms []*pb.FeatureTerms) {
	spare := func(_ string, own *layout) bool {
		return own.adopted && !own.surveyed || now.Sub(own.seen) > unusedAfter
	}
	if len(l.endpoints)+len(terms) > maxEndpoints {
		maps.DeleteFunc(l.endpoints, spare)
	}
	for _, t := range terms {
		free := len(l.endpoints) < maxEndpoints
		if own := l.endpoints[t.Endpoint]; own != nil {
			free = spare(t.Endpoint, own) || len(own.model.Weights) == 0 && own.model.Layout != t.Model.GetLayout()
		}
		if free && t.Model.GetLayout() != 0 {
			l.endpoints[t.Endpoint] = layoutOf(now, t)
			l.endpoints[t.Endpoint].adopted = true
		}
	}
}

// Separate keeps services from using one number for different bins, which the ledger would take for endless redrawing. They
// share a layout after some of its plans have moved, until one of them changes it. That one then starts afresh.
func Separate(now mono.Time, services []*Layouts) {
	type holder struct {
		*Layouts
		*layout
	}
	holders := map[uint32]holder{}
	for _, l := range services {
		for _, endpoint := range slices.Sorted(maps.Keys(l.endpoints)) {
			next := holder{l, l.endpoints[endpoint]}
			if !next.surveyed || now.Sub(next.seen) > inUseFor {
				continue
			}
			switch first, taken := holders[next.model.Layout]; {
			case !taken:
				holders[next.model.Layout] = next
			case slices.EqualFunc(first.columns, next.columns, func(a, b *column) bool { return proto.Equal(a.bins, b.bins) }):
			case first.changes() > next.changes():
				holders[next.model.Layout], first.model = next, first.newModel()
			default:
				next.model = next.newModel()
			}
		}
	}
}

// changes counts the features that have been added, and the times that their bins were drawn.
func (l *layout) changes() (n uint32) {
	for _, c := range l.columns {
		n += 1 + c.bins.Cut
	}
	return n
}
