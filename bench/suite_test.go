package main

import (
	"strings"
	"testing"
)

func TestEbbIsComparedWithTheBestPeerByEachMeasure(t *testing.T) {
	var out strings.Builder
	err := printSuite(&out, []string{"a", "b"}, map[string][]result{
		itself:     {{Harvest: 0.6, HarvestIgnoringLatency: 0.6}, {Harvest: 0.6, HarvestIgnoringLatency: 0.6}},
		"careful":  {{Kind: "peer", Harvest: 0.3, HarvestIgnoringLatency: 0.3}, {Harvest: 0.3, HarvestIgnoringLatency: 0.3}},
		"reckless": {{Kind: "peer", Harvest: 0.5, HarvestIgnoringLatency: 0.5}, {HarvestIgnoringLatency: 0.5}},
		"ablated":  {{Kind: "ablation", Harvest: 1, HarvestIgnoringLatency: 1}, {Harvest: 1, HarvestIgnoringLatency: 1}},
	})
	if err != nil || !strings.Contains(out.String(), "2.00 times the best peer's, or 1.20 with") {
		t.Errorf("got %v and\n%s", err, &out)
	}
}
