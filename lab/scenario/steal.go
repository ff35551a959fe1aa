package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// MostStolen is the largest share of its time that one steal event takes from a machine.
const MostStolen = 0.99

// Theft is the fields of a Steal event, beside Event.Share.
type Theft struct {
	// Scope is OnHost unless the file says otherwise.
	Scope Scope `yaml:"scope"`
	// Shares, in place of Event.Share, is [quantile, share] pairs. The part Fixed of
	// their variation is between machines, and the rest passes in about SpellS.
	Shares [][]float64 `yaml:"shares"`
	Fixed  float64     `yaml:"fixed"`
	SpellS Seconds     `yaml:"spell_s"`
	// Pauses have exponential lengths with the mean BurstMs. Or else a machine runs for RunMs
	// on average, and then pauses for long enough to lose its share, times a lognormal factor.
	BurstMs    Millis  `yaml:"burst_ms"`
	RunMs      Millis  `yaml:"run_ms"`
	PauseSigma float64 `yaml:"pause_sigma"`
	// The share rises by WithExtra times the part of the machine's host cores that extra work had in the last LagS.
	WithExtra float64 `yaml:"with_extra"`
	LagS      Seconds `yaml:"lag_s"`
	// Counted machines report their pauses as stolen time. It is true unless the file says otherwise.
	Counted bool `yaml:"counted"`
	// Asleep lets a call that has begun go on through a pause, as on a timed host.
	Asleep bool `yaml:"asleep"`
}

var stealFields = []string{"scope", "share", "shares", "fixed", "spell_s", "burst_ms", "run_ms", "pause_sigma", "with_extra", "lag_s", "counted", "asleep"}

func (v *validator) steal(at string, e *Event) {
	has := func(name string) bool { return v.written.has(at + name) }
	e.Scope = cmp.Or(e.Scope, OnHost)
	oneOf(v, at+"scope", e.Scope, OnHost, InCell)
	v.check(has("share") != has("shares"), at+"share", "a steal event has either share or shares")
	v.check(has("burst_ms") != has("run_ms"), at+"burst_ms", "a steal event has either burst_ms or run_ms")
	v.check(!has("fixed") || has("shares"), at+"fixed", "needs shares")
	v.check(!has("spell_s") || has("shares"), at+"spell_s", "needs shares")
	v.check(!has("pause_sigma") || has("run_ms"), at+"pause_sigma", "needs run_ms")
	between(v, at+"share", e.Share, 0, MostStolen)
	sound := len(e.Shares) > 0
	for i, p := range e.Shares {
		sound = sound && len(p) == 2 && p[0] >= 0 && p[0] <= 1 && p[1] >= 0 && p[1] <= MostStolen && (i == 0 || p[0] > e.Shares[i-1][0])
	}
	v.check(sound || !has("shares"), at+"shares", "must be [[quantile, share], ...], with rising quantiles from 0 to 1 and shares from 0 to %g", MostStolen)
	between(v, at+"fixed", e.Fixed, 0, 1)
	between(v, at+"spell_s", e.SpellS, 0.001, maxSeconds)
	between(v, at+"burst_ms", e.BurstMs, 0.1, 600_000)
	between(v, at+"run_ms", e.RunMs, 0.1, 600_000)
	between(v, at+"pause_sigma", e.PauseSigma, 0, 3)
	between(v, at+"with_extra", e.WithExtra, 0, 10)
	between(v, at+"lag_s", e.LagS, 0, maxSeconds)
	e.SpellS, e.Counted = cmp.Or(e.SpellS, 5), e.Counted || !has("counted")
	if !has("lag_s") {
		e.LagS = 1
	}
}

// Guest is a machine that a Steal event pauses, with all that is on it.
type Guest struct {
	// Members are those of the occurrence's target.
	Members
	// Relay is the number of the relay that has the machine to itself, or else -1.
	Relay int

	event *Event
	seed  uint64
	// standing is its place among the event's machines, as a standard normal number.
	standing float64
}

// guestOf names the machine of a host, a client or a relay.
func (f *Fleet) guestOf(e *Event, c candidate) candidate {
	switch {
	case e.Scope == InCell && c.role == aHost:
		return candidate{aCell, f.Hosts[c.number].Cell}
	case e.Scope == InCell && c.role == aClient:
		return candidate{aCell, f.ClientCell(c.number)}
	}
	return c
}

