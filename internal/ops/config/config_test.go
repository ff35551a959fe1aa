package config

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const example = `# a comment
pools:
  features: {kind: reserved, sharded: true}
  serving: {kind: reserved}
  ranker: {kind: opportunistic, cost_per_hour: 0.90}
endpoints: {home: {max_added_wait: 15ms}, 検索: {cutoff: 150%, allow_slower_p99: true}}
plans:
  heavy: {version: 1.10, uses: {ranker: 13ms}, mode: live, users: 5%, worth: 0.002}
  deep: {uses: {serving: 6ms, features: 5ms}, draws: {candidates: 1500}}
  both:
    mode: off
    stages:
      - {name: up, pool: serving, cost: 6ms, draws: {candidates: 1.5k}}
      - {pool: serving, or: ranker, cost: 13.2ms}
caps: {candidates: 20M/s}
segments: {minors: {max_coverage: 0%}, 18: {}}
measure: {user_holdout: 2%, missing_outcome: zero}
network: {cross_zone_cost_per_gb: 0.02}
`

func TestParse(t *testing.T) {
	const ms = time.Millisecond
	draws := []Draw{{"candidates", 1500}}
	want := &Config{
		Pools:     []Pool{{Name: "features", Sharded: true}, {Name: "ranker", Opportunistic: true, CostPerHour: 0.9}, {Name: "serving"}},
		Endpoints: []Endpoint{{Name: "home", MaxAddedWait: 15 * ms}, {Name: "検索", CutoffShare: 1.5, AllowSlowerP99: true}},
		Plans: []Plan{
			{"both", "", "", pb.PlanMode_PLAN_MODE_OFF, 1, []Stage{{"up", "serving", "", 6 * ms, draws, false}, {"serving", "serving", "ranker", 13200 * time.Microsecond, nil, false}}, 0, "", nil},
			{"deep", "", "", pb.PlanMode_PLAN_MODE_SHADOW, 1, []Stage{{"serving", "serving", "", 6 * ms, draws, false}, {"features", "features", "", 5 * ms, nil, false}}, 0, "", nil},
			{"heavy", "1.10", "", pb.PlanMode_PLAN_MODE_LIVE, 0.05, []Stage{{"ranker", "ranker", "", 13 * ms, nil, false}}, 0.002, "", nil},
		},
		Caps:     []Cap{{"candidates", 20e6}},
		Segments: []Segment{{"18", 1}, {"minors", 0}},
		Measure:  Measure{0.02, true, false, defaultMaxTokensPerSecond, nil},

		CrossZoneCostPerGB: 0.02,
	}
	for name, text := range map[string]string{"clean": example, "as Notepad saves it": "\uFEFF" + strings.ReplaceAll(example, "\n", "\r\n")} {
		got, err := Parse([]byte(text))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if want.Digest == 0 {
			want.Digest = got.Digest
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s:\n got %+v\nwant %+v", name, got, want)
		}
	}
}

func TestOrdinarySpellingsChangeNothing(t *testing.T) {
	for from, spellings := range map[string][]string{
		"15ms":           {"15 ms", "15MS", "15\u00a0ms", "0.015 seconds", "15 msec", "15000 µs", `" 15ms "`},
		"live":           {"LIVE", "Live"},
		"true":           {"True", "TRUE", "yes", "On"},
		"5%":             {"5 %", "5.0%"},
		"150%":           {"150 %"},
		"20M/s":          {"20 M/s", "20000K / S", "20M/sec", "2e7/second"},
		"mode: off":      {"mode:\u00a0off", "mode:\tOFF"},
		"heavy:":         {"Heavy:"},
		"minors":         {"MINORS"},
		"zero":           {"Zero"},
		"{ranker: 13":    {"{Ranker: 13"},
		"or: ranker":     {"or: RANKER"},
		"  serving:":     {"  Serving:"},
		"{candidates: 1": {"{Candidates: 1"},
	} {
		for _, to := range spellings {
			text := []byte(strings.Replace(example, from, to, 1))
			if _, err := Parse(text); err != nil || len(Changes([]byte(example), text)) > 0 {
				t.Errorf("%q: %v, %q", to, err, Changes([]byte(example), text))
			}
		}
	}
}

