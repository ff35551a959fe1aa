package trace

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// returnAfter is how long after a zone's restart its requests start to move back.
const returnAfter = 2 * time.Second

// load multiplies the usual rate of a zone's clients: Lanternfeed's own, and other services'.
type load struct{ own, others float64 }

// zoneLoad is a zone's load with what it has lost to, or taken from, other zones.
// A request that moves is drawn as an arrival of the client that serves it. The
// process is the same, and an ID always names the client that got the request.
func (t *Trace) zoneLoad(zone int, at time.Duration) load {
	zones := t.fleet.Zones
	if len(t.zoneLosses) == 0 || at < t.zoneLosses[0].Start {
		return load{zones[zone].Load.At(at), 1}
	}
	var open float64
	for z := range zones {
		kept, _ := t.failover(z, at)
		open += kept
	}
	mine, _ := t.failover(zone, at)
	sum := load{mine * zones[zone].Load.At(at), mine}
	for z := range zones {
		if kept, moved := t.failover(z, at); z != zone && mine > 0 {
			taken := moved * mine / (open - kept)
			sum.own, sum.others = sum.own+taken*zones[z].Load.At(at), sum.others+taken
		}
	}
	return sum
}

// failover gives the shares of a zone's requests that it serves itself, and that
// other zones serve. The rest are not sent.
func (t *Trace) failover(zone int, at time.Duration) (kept, moved float64) {
	down := false
	for i := range t.zoneLosses {
		o := &t.zoneLosses[i]
		if at < o.Start || !slices.Contains(o.On.Zones, zone) {
			continue
		}
		progress := scenario.Curve{{}, {At: o.FailoverS.Duration(), Value: 1}}
		back := o.End + returnAfter
		moved = max(moved, progress.At(min(at, back)-o.Start)-progress.At(at-back))
		down = down || at < back
	}
	if down {
		return 0, moved
	}
	return 1 - moved, moved
}

// mostZoneLoads bounds zoneLoad, whenever triggers fire.
func (t *Trace) mostZoneLoads() []load {
	zones := t.fleet.Zones
	var lost load
	for _, z := range zones {
		if t.scenario.Loses(z.Name) {
			lost.own, lost.others = lost.own+z.Load.Max(), lost.others+1
		}
	}
	left := max(1, float64(len(zones))-lost.others)
	most := make([]load, len(zones))
	for i, z := range zones {
		most[i] = load{z.Load.Max() + lost.own/left, 1 + lost.others/left}
	}
	return most
}
