package policy

import (
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/ops/config"
)

// maxNotes bounds the notes of each kind.
const maxNotes = 5

// notes points out what would otherwise go wrong without a word.
func (b *Brain) notes() (all []string) {
	for _, kind := range [][]string{b.values.withdrawn.guardrailNotes(b.plans), b.values.biases(b.plans), b.twinNotes(), b.strayGates(), b.strayShards(), b.unusedNames(), b.missingWorths()} {
		all = append(all, firstFew(kind)...)
	}
	if len(b.traffic.segments) >= config.MaxSegments {
		all = append(all, fmt.Sprintf("Requests name %d segments or more. Further ones are measured and decided together, unless the configuration lists them.", config.MaxSegments))
	}
	if len(b.endpoints) >= meter.MaxEndpoints {
		all = append(all, fmt.Sprintf("Requests name %d endpoints or more. Further ones may get no extra work, unless the configuration lists them.", meter.MaxEndpoints))
	}
	return all
}

func firstFew(notes []string) []string {
	if more := len(notes) - maxNotes; more > 0 {
		return append(notes[:maxNotes], fmt.Sprintf("There are %d more like that.", more))
	}
	return notes
}

// strayGates points out gates whose pool or shard is at odds with the configuration. Either may be the one that is wrong.
func (b *Brain) strayGates() (notes []string) {
	for _, g := range b.gates {
		switch i := slices.IndexFunc(b.pools, func(p *pool) bool { return p.Name == g.Pool }); {
		case i < 0:
			notes = append(notes, fmt.Sprintf("A gate gives its pool as %q, which the configuration does not have.", g.Pool))
		case !b.pools[i].Gated():
			notes = append(notes, fmt.Sprintf("A gate of %s gets no extra work, because a pool of that kind has no gates.", g.Pool))
		case !g.serves(&b.pools[i].Pool):
			notes = append(notes, fmt.Sprintf("A gate of %s gives a shard, and gets no extra work, because that pool is not sharded.", g.Pool))
		case b.pools[i].Sharded && g.Shard == "":
			notes = append(notes, fmt.Sprintf("A gate of the sharded pool %s gives no shard, so only requests with no shard can use it.", g.Pool))
		}
	}
	slices.Sort(notes)
	return slices.Compact(notes)
}

// strayShards points out shards that have gates only under another spelling.
func (b *Brain) strayShards() (notes []string) {
	for _, p := range b.pools {
		live := map[string]string{}
		for _, name := range p.shardNames {
			live[spelling.Key(name)] = name
		}
		for name := range b.traffic.shards {
			if other, ok := live[spelling.Key(name)]; ok && p.shards[name] == nil {
				notes = append(notes, fmt.Sprintf("Requests name the shard %q, and gates of %s give %q. Shards must match exactly.", name, p.Name, other))
			}
		}
	}
	slices.Sort(notes)
	return notes
}

// unusedNames points out the service's own settings that no request has met.
func (b *Brain) unusedNames() []string {
	if len(b.cfg.Services) > 0 { // The rest may be meant for another service.
		return b.Overview().unusedIn(&config.Config{Endpoints: b.cfg.Services[0].Endpoints})
	}
	return b.Overview().unusedIn(b.cfg)
}
