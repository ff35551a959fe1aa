package peers

// Settings has each entry's one setting, which it uses in every scenario. journal/peers.md has the search.
var Settings = map[string]Setting{}

func init() {
	for _, e := range Entries {
		Settings[e.Name] = Setting{Name: e.Name, Replicas: 0.85, Shards: 0.5, Serving: 0.3, Wait: 0.9, PartMs: 12, DeepPartMs: 10, AgeMs: 6, LeanMs: 15, HopMs: 4, Depth: 3}
	}
}
