package rig

import (
	"fmt"
	"slices"

	"github.com/goccy/go-yaml"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// Shorten returns the first seconds of a scenario, for tuning, under a name that
// says so. Events and checks that no longer fit are dropped, and the warm-up is
// cut to half of the run if it is longer.
func Shorten(s *scenario.Scenario, to scenario.Seconds) (*scenario.Scenario, error) {
	if !(to > 0 && to < s.DurationS) {
		return nil, badInput("duration: %v is not between 0 and the scenario's %v s", to, s.DurationS)
	}
	var file map[string]any
	if err := yaml.Unmarshal([]byte(s.Source), &file); err != nil {
		return nil, err
	}
	if fleet, ok := file["fleet"].(map[string]any); ok && len(s.Fleet.Zones) > 0 {
		byName, _ := fleet["zones"].(map[string]any)
		var inOrder yaml.MapSlice // Their order decides which hosts each has.
		for _, zone := range s.Fleet.Zones {
			inOrder = append(inOrder, yaml.MapItem{Key: zone.Name, Value: byName[zone.Name]})
		}
		fleet["zones"] = inOrder
	}
	file["name"] = fmt.Sprintf("%s-first-%vs", s.Name, to)
	file["story"] = fmt.Sprintf("Not a standard run: only the first %v s of %s. %s", to, s.Name, s.Story)
	file["duration_s"], file["warmup_s"] = to, min(s.WarmupS, to/2)
	keepIn(file, "events", func(i int) bool { return startOf(s, i) < to })
	if expect, ok := file["expect"].(map[string]any); ok {
		delete(expect, "promises")
		keepIn(expect, "checks", func(i int) bool {
			c := &s.Expect.Checks[i]
			return slices.Max(slices.Concat(c.WindowS, c.ReferenceS)) <= to
		})
	}
	text, err := yaml.Marshal(file)
	if err != nil {
		return nil, err
	}
	return scenario.Parse(text)
}

// keepIn filters the list under a key by position.
func keepIn(parent map[string]any, key string, keep func(i int) bool) {
	list, _ := parent[key].([]any)
	var kept []any
	for i, item := range list {
		if keep(i) {
			kept = append(kept, item)
		}
	}
	if parent[key] = kept; kept == nil {
		delete(parent, key)
	}
}

func startOf(s *scenario.Scenario, event int) scenario.Seconds {
	e := &s.Events[event]
	if e.After == "" {
		return e.AtS
	}
	return e.DelayS + startOf(s, slices.IndexFunc(s.Events, func(other scenario.Event) bool { return other.ID == e.After }))
}
