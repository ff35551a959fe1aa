package peers

// Settings has each entry's one setting, which it uses in every scenario. journal/peers.md has the search.
var Settings = byName(
	tuned(Gateway, func(s *Setting) { s.Wait, s.DeepPartMs, s.Depth = 0.96, 7, 3 }),
	tuned("host-priority", nil),
	tuned("failsafe-go", nil),
	tuned("concurrency-limits", nil),
	tuned("aegis-bbr", nil),
	tuned("quality-factor", nil),
	Setting{Name: "fixed-coverage", Replicas: 1.8, Shards: 1.5, Serving: 1.5},
	Setting{Name: "no-controller", Replicas: 1, Shards: 0.6, Serving: 0.5, Wait: 0.88},
	// No setting of this one passes. This fills the replicas.
	Setting{Name: "replace-and-retry", Replicas: 0.8, PartMs: 1000},
)

// tuned is what suits most peers, with one peer's changes.
func tuned(name string, change func(*Setting)) Setting {
	s := Setting{Name: name, Replicas: 0.85, Shards: 0.4, Serving: 0.15, Wait: 0.88, PartMs: 6, DeepPartMs: 14, AgeMs: 6, LeanMs: 15, HopMs: 4, Store: 0.2, SlowRead: 0.07, Fill: 0.75}
	if change != nil {
		change(&s)
	}
	return s
}

func byName(settings ...Setting) map[string]Setting {
	named := map[string]Setting{}
	for _, s := range settings {
		named[s.Name] = s
	}
	return named
}
