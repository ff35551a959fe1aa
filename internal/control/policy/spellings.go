package policy

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// otherSpellings holds the further ways in which requests spell endpoints, and when each was last seen. An endpoint is
// measured under the spelling that came first. Clients look theirs up exactly, so the terms repeat it for each.
type otherSpellings map[string]mono.Time

// measuredAs returns the name under which an endpoint is measured. One that is new, or finds no room here, keeps its own.
func (b *Brain) measuredAs(now mono.Time, name string) string {
	first, _, known := spelling.Find(b.endpoints, name)
	if _, has := b.spellings[name]; !known || first == name || !has && len(b.spellings) >= meter.MaxEndpoints {
		delete(b.spellings, name)
		return name
	}
	b.spellings[name] = now
	return first
}

// respelt returns r with its endpoints under the given names. r itself is left alone.
func respelt(r *pb.Report, names []string) *pb.Report {
	own := r
	for i, e := range r.GetClients().GetEndpoints() {
		if names[i] != e.Name {
			if own == r {
				own = proto.CloneOf(r)
			}
			own.Clients.Endpoints[i].Name = names[i]
		}
	}
	return own
}

// restoreSpellings keeps a predecessor's spellings in the terms. Of those that it measured apart, the first stands.
func (b *Brain) restoreSpellings(now mono.Time, saved []*pb.EndpointTerms) {
	for _, e := range slices.Backward(saved) {
		t := b.endpoints[e.Name]
		if delete(b.endpoints, e.Name); b.measuredAs(now, e.Name) == e.Name && t != nil {
			b.endpoints[e.Name] = t
		}
	}
}

// repeat adds each endpoint's terms under its other spellings.
func (o otherSpellings) repeat(endpoints []*pb.EndpointTerms) []*pb.EndpointTerms {
	for _, name := range slices.Sorted(maps.Keys(o)) {
		if i := slices.IndexFunc(endpoints, func(e *pb.EndpointTerms) bool { return spelling.Same(e.Name, name) }); i >= 0 {
			again := proto.CloneOf(endpoints[i])
			again.Name, endpoints = name, append(endpoints, again)
		}
	}
	return endpoints
}
