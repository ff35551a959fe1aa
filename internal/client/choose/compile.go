package choose

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/cost"
	"github.com/lanternfeed/ebb/internal/value/feature"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Compiled is Terms made ready for deciding. It is immutable, and any number of
// clients may share it.
type Compiled struct {
	terms     *pb.Terms
	plans     []plan // in the order of terms.Plans
	pools     []pool // in the order of terms.Pools
	prices    Prices
	modes     []uint16 // sets of plans, in the order that they are offered a request: live, dark, shadow
	live      uint16
	dark      uint16
	endpoints index[pb.EndpointTerms]
	models    index[feature.Model] // by endpoint
	segments  index[segment]
	respelt   map[string]*segment // by spelling.Key
	others    *segment
	shards    map[string]*shard
	sharded   []int // the pools that are
	noShard   *shard
	// elsewhere is the set of live plans that a request may turn to when its shard is busy.
	elsewhere uint16
	// withKind is the set of plans that have a stage of each kind.
	withKind [Local + 1]uint16
}

type plan struct {
	Plan
	terms   *pb.PlanTerms
	usable  bool // on, and with nothing in it that these terms do not define
	booked  bool // it has a stage on shards or on a store
	elastic bool // it is booked, or has a stage with two pools
	salt    uint64
	class   float64 // of a request of size 1 with a millisecond to run in
	chances [Classes]chance
	charged cost.Curve
	uses    []Use
	draws   []CapUse
	sharing *sharing // nil unless the terms allow it
}

// Use is a stage's cost, with pools given by their place in the terms.
type Use struct {
	Pool, Or int // Or is Pool if there is no other
	CostMs   float64
	// AnyShard is for work that a handler forwards to a sharded pool. Only the handler knows to which shard.
	AnyShard bool
	// AllShards is for a stage that fans out. It pays as AnyShard does, and that is set too.
	AllShards bool
}

// CapUse is a draw, with the cap given by its place in the terms.
type CapUse struct {
	Cap     int
	PerSize float64
}

type pool struct {
	*pb.PoolTerms
	// gateless pools ignore news of gates, which may be left from when the pool was of another kind.
	gateless bool
}

type segment struct {
	*pb.SegmentTerms
	index int
}

// Compile prepares t, which must not change afterwards. Whatever in t makes no
// sense to this version is left unused, so it can only mean less extra work.
func Compile(t *pb.Terms) *Compiled {
	if t == nil {
		t = &pb.Terms{}
	}
	c := &Compiled{terms: t, respelt: map[string]*segment{}}
	for i, p := range t.Pools[:min(len(t.Pools), MaxPools)] {
		c.pools = append(c.pools, pool{PoolTerms: p})
		c.prices.Pools[i] = priceOf(p.Price, p.Closed)
	}
	c.prices.Means = c.prices.Pools
	for i, k := range t.Caps[:min(len(t.Caps), MaxCaps)] {
		c.prices.Caps[i] = priceOf(k.Price, k.Closed)
	}
	for i, p := range t.Plans[:min(len(t.Plans), MaxPlans)] {
		c.prices.Tolls[i] = priceOf(p.Toll, false)
		c.plans = append(c.plans, c.compilePlan(p))
	}
	for _, mode := range []pb.PlanMode{pb.PlanMode_PLAN_MODE_LIVE, pb.PlanMode_PLAN_MODE_DARK, pb.PlanMode_PLAN_MODE_SHADOW} {
		var set uint16
		for i := range c.plans {
			if c.plans[i].terms.Mode == mode {
				set |= 1 << i
			}
		}
		switch mode {
		case pb.PlanMode_PLAN_MODE_LIVE:
			c.live = set
		case pb.PlanMode_PLAN_MODE_DARK:
			c.dark = set
		}
		if set != 0 {
			c.modes = append(c.modes, set)
		}
	}
	for i := range c.plans {
		if p := &c.plans[i]; !p.booked && !slices.ContainsFunc(p.uses, func(u Use) bool { return c.pools[u.Pool].Reserved || c.pools[u.Or].Reserved }) {
			c.elsewhere |= c.live & (1 << i)
		}
	}
	for i := range c.plans {
		for _, st := range c.plans[i].Stages {
			c.withKind[st.Kind] |= 1 << i
		}
	}
	c.compileShards()
	c.compileSharing()
	for _, e := range t.Endpoints {
		insert(&c.endpoints, e.Name, e)
	}
	for _, f := range t.Features {
		if m := feature.NewModel(f, t.Plans); m != nil {
			insert(&c.models, f.Endpoint, m)
		}
	}
	for i, s := range t.Segments {
		if len(s.Plans) < len(c.plans) {
			s = &pb.SegmentTerms{Name: s.Name, Skip: 1}
		}
		insert(&c.segments, s.Name, &segment{s, i})
		key := spelling.Key(s.Name)
		c.respelt[key] = find(&c.segments, s.Name)
		c.respelt[spelling.Integer(key)] = cmp.Or(c.respelt[spelling.Integer(key)], c.respelt[key])
	}
	if c.others = find(&c.segments, ""); c.others == nil {
		c.others = &segment{SegmentTerms: &pb.SegmentTerms{Skip: 1}}
	}
	return c
}

