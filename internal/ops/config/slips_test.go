package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestNamesStayAsWritten(t *testing.T) {
	for _, name := range []string{"4.10", "2.0", "01", "02134", "+44", "13_17", "0x1F", "1e3", "1.0e+3", "True", "null", "~", ".inf", ".NaN", "0b11", "2027-01-31"} {
		text := strings.ReplaceAll(`
pools:
  N: {kind: reserved}
caps: {N: 1/s}
endpoints:
  N: {max_added_wait: 1ms}
segments:
  N: {max_coverage: 0%}
plans:
  N: {uses: {N: 1ms}, draws: {N: 1}}
`, "N", name)
		for _, read := range []func([]byte) (*Config, error){Parse, Load} {
			cfg, err := read([]byte(text))
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			plan, _ := cfg.Plan(name)
			if _, pool := cfg.Pool(name); !pool || cfg.MaxCoverage(name) != 0 || cfg.Endpoint(name).MaxAddedWait == 0 || plan.Name != name || plan.Stages[0].Draws[0].Cap != name {
				t.Errorf("%s became %+v", name, cfg)
			}
		}
	}
}

func TestSlipsAreRefusedUnlessStored(t *testing.T) {
	const start = "pools: {a: {kind: reserved}}\n"
	for text, want := range map[string]string{
		start + "plans:\n  x:\n    uses: {a: 1ms}\n    draws:\n":      "line 5: plans.x.draws: the value is missing",
		start + "segments:\n  minors:\n  teens: {max_coverage: 0%}\n": "line 3: segments.minors: the value is missing",
		start + "segments: {minors, teens: {max_coverage: 0%}}\n":     "line 2: segments.minors: the value is missing",
		start + "measure: null\n":                                     "line 2: measure: the value is missing",
		start + "endpoints:\n  home: ~\n":                             "line 3: endpoints.home: the value is missing",
		start + "---\n# joined\n---\nsegments: {}\n":                  "line 5: a configuration is one YAML document",
		"---\n---\n" + start:                                          "line 3: a configuration is one YAML document",
		"pools: {01: {kind: reserved}}\nplans: {x: {uses: {1: 1ms}}}": `line 2: plans.x.uses.1: there is no pool "1"`,
	} {
		if _, err := Parse([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
		if _, err := Load([]byte(text)); err != nil {
			t.Errorf("%q, once stored: %v", text, err)
		}
	}
}

func TestOneDocumentMayHaveItsMarkers(t *testing.T) {
	for _, text := range []string{"%YAML 1.2\n---\n" + example, "# about\n---\n" + example, example + "---\n", "---\n" + example + "...\n# end\n"} {
		if cfg, err := Parse([]byte(text)); err != nil || len(cfg.Segments) != 2 {
			t.Errorf("%q: %v, %v", text, cfg, err)
		}
	}
}

func TestAnAliasKeepsTheOrderOfUses(t *testing.T) {
	cfg, err := Parse([]byte("pools: {a: &r {kind: reserved}, b: *r}\nplans: {x: {uses: {a: &c 2ms}}, y: {uses: &u {b: 1ms, a: *c}}, z: {uses: *u}}"))
	if err != nil || cfg.Plans[1].Stages[0].Pool != "b" || cfg.Plans[2].Stages[0].Pool != "b" {
		t.Fatalf("got %+v, %v", cfg, err)
	}
}

func TestAWrittenKeyWinsOverAMergedOne(t *testing.T) {
	cfg, err := Parse([]byte("segments:\n  minors: {max_coverage: 0%}\n  <<: {minors: {max_coverage: 90%}, teens: {max_coverage: 50%}}\n"))
	if err != nil || cfg.MaxCoverage("minors") != 0 || cfg.MaxCoverage("teens") != 0.5 {
		t.Errorf("got %+v, %v", cfg, err)
	}
}

func TestAMergeMayUseAnAnchorAboveIt(t *testing.T) {
	cfg, err := Parse([]byte("segments:\n  minors: &none {max_coverage: 0%}\n  <<: {teens: *none}\n"))
	if err != nil || cfg.MaxCoverage("teens") != 0 {
		t.Errorf("got %+v, %v", cfg, err)
	}
}

func TestMergesFollowTheRulesOfYAML(t *testing.T) {
	for name, segments := range map[string]string{
		"a merge that uses an anchor of its own map": "minors: &none {max_coverage: 0%}\n  <<: {teens: *none, minors: {max_coverage: 90%}}",
		"a merge that has an anchor":                 "minors: {max_coverage: 0%}\n  <<: &all {minors: {max_coverage: 90%}}",
		"a merge within a value":                     "teens: &lax {max_coverage: 90%}\n  minors: {max_coverage: 0%, <<: *lax}",
		"a list of merges":                           "<<: [{minors: {max_coverage: 0%}}, {minors: {max_coverage: 90%}}]",
		"a merge of a merge":                         "<<: {minors: {max_coverage: 0%}, <<: {minors: {max_coverage: 90%}}}",
		"an anchor that a later merge defines again": "a: &x {max_coverage: 0%}\n  minors: *x\n  <<: {b: &x {max_coverage: 90%}}",
	} {
		for _, read := range []func([]byte) (*Config, error){Parse, func(text []byte) (*Config, error) { return Load(Stored(text)) }} {
			if cfg, err := read([]byte("segments:\n  " + segments + "\n")); err != nil || cfg.MaxCoverage("minors") != 0 {
				t.Errorf("%s: got %+v, %v", name, cfg, err)
			}
		}
	}
}

func TestBadAliasesAreRefused(t *testing.T) {
	doubling := "segments:\n  s0: &a0 {max_coverage: 0%}\n"
	for i := range 60 {
		doubling += fmt.Sprintf("  s%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
	}
	for text, want := range map[string]string{
		doubling:                        "with its aliases written out",
		"segments: &s {a: *s}":          `line 1: there is no anchor "s" above`,
		"caps: {a: &r 1/s, <<: *r}":     "line 1: only maps can be merged",
		"caps: &c {}\npools:\n  *c : 1": "want a single plain key",
	} {
		if _, err := Parse([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.40q: got %v, want %s", text, err, want)
		}
	}
}

func TestAStoredTextKeepsTheMeaningThatItWasAppliedWith(t *testing.T) {
	const start = "pools: {a: &r {kind: reserved}, b: *r}\nplans:\n  x: {uses: &usual {a: &c 1ms, b: 3ms}}\n"
	meaning := func(cfg *Config, err error) string {
		if err != nil {
			return err.Error()
		}
		plan, _ := cfg.Plan("y")
		return plan.Stages[0].Pool
	}
	for plans, first := range map[string]struct{ released, now string }{
		"  y: {uses: {<<: *usual, a: 2ms}}\n":                  {"b", "b"},
		"  y: {uses: {b: 2ms, a: *c}}\n":                       {"a", "b"},
		"  y: {uses: {b: 2ms}}\n  <<: {y: {uses: {a: 2ms}}}\n": {"a", "b"},
	} {
		text := []byte(start + plans)
		if old, applied, stored := meaning(Load(text)), meaning(Parse(text)), meaning(Load(Stored(text))); old != first.released || applied != first.now || stored != first.now {
			t.Errorf("%q: the first stage is on %s, %s and %s; want %+v", plans, old, applied, stored, first)
		}
		was, _ := Load(text)
		if is, _ := Load(Stored(text)); (is.Digest == was.Digest) != (first.released == first.now) {
			t.Errorf("%q: applied again, its digest goes from %x to %x", plans, was.Digest, is.Digest)
		}
		if marked := len(Stored(text)) > len(text); marked != (first.released != first.now) {
			t.Errorf("%q is stored as %q", plans, Stored(text))
		}
	}
}
