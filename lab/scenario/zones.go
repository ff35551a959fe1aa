package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/goccy/go-yaml"
)

// zonePrefix and a zone's name make a target.
const zonePrefix = "zone:"

// ZoneSpec is a zone as a file describes it.
type ZoneSpec struct {
	Name string `yaml:"-"`
	// Load multiplies the zone's even share of the traffic.
	Load Curve `yaml:"load"`
	// Replicas is the zone's weight in the split of the replicas.
	Replicas float64 `yaml:"replicas"`
}

// ZoneSpecs is a YAML mapping that keeps its order.
type ZoneSpecs []ZoneSpec

// UnmarshalYAML reads zones by name.
func (zs *ZoneSpecs) UnmarshalYAML(unmarshal func(any) error) error {
	var byName map[string]ZoneSpec
	if err := unmarshal(&byName); err != nil {
		return err
	}
	var inOrder yaml.MapSlice
	if err := unmarshal(&inOrder); err != nil {
		return err
	}
	for _, item := range inOrder {
		name := fmt.Sprint(item.Key)
		if zone, ok := byName[name]; ok { // a key that overrides a merge comes twice
			zone.Name = name
			*zs = append(*zs, zone)
			delete(byName, name)
		}
	}
	return nil
}

// ZoneIndex is the position of the named zone in Fleet.Zones, or -1.
func (s *Scenario) ZoneIndex(name string) int {
	return slices.IndexFunc(s.Fleet.Zones, func(z ZoneSpec) bool { return z.Name == name })
}

// Loses reports whether some event crashes the whole of the named zone.
func (s *Scenario) Loses(zone string) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool {
		return e.Kind == Crash && e.Pick == 0 && slices.Contains(e.Target, zonePrefix+zone)
	})
}

// Zone is one zone of a Fleet. Baseline never leaves it.
type Zone struct {
	ZoneSpec
	// Members are all its hosts, and its clients of every kind.
	Members
	Cells   []int
	Serving []int
	// Shards holds the feature hosts by shard.
	Shards [][]int
}

// ServerZone is the zone of the controller, the ledger node or the relay with this number.
func (f *Fleet) ServerZone(number int) int { return number % len(f.Zones) }

// ZoneDelay is what a message takes between two zones, beyond the run's RoundTrip.
func (f *Fleet) ZoneDelay(from, to int) time.Duration {
	if from == to {
		return 0
	}
	return f.Scenario.Fleet.ZoneRoundTripMs.Duration() / 2
}