func TestChanges(t *testing.T) {
	after := strings.NewReplacer("users: 5%", "users: 7%", "13ms", "20ms", "minors: {max_coverage: 0%}, ", "", "{kind: reserved}", "{kind: reserved, cost_per_hour: 2}").Replace(example)
	want := []string{
		"~ plans.heavy.stages: ranker 13ms -> ranker 20ms", "~ plans.heavy.users: 5% -> 7%",
		"+ pools.serving.cost_per_hour: 2", "- segments.minors.max_coverage: 0%",
	}
	if got := Changes([]byte(example), []byte(after)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestEmptyAllowsNothing(t *testing.T) {
	for _, text := range []string{"", "# later\n", "---\n", "{}"} {
		if cfg, err := Parse([]byte(text)); err != nil || len(cfg.Plans) != 0 {
			t.Errorf("Parse(%q) = %+v, %v", text, cfg, err)
		}
	}
}

func TestAnchors(t *testing.T) {
	cfg, err := Parse([]byte("pools: {a: &r {kind: reserved}, b: *r}\nplans: {x: {uses: {a: &c 2ms}}, y: {uses: {b: *c}}}"))
	if err != nil || len(cfg.Pools) != 2 || cfg.Plans[1].Stages[0].Cost != 2*time.Millisecond {
		t.Fatalf("got %+v, %v", cfg, err)
	}
}

func TestTheDeepestConfigurationInBlockStyle(t *testing.T) {
	text := "pools:\n a:\n  kind: reserved\ncaps:\n c: 1/s\nplans:\n x:\n  stages:\n"
	for _, name := range "abcdefgh" {
		text += "   - draws:\n      c: 1\n     pool: a\n     cost: 1ms\n     name: " + string(name) + "\n"
	}
	if cfg, err := Parse([]byte(text)); err != nil || len(cfg.Plans[0].Stages) != MaxStages {
		t.Fatalf("got %+v, %v", cfg, err)
	}
}

func TestFaultsNameTheirLine(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"users: 5%", "user: 5%", `line 8: unknown field "user"`},
		{"max_coverage", "Max_Coverage", `line 16: unknown field "Max_Coverage"`},
		{"users: 5%", "users: 5", `line 8: plans.heavy.users: want a percentage`},
		{"users: 5%", "users: 101%", `line 8: plans.heavy.users: want a percentage`},
		{"users: 5%", "users: NaN%", `line 8: plans.heavy.users: want a percentage`},
		{"users: 5%", "users: ", `line 8: plans.heavy.users: the value is missing`},
		{"users: 5%", "users: [5%]", `line 8: want a single plain value`},
		{"mode: off", "mode: on", `line 11: plans.both.mode: want one of off, shadow, dark, live`},
		{"ranker: 13ms", "rankr: 13ms", `line 8: plans.heavy.uses.rankr: there is no pool "rankr"`},
		{"ranker: 13ms", "ranker: 13", `line 8: plans.heavy.uses.ranker: want a duration`},
		{"uses: {ranker: 13ms}, ", "", `line 8: plans.heavy: a plan needs either uses or stages`},
		{"cost: 13.2ms", "cost: -1ms", `line 14: plans.both.stages.1.cost: want a duration`},
		{"or: ranker", "or: features", `line 14: plans.both.stages.1.or: a stage with two pools`},
		{"name: up, ", "", `line 14: plans.both.stages.1.name: the plan already has a stage`},
		{"candidates: 1500", "rows: 1500", `line 9: plans.deep.draws.rows: there is no cap`},
		{"20M/s", "20M", `line 15: caps.candidates: want a rate`},
		{"{kind: reserved}", "{}", `line 4: pools.serving.kind: want one of reserved, opportunistic`},
		{"serving: {kind", "features: {kind", `line 4: mapping key "features" already defined`},
		{", allow_slower_p99: true", "", `line 6: endpoints.検索.cutoff: a cutoff over 100%`},
		{"minors", strings.Repeat("m", 129), `the name is 129 bytes`},
		{"18: {}", "Minors: {}", `line 16: segments.minors: "Minors" is there too`},
		{"  serving:", "\tserving:", `line 4: the line is indented with a tab`},
		{"    mode: off", "  \tmode: off", `line 11: the line is indented with a tab`},
		{"ranker: 13ms", "ranker: 1 3ms", `want a duration`},
		{"20M/s", "20m/s", `want a rate`},
		{"sharded: true", "sharded: maybe", `want true or false`},
		{"minors", "m\xff", `line 16: not UTF-8`},
		{"measure:", "---\nmeasure:", `line 18: a configuration is one YAML document`},
		{"# a comment", strings.Repeat("#", MaxBytes), `the limit is 262144`},
		{"# a comment", "a: " + strings.Repeat("[", MaxBytes/2), `line 1: nested more than`},
		{"# a comment", strings.Repeat("- ", MaxBytes/4), `line 1: nested more than`},
		{"# a comment", "a: [" + strings.Repeat("? ", MaxBytes/4), `line 1: nested more than`},
		{"# a comment", strings.Repeat("k", MaxBytes/2) + ": [1, 1]", `line 1: a key or a value of 131072 bytes`},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.from, c.to, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %.40q: got %v, want %s", c.to, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Add([]byte("plans: &a {x: *a}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		cfg, err := Parse(data)
		if err != nil {
			if _, ok := errors.AsType[*Error](err); !ok || cfg != nil {
				t.Fatalf("got %v and an error with no line: %v", cfg, err)
			}
			return
		}
		for _, p := range cfg.Plans {
			if len(p.Stages) == 0 || !(p.Users >= 0 && p.Users <= 1) {
				t.Fatalf("accepted %+v", p)
			}
			for _, s := range p.Stages {
				if _, ok := cfg.Pool(s.Pool); !ok || s.Cost <= 0 {
					t.Fatalf("accepted %+v", s)
				}
			}
		}
	})
}
