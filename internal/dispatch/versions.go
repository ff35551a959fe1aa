package dispatch

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/rendezvous"
	"github.com/lanternfeed/ebb/internal/base/served"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A client discards a result that mixes two versions of a pool's model. This file steers an order's
// jobs to one version, so that a roll-out does not cause such results.

// hearVersion takes the version in a gate's first frame.
func (c *Cell) hearVersion(h *Host, m *pb.FromGate) {
	if m.Version != "" && served.Check(m.Version) == nil {
		h.version, c.versioned = m.Version, true
	}
}

// pool is the one that the present step is configured for. A host of the stage's other pool stands in for it, and so must have the same version.
func (p *part) pool() string { return spelling.Key(p.order.Stages[p.step().Stage].Pool) }

func (p *part) withHost(v served.Versions, h *Host) served.Versions {
	return v.With(p.pool(), h.version).With(h.Pool, h.version)
}

// keepVersions ties an order to the versions behind the answer to a part's present step.
func (c *Cell) keepVersions(p *part, from *Host, reply []byte) {
	if c.versioned {
		p.order.versions = p.withHost(p.order.versions, from).WithAll(lanewire.VersionsOf(reply))
	}
}

// versionsInUse has those of an order's answers, of its jobs in progress, and of its earlier tiers. So a job that is refused leaves the choice open again.
func (o *order) versionsInUse() served.Versions {
	v := slices.Clip(o.versions).WithAll(o.Versions)
	for _, p := range o.parts {
		for _, j := range p.copies {
			v = p.withHost(v, j.host)
		}
	}
	return v
}

// passVersions tells a job what to ask for in the calls that it forwards.
func (c *Cell) passVersions(o *order, m *pb.Job) {
	if m.VersionSeed = cmp.Or(o.VersionSeed, uint64(o.Sent)^o.id<<32); c.versioned || len(o.Versions) > 0 {
		m.Versions = o.versionsInUse().Map()
	}
}

// hostsFor returns the hosts of a site whose version may run a part's present step.
func (c *Cell) hostsFor(s *site, p *part) []*Host {
	if !c.versioned {
		return s.hosts
	}
	inUse, pool := p.order.versionsInUse(), p.pool()
	_, stageIsTied := inUse.Of(pool)
	_, siteIsTied := inUse.Of(s.pool)
	if stageIsTied || siteIsTied {
		return s.hostsOf(func(version string) bool { return inUse.Allows(pool, version) && inUse.Allows(s.pool, version) })
	}
	if !slices.ContainsFunc(s.hosts, func(h *Host) bool { return h.version != s.hosts[0].version }) {
		return s.hosts
	}
	if st := p.stage(); len(st.legs) > 1 {
		return s.hostsOf(st.everyShardHas)
	}
	cores, most := s.coresByVersion()
	if seed := p.order.VersionSeed; seed != 0 {
		drawn := drawVersion(seed, cores)
		return s.hostsOf(func(version string) bool { return version == drawn })
	}
	// The first part decides for its siblings, so its version needs the cores to finish them all.
	rounds := max(math.Floor(float64(p.finishBy.Sub(c.now))/float64(max(p.costAt(s).mean, 1))), 1)
	needed := min(math.Round(1/p.Share)/rounds, most)
	return s.hostsOf(func(version string) bool { return cores[version] >= needed })
}

func (s *site) hostsOf(suits func(version string) bool) []*Host {
	unsuited := func(h *Host) bool { return !suits(h.version) }
	if !slices.ContainsFunc(s.hosts, unsuited) {
		return s.hosts
	}
	return slices.DeleteFunc(slices.Clone(s.hosts), unsuited)
}

func (st *stage) everyShardHas(version string) bool {
	return !slices.ContainsFunc(st.legs, func(l leg) bool {
		return l.own == nil || !slices.ContainsFunc(l.own.hosts, func(h *Host) bool { return h.using && h.version == version })
	})
}

// coresByVersion counts the hosts that take work.
func (s *site) coresByVersion() (cores map[string]float64, most float64) {
	cores = map[string]float64{}
	for _, h := range s.hosts {
		if h.using {
			cores[h.version] += float64(h.Cores)
			most = max(most, cores[h.version])
		}
	}
	return cores, most
}

// drawVersion picks a version in proportion to its cores, by weighted rendezvous hashing. The calls that
// one request's parts forward cannot see each other, but they share the seed. So they agree,
// and mostly do so even in cells that are at different points of a roll-out.
func drawVersion(seed uint64, cores map[string]float64) (drawn string) {
	least := math.Inf(1)
	for version, weight := range cores {
		if score := rendezvous.Score(seed, version, weight); score < least {
			drawn, least = version, score
		}
	}
	return drawn
}
