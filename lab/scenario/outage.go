package scenario

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// DecayLimit is how long extra work may go on without the control plane.
const DecayLimit = 5 * time.Second

// step is a set of the steps by which a lease reaches its holder.
type step uint8

const (
	// renewal is a relay hearing from the controllers.
	renewal step = 1 << iota
	// exchange is the holder's request reaching a relay, and getting an answer that is not lost.
	exchange
	// delivery is that answer arriving.
	delivery
)

// Outage is a stretch in which some clients and hosts cannot get a new lease,
// however the system is built.
type Outage struct {
	Start, End time.Duration
	// Everyone is set if the control plane itself is gone. Otherwise Members are cut off.
	Everyone bool
	Members
	blocks step
}

// KeepsFromRelays reports whether the client has no relay to talk to.
func (o *Outage) KeepsFromRelays(client int) bool {
	return o.blocks != renewal && (o.Everyone || o.HasClient(client))
}

// Outages are in order of Start.
type Outages []Outage

// Outages finds the events that take all controllers or all relays away from
// someone. A cut in one direction is enough, since a lease is asked for and given.
func (tl Timeline) Outages() Outages {
	var outages Outages
	for i := range tl {
		o := &tl[i]
		add := func(everyone bool, members Members, blocks step) {
			// A store holds no lease. The work that it is sent goes by its clients'.
			members.Hosts = slices.DeleteFunc(slices.Clone(members.Hosts), o.fleet.IsStore)
			if everyone || len(members.Hosts)+len(members.Clients) > 0 {
				outages = append(outages, Outage{o.Start + o.SpreadMs.Duration(), o.End, everyone, members, blocks})
			}
		}
		silent := o.Kind == Network && o.Loss == 1
		if silent || o.Kind == Crash || o.Kind == Stall {
			add(o.On.HasRole(Controller), Members{}, renewal)
			add(o.On.HasRole(Relay), Members{}, renewal|exchange)
		}
		if silent {
			add(false, o.On.Members, exchange|delivery)
		}
		asks, answers := o.cuts()
		from, to := o.Source.hasAllRelays(), o.Dest.hasAllRelays()
		if from {
			add(false, o.Dest.Members, answers)
		}
		if to {
			add(false, o.Source.Members, asks)
		}
		add(from && o.Dest.HasRole(Controller) || to && o.Source.HasRole(Controller), Members{}, renewal|exchange)
		add(false, o.Source.strandedBy(o.Dest, o.fleet.Relays), renewal)
		add(false, o.Dest.strandedBy(o.Source, o.fleet.Relays), renewal)
		outages = append(outages, tl.serversLost(o, Controller, majority, renewal)...)
		outages = append(outages, tl.serversLost(o, Relay, o.fleet.Relays, renewal|exchange)...)
	}
	slices.SortStableFunc(outages, func(a, b Outage) int { return cmp.Compare(a.Start, b.Start) })
	return outages
}

const majority = Voters/2 + 1

// strandedBy is the members of one side of a partition, if every relay that they can
// reach is cut off with them from a majority of the controllers.
func (t Targets) strandedBy(other Targets, relays int) Members {
	if other.count(Controller) < majority || t.count(Relay)+other.count(Relay) < relays {
		return Members{}
	}
	return t.Members
}

func (t Targets) count(role Role) (n int) {
	for _, s := range t.Servers {
		if s.Role == role {
			n++
		}
	}
	return n
}

// serversLost is the outage, if any, that starts with o because enough single servers of a role are then down at once.
func (tl Timeline) serversLost(o *Occurrence, role Role, enough int, blocks step) Outages {
	if o.On.count(role) == 0 {
		return nil
	}
	start, back := o.Start+o.SpreadMs.Duration(), map[int]time.Duration{}
	for i := range tl {
		other := &tl[i]
		silences := other.Kind.Stops() || other.Kind == Network && other.Loss == 1
		for _, s := range other.On.Servers {
			if s.Role == role && silences && other.Start+other.SpreadMs.Duration() <= start && start < other.End {
				back[s.Number] = max(back[s.Number], other.End)
			}
		}
	}
	if len(back) < enough {
		return nil
	}
	return Outages{{Start: start, End: slices.Sorted(maps.Values(back))[len(back)-enough], Everyone: true, blocks: blocks}}
}

// hasAllRelays is for one side of a partition.
func (t Targets) hasAllRelays() bool { return t.HasRole(Controller) || t.HasRole(Relay) }

// cuts gives what a partition blocks for those who cannot reach the relays, and
// for those whom the relays cannot reach.
func (e *Event) cuts() (asks, answers step) {
	switch {
	case e.BothWays:
		return exchange | delivery, exchange | delivery
	case e.OnHeal == DeliverLate:
		return exchange, delivery
	}
	return exchange, exchange | delivery
}

// OfClient reports whether the client is cut off at t. If so, start is the last
// moment at which the controllers could have backed a lease that it holds.
func (os Outages) OfClient(client int, t time.Duration) (start, end time.Duration, ok bool) {
	return os.around(t, client, Members.HasClient)
}

// OfHost is OfClient for a host.
func (os Outages) OfHost(host int, t time.Duration) (start, end time.Duration, ok bool) {
	return os.around(t, host, Members.HasHost)
}

// around follows the newest possible lease backwards: it was delivered after it
// was exchanged, and exchanged after the relay's renewal. So overlapping outages
// count as one, unless a newer lease could really have passed between them.
func (os Outages) around(t time.Duration, member int, has func(Members, int) bool) (start, end time.Duration, ok bool) {
	blocking := func(steps step) func(*Outage) bool {
		return func(o *Outage) bool { return o.blocks&steps != 0 && (o.Everyone || has(o.Members, member)) }
	}
	if _, end, ok = os.stretch(t, blocking(renewal|exchange|delivery)); !ok {
		return 0, 0, false
	}
	for _, s := range [...]step{delivery, exchange, renewal} {
		if since, _, blocked := os.stretch(t, blocking(s)); blocked {
			start, t = since, since-1
		}
	}
	return start, end, true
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
