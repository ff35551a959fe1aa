package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// countedFor is how long after its last request a relay and its clients are in the status.
const countedFor = 2 * time.Second

// relayZones is what a relay last said of zones.
type relayZones struct {
	at      mono.Time
	own     string
	load    float32
	clients []*ebbv1.ZoneDemand
}

func (l *Leader) noteZones(now mono.Time, req *ebbv1.RelayRequest) {
	if _, known := l.relays[req.GetRelay()]; !known {
		l.forgetRelays(now)
	}
	l.relays[req.GetRelay()] = relayZones{now, req.GetZone(), req.GetLoad(), req.GetZones()}
}

func (l *Leader) forgetRelays(now mono.Time) {
	maps.DeleteFunc(l.relays, func(_ uint64, r relayZones) bool { return now.Sub(r.at) > countedFor })
}

// meanLoad is that of one zone's relays.
func (l *Leader) meanLoad(zone string) float32 {
	var sum, relays float64
	for _, r := range l.relays {
		if r.own == zone {
			sum, relays = sum+rate(float64(r.load)), relays+1
		}
	}
	return float32(sum / max(relays, 1))
}

// formedLoads sums the loads of formed cells, by their zone.
func (l *Leader) formedLoads(now mono.Time) map[string]float64 {
	l.forgetRelays(now)
	loads := map[string]float64{}
	for _, r := range l.relays {
		for _, d := range r.clients {
			loads[d.GetZone()] += rate(float64(d.GetLoad()))
		}
	}
	return loads
}

// zoneStatus counts the processes in each zone. It is nil if none states one. The caller holds the placer's lock.
func (l *Leader) zoneStatus(now mono.Time) (zones []*ebbv1.ZoneStatus) {
	byName := map[string]*ebbv1.ZoneStatus{}
	in := func(name string) *ebbv1.ZoneStatus {
		if byName[name] == nil {
			byName[name] = &ebbv1.ZoneStatus{Name: name}
		}
		return byName[name]
	}
	l.mu.Lock()
	l.forgetRelays(now)
	relays := maps.Clone(l.relays)
	l.mu.Unlock()
	for _, r := range relays {
		in(r.own).Relays++
		for _, d := range r.clients {
			in(d.GetZone()).Clients += d.GetClients()
		}
	}
	usable := slices.DeleteFunc(slices.Clone(l.placer.fitting), func(r *ebbv1.GateRecord) bool { return !r.GetUsable() })
	for _, r := range usable {
		in(r.GetZone()).Gates++
		in(r.GetZone()).Cores += r.GetCores()
	}
	if len(byName) == 1 && byName[""] != nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		cells, borrowed := l.placer.zones.Describe(name, usable)
		byName[name].Cells, byName[name].BorrowedGates = uint32(cells), uint32(borrowed)
		zones = append(zones, byName[name])
	}
	return zones
}
