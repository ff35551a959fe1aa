package policy

import (
	"fmt"
	"maps"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/ops/config"
)

// Overview is the part of a status that has to be added up over services before it can be stated. The zero value is that of none.
type Overview struct {
	used, wasted float64
	priced       bool
	// named has the segments and endpoints of recent requests.
	named map[namedThing]bool
}

type namedThing struct{ kind, key string }

// Overview returns the service's own.
func (b *Brain) Overview() *Overview {
	o := &Overview{priced: b.market != nil, named: map[namedThing]bool{}}
	for _, p := range b.plans {
		o.used, o.wasted = o.used+p.recent.used, o.wasted+p.recent.wasted()
	}
	for key := range b.traffic.segments {
		o.named[namedThing{"segment", key}] = true
	}
	for name := range b.endpoints {
		o.named[namedThing{"endpoint", spelling.Key(name)}] = true
	}
	return o
}

// Add takes in another service's.
func (o *Overview) Add(other *Overview) {
	if o.used, o.wasted, o.priced = o.used+other.used, o.wasted+other.wasted, o.priced || other.priced; o.named == nil {
		o.named = map[namedThing]bool{}
	}
	maps.Copy(o.named, other.named)
}

// WastedShare is the part of the recent extra CPU that reached no enhanced reply.
func (o *Overview) WastedShare() float64 { return ratio(o.wasted, o.used) }

// UnusedNames points out the settings that no request has met.
func (o *Overview) UnusedNames(cfg *config.Config) []string { return firstFew(o.unusedIn(cfg)) }

func (o *Overview) unusedIn(cfg *config.Config) (notes []string) {
	note := func(kind, name string) {
		if o.priced && !o.named[namedThing{kind, spelling.Key(name)}] {
			notes = append(notes, fmt.Sprintf("The configuration lists the %s %q, which no recent request names.", kind, name))
		}
	}
	for _, s := range cfg.Segments {
		note("segment", s.Name)
	}
	for _, e := range cfg.Endpoints {
		note("endpoint", e.Name)
	}
	return notes
}
