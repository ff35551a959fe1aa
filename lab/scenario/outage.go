package scenario

import (
	"slices"
	"time"
)

// DecayLimit is how long extra work may go on without the control plane.
const DecayLimit = 5 * time.Second

// Outage is a stretch in which some clients and hosts cannot get a lease, however
// the system is built.
type Outage struct {
	Start, End time.Duration
	// Everyone is set if the control plane itself is gone. Otherwise Members are cut off.
	Everyone bool
	// relaysRemain is set if only the controllers are gone.
	relaysRemain bool
	// answersHeld is set if requests for leases got through, and their answers arrive at End.
	answersHeld bool
	Members
}

// Outages are in order of Start.
type Outages []Outage

// Outages finds the events that take all controllers or all relays away from
// someone. A cut in one direction is enough, since a lease is asked for and given.
func (tl Timeline) Outages() Outages {
	whole := func(t Targets) bool { return t.HasRole(Controller) || t.HasRole(Relay) }
	var outages Outages
	for _, o := range tl {
		outage := Outage{Start: o.Start + o.SpreadMs.Duration(), End: o.End}
		switch {
		case o.Kind == Crash || o.Kind == Stall:
			outage.Everyone = whole(o.On)
		case o.Kind == Network && o.Loss == 1:
			outage.Everyone, outage.Members = whole(o.On), o.On.Members
		case o.Kind == Partition && whole(o.Source) && whole(o.Dest):
			outage.Everyone = o.Source.HasRole(Controller) || o.Dest.HasRole(Controller)
		case o.Kind == Partition && whole(o.Source):
			outage.Members, outage.answersHeld = o.Dest.Members, !o.BothWays && o.OnHeal == DeliverLate
		case o.Kind == Partition && whole(o.Dest):
			outage.Members = o.Source.Members
		}
		outage.relaysRemain = o.On.HasRole(Controller) && !o.On.HasRole(Relay)
		if outage.Everyone || len(outage.Hosts)+len(outage.Clients) > 0 {
			outages = append(outages, outage)
		}
	}
	slices.SortStableFunc(outages, func(a, b Outage) int { return int(a.Start - b.Start) })
	return outages
}

// OfClient is the unbroken stretch around t in which the client is cut off.
func (os Outages) OfClient(client int, t time.Duration) (start, end time.Duration, ok bool) {
	return os.around(t, client, Members.HasClient)
}

// OfHost is the unbroken stretch around t in which the host is cut off.
func (os Outages) OfHost(host int, t time.Duration) (start, end time.Duration, ok bool) {
	return os.around(t, host, Members.HasHost)
}

// around leaves out the cuts since which the member could reach a relay. That
// relay may have held a lease as new as the controllers' last moment, so their
// outage counts from its own start, and not from that of a cut which overlapped it.
// For the same reason it leaves out a healed cut that only held answers back.
func (os Outages) around(t time.Duration, member int, has func(Members, int) bool) (start, end time.Duration, ok bool) {
	cuts := func(o *Outage) bool { return has(o.Members, member) && (!o.answersHeld || t < o.End) }
	reached, _, cut := os.stretch(t, func(o *Outage) bool { return o.Everyone && !o.relaysRemain || cuts(o) })
	if !cut {
		reached = t
	}
	return os.stretch(t, func(o *Outage) bool { return o.Everyone || o.End > reached && cuts(o) })
}

// stretch joins the outages that count and that overlap, around t.
func (os Outages) stretch(t time.Duration, counts func(*Outage) bool) (start, end time.Duration, ok bool) {
	for i := range os {
		o := &os[i]
		if o.Start > max(t, end) {
			break
		}
		if counts(o) {
			if o.Start > end {
				start = o.Start
			}
			end = max(end, o.End)
		}
	}
	return start, end, start <= t && t < end
}