// segment returns the terms that a request of the named segment is decided by.
func (c *Compiled) segment(name string) *segment {
	if s := find(&c.segments, name); s != nil {
		return s
	}
	strictest := c.respelt[spelling.Key(name)]
	if strictest != nil {
		return strictest
	}
	for reading := range spelling.Readings(name) {
		if s := c.respelt[reading]; s != nil && (strictest == nil || cmp.Or(cmp.Compare(s.Skip, strictest.Skip), cmp.Compare(s.Bar, strictest.Bar)) > 0) {
			strictest = s
		}
	}
	return cmp.Or(strictest, c.others)
}

func priceOf(price float64, closed bool) float64 {
	if closed || !(price >= 0) {
		return math.Inf(1)
	}
	return price
}

func (c *Compiled) compilePlan(t *pb.PlanTerms) plan {
	p := plan{Plan: Plan{Name: t.Name, Version: t.Version}, terms: t, salt: hash(t.Name), charged: cost.CurveOf(t.Charged, 1)}
	var pathMs float64
	for _, s := range t.Stages {
		fansOut := s.Kind == AllShards
		use := Use{Pool: c.poolIndex(cmp.Or(s.KindPool, s.Pool)), CostMs: s.CostMs, AnyShard: fansOut, AllShards: fansOut}
		if use.Or = use.Pool; s.Or != "" {
			use.Or = c.poolIndex(s.Or)
		}
		if use.Pool < 0 || use.Or < 0 || !(s.CostMs > 0) || s.Kind < 0 || s.Kind > Local {
			return p
		}
		on := &c.pools[use.Pool]
		on.gateless = s.Kind == Store || s.Kind == Local
		p.booked = p.booked || on.Sharded || s.Kind == Store
		p.elastic = p.elastic || on.Sharded || use.Or != use.Pool
		stage := Stage{
			Name: s.Name, Pool: on.Name, Or: s.Or, Sharded: on.Sharded, Reserved: on.Reserved,
			Kind: s.Kind, SlowRead: time.Duration(on.SlowReadUs) * time.Microsecond, SlowLoneRead: time.Duration(on.SlowLoneReadUs) * time.Microsecond,
			Cost:  time.Duration(s.CostMs * float64(time.Millisecond)),
			Price: c.prices.Pools[use.Pool], OrPrice: c.prices.Pools[use.Or], Busy: on.Busy,
		}
		for _, d := range s.Draws {
			k := slices.IndexFunc(c.terms.Caps, func(k *pb.CapTerms) bool { return k.Name == d.Cap })
			if k < 0 || k >= MaxCaps || !(d.PerSize > 0) {
				return p
			}
			stage.Draws = append(stage.Draws, Draw{d.Cap, d.PerSize, c.prices.Caps[k] > 0})
			p.draws = append(p.draws, CapUse{k, d.PerSize})
		}
		p.Stages = append(p.Stages, stage)
		p.uses = append(p.uses, use)
		pathMs += s.CostMs / float64(max(s.Shards, 1))
	}
	for _, f := range t.Forwarded {
		if on := c.poolIndex(f.Pool); on >= 0 && f.CostMs > 0 && len(p.Stages) > 0 {
			p.uses = append(p.uses, Use{Pool: on, Or: on, CostMs: f.CostMs, AnyShard: c.pools[on].Sharded})
		}
	}
	p.usable = t.Mode >= pb.PlanMode_PLAN_MODE_SHADOW && t.Mode <= pb.PlanMode_PLAN_MODE_LIVE &&
		len(p.uses) > 0 && len(t.Finish) >= Classes && len(t.Served) >= Classes
	if p.usable {
		p.class, p.chances = 2*(math.Log2(pathMs)-loosestOctave), chancesOf(t)
	}
	return p
}

func (c *Compiled) poolIndex(name string) int {
	return slices.IndexFunc(c.pools, func(p pool) bool { return p.Name == name })
}

// Terms returns what c was compiled from. The caller must not change it.
func (c *Compiled) Terms() *pb.Terms { return c.terms }

// Uses lists what the i'th plan of the terms consumes per unit of size.
func (c *Compiled) Uses(i int) ([]Use, []CapUse) { return c.plans[i].uses, c.plans[i].draws }

// priceAt reads the demand curve for a pool left with the given share of the
// cores that it was priced for.
func (p pool) priceAt(share float64) float64 {
	price := priceOf(p.Price, p.Closed || share <= 0)
	n := len(p.Curve)
	if !(share < 1) || n == 0 || math.IsInf(price, 1) {
		return price
	}
	x := share * float64(n)
	i := int(x)
	next := price
	if i+1 < n {
		next = p.Curve[i+1]
	}
	return max(price, p.Curve[i]+(next-p.Curve[i])*(x-float64(i)))
}
