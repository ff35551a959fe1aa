package config

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const kindsOfPools = `pools:
  features: {kind: Store, max_delay: 3ms}
  front: {kind: local, cost_per_hour: 0.04}
  index: {kind: reserved, sharded: true}
  model: {kind: opportunistic}
`

func TestStoresLocalStagesAndFanOut(t *testing.T) {
	text := []byte(kindsOfPools + `plans:
  deep:
    stages:
      - {pool: index, cost: 8ms, fan_out: all}
      - {pool: features, cost: 3ms, fan_out: all}
      - {pool: front, cost: 2ms}
`)
	cfg, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	want := []Pool{{Name: "features", Store: true, MaxDelay: 3 * time.Millisecond}, {Name: "front", Local: true, CostPerHour: 0.04}}
	if !slices.Equal(cfg.Pools[:2], want) {
		t.Errorf("pools: %+v", cfg.Pools)
	}
	if stages := cfg.Plans[0].Stages; !stages[0].AllShards || stages[1].AllShards || stages[2].AllShards {
		t.Errorf("stages: %+v", stages)
	}
	changes := strings.Join(Changes(nil, text), "\n")
	for _, line := range []string{"features.kind: store", "front.kind: local", "max_delay: 3ms", "index 8ms, on all shards"} {
		if !strings.Contains(changes, line) {
			t.Errorf("no %q in the changes:\n%s", line, changes)
		}
	}
}

func TestKeysThatDoNotFitThePoolsKind(t *testing.T) {
	stages := func(list string) string { return kindsOfPools + "plans: {p: {stages: [" + list + "]}}" }
	for _, c := range [][2]string{
		{"pools: {a: {kind: store, sharded: true}}", "only a pool with gates"},
		{"pools: {a: {kind: store, cost_per_hour: 1}}", "no cost per hour"},
		{"pools: {a: {kind: local, max_delay: 1ms}}", "only a pool of the kind store"},
		{stages("{pool: model, cost: 1ms, fan_out: all}"), "neither sharded nor a store"},
		{stages("{pool: index, cost: 1ms, fan_out: some}"), "fan_out"},
		{stages("{pool: front, or: model, cost: 1ms}"), "needs gates in both"},
		{stages("{pool: features, cost: 1ms}, {name: again, pool: features, cost: 1ms}"), "already has a stage on the store"},
	} {
		if _, err := Parse([]byte(c[0])); err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%s\ngave %v, want %q", c[0], err, c[1])
		}
	}
}