// guests puts targets on machines, in the order of their first members. One dispatcher may turn out to be any.
func (f *Fleet) guests(e *Event, t Targets) (names []candidate, guests []Guest) {
	if t.HasRole(OneDispatcher) {
		t.Roles, t.Servers = []Role{Dispatcher}, nil
	}
	places := map[candidate]int{}
	for _, c := range f.candidates(t) {
		name := f.guestOf(e, c)
		if _, known := places[name]; !known {
			places[name], names, guests = len(guests), append(names, name), append(guests, Guest{Relay: -1, event: e})
		}
		switch g := &guests[places[name]]; c.role {
		case aHost:
			g.Hosts = append(g.Hosts, c.number)
		case aClient:
			g.Clients = append(g.Clients, c.number)
		default:
			g.Relay = c.number
		}
	}
	return names, guests
}

// placeGuests fills in the Guests of the timeline's steal events. A machine keeps its
// standing through an event's repeats, and even a few machines span the whole range.
func (f *Fleet) placeGuests(timeline Timeline) {
	for index := range f.Scenario.Events {
		e := &f.Scenario.Events[index]
		if e.Kind != Steal {
			continue
		}
		rng := rand.New(rand.NewPCG(f.Seed, uint64(index+1)<<32))
		names, all := f.guests(e, f.WholeTarget(e))
		drawn := map[candidate]*Guest{}
		for i, rank := range rng.Perm(len(all)) {
			all[i].seed, all[i].standing = rng.Uint64(), normalAt((float64(rank)+0.5)/float64(len(all)))
			drawn[names[i]] = &all[i]
		}
		for i := range timeline {
			if o := &timeline[i]; o.Index == index {
				names, o.Guests = f.guests(e, o.On)
				for j, name := range names {
					o.Guests[j].seed, o.Guests[j].standing = drawn[name].seed, drawn[name].standing
				}
			}
		}
	}
}

// normalAt is a quantile of the standard normal distribution.
func normalAt(quantile float64) float64 { return math.Sqrt2 * math.Erfinv(2*quantile-1) }

// Share is the part of its time that the machine loses around t, with no extra work.
func (g *Guest) Share(t time.Duration) float64 {
	e := g.event
	if e.Shares == nil {
		return e.Share
	}
	z := math.Sqrt(e.Fixed)*g.standing + math.Sqrt(1-e.Fixed)*g.spell(t)
	quantile := (1 + math.Erf(z/math.Sqrt2)) / 2
	i := slices.IndexFunc(e.Shares, func(p []float64) bool { return quantile < p[0] })
	switch i {
	case 0:
		return e.Shares[0][1]
	case -1:
		return e.Shares[len(e.Shares)-1][1]
	}
	a, b := e.Shares[i-1], e.Shares[i]
	return a[1] + (b[1]-a[1])*(quantile-a[0])/(b[0]-a[0])
}

// spell is standard normal at every t. It turns from one draw to the next in SpellS,
// so that values that far apart have a correlation of about a third.
func (g *Guest) spell(t time.Duration) float64 {
	uniform := func(n uint64) float64 {
		source := rand.NewPCG(g.seed, n*0x9e3779b97f4a7c15)
		return (float64(source.Uint64()>>12) + 0.5) / (1 << 52)
	}
	turns, part := math.Modf(uniform(0) + t.Seconds()/float64(g.event.SpellS))
	sin, cos := math.Sincos(part * math.Pi / 2)
	return cos*normalAt(uniform(uint64(turns)+1)) + sin*normalAt(uniform(uint64(turns)+2))
}

// Unpaused is the share of each host's time that steal events leave it at t, with no extra work.
func (tl Timeline) Unpaused(hosts int, t time.Duration) []float64 {
	left := slices.Repeat([]float64{1}, hosts)
	for i := range tl {
		for j := 0; j < len(tl[i].Guests) && tl[i].Active(t); j++ {
			if g := &tl[i].Guests[j]; len(g.Hosts) > 0 {
				share := g.Share(t)
				for _, h := range g.Hosts {
					left[h] *= 1 - share
				}
			}
		}
	}
	return left
}
