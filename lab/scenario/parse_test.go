package scenario

import (
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/scenarios"
)

const head = "schema: 1\nname: test\nduration_s: 60\n"

func parse(t *testing.T, fields string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(head + fields))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestBuiltInScenariosLoadHoweverTheyAreSaved(t *testing.T) {
	for _, name := range scenarios.AllNames() {
		s, err := Load(name)
		if err != nil || s.Name != name {
			t.Fatalf("%s: %v", name, err)
		}
		windows, err := Parse([]byte("\ufeff" + strings.ReplaceAll(s.Source, "\n", "\r\n")))
		if err != nil || !reflect.DeepEqual(s, windows) {
			t.Errorf("%s with a byte-order mark and CRLF: %v", name, err)
		}
	}
	if _, err := Load("stedy"); err == nil || !strings.Contains(err.Error(), "steady") {
		t.Errorf("an unknown name does not list the known ones: %v", err)
	}
}

func TestDefaultsAreByFieldAndStayUnchanged(t *testing.T) {
	s := parse(t, "service: {cost: {deep: {feature: 2}}}\ntraffic: {burst: {mean_on_s: 1}, load: 0.5}\nvalue: {outcome_delay_s: [1, 2], missing: 0}")
	if s.Service.CPU(Deep, StageFeature) != 16*time.Millisecond || s.Service.CPU(Deep, StageUpstream) != 6*time.Millisecond ||
		s.Traffic.Burst.Factor != 1 || s.Value.Missing != 0 || s.Value.Duplicate != 0.01 || len(s.Segments) != 3 {
		t.Errorf("%+v", s)
	}
	steady, _ := Load("steady")
	if bare := parse(t, ""); !reflect.DeepEqual([]any{bare.Fleet, bare.Service, bare.Traffic, bare.Value, bare.Segments}, []any{steady.Fleet, steady.Service, steady.Traffic, steady.Value, steady.Segments}) {
		t.Errorf("the defaults are not steady's: %+v", bare)
	}
}

func TestNumbersMayBeQuotedOrHaveAnExponent(t *testing.T) {
	s := parse(t, `warmup_s: "2.5"`+"\nservice: {timeout_ms: 2e3, max_parallel_parts: '2'}\nvalue: {outcome_delay_s: ['1', 1e1]}\ntraffic: {load: '0.5'}")
	if s.WarmupS != 2.5 || s.Service.TimeoutMs != 2000 || s.Service.MaxParallelParts != 2 || s.Value.OutcomeDelayS[1] != 10 || s.Traffic.Load.Max() != 0.5 {
		t.Errorf("%+v", s)
	}
}

// Every value of every built-in scenario is replaced by values of other types.
func TestNoValueOfTheWrongTypeCrashes(t *testing.T) {
	value := regexp.MustCompile(`(\w+): (\[[^\[\]]*\]|[\w.-]+)`)
	tried := map[string]bool{}
	for _, name := range scenarios.AllNames() {
		text, _ := scenarios.Text(name)
		for _, at := range value.FindAllSubmatchIndex(text, -1) {
			field := string(text[at[2]:at[3]])
			if tried[field] {
				continue
			}
			tried[field] = true
			for _, other := range []string{`"7"`, "7", "-7.5", "true", "word", "[1]", "[[]]", "{a: 1}", ".inf", "1e99", "*x"} {
				_, err := Parse(slices.Concat(text[:at[4]], []byte(other), text[at[5]:]))
				if err != nil && !strings.HasPrefix(err.Error(), "line ") {
					t.Errorf("%s: %s gives an error with no line: %v", field, other, err)
				}
			}
		}
	}
}

func TestAnchorsAndOtherScripts(t *testing.T) {
	s := parse(t, `
segments:
  常連: &half {share: 0.5, users: 0.5, deadline_ms: 80, uplift: {deep: [[0, 1], [10, 3]]}}
  <b>: {<<: *half, deadline_ms: 40}
`)
	if s.Segments[s.SegmentIndex("<b>")].DeadlineMs != 40 || s.Segments[s.SegmentIndex("常連")].Uplift.At(Deep, 5*time.Second) != 2 {
		t.Errorf("%+v", s.Segments)
	}
}

func TestErrorsNameTheLineAndTheField(t *testing.T) {
	event := func(e string) string { return "events:\n  - {at_s: 1, kind: budget, share: 1}\n  - {" + e + "}" }
	check := func(c string) string { return "expect:\n  checks:\n    - {" + c + "}" }
	for fields, want := range map[string]string{
		"warmup: 3":                       "line 4: warmup: unknown field",
		"warmup_s: 60":                    "line 4: warmup_s:",
		"warmup_s: soon":                  "line 4: warmup_s: must be a number",
		"warmup_s: .nan":                  "line 4: warmup_s:",
		"warmup_s:":                       "line 4: warmup_s: has no value",
		"seed: -1":                        "line 4: seed:",
		"seed: 1.5":                       "line 4: seed: must be a whole number",
		"name: again":                     "line 4:",
		"traffic: 3":                      "line 4: traffic:",
		"traffic:\n  burst: {factr: 2}":   "line 5: traffic.burst.factr: unknown field",
		"traffic:\n  load: [[5,1],[2,1]]": "line 5: traffic.load: a curve",
		"traffic:\n  load: high":          "line 5: traffic.load: a curve",
		"traffic:\n  load: -1":            "line 5: traffic.load:",
		"traffic: {load: [1, 2}":          "line 4:",
		"---\nname: second":               "line 5: a second document",

		"service: {max_parallel_parts: 2.5}":                                   "line 4: service.max_parallel_parts: must be a whole number",
		"service: {cost: {turbo: {light: 1}}}":                                 "line 4: service.cost.turbo: unknown field",
		"fleet: {serving: 0.5, feature: 0.2, opportunistic: 0.1}":              "line 4: fleet: the shares add up to 0.8",
		"value: {outcome_delay_s: [3]}":                                        "line 4: value.outcome_delay_s:",
		"segments:\n  a: {share: 1, users: 1, uplift: {deep: 1}}":              "line 5: segments.a.deadline_ms: is required",
		"segments:\n  a: {share: 1, users: 1, deadline_ms: 9, uplift: {x: 1}}": "line 5: segments.a.uplift.x: unknown field",
		"groups:\n  a: {pool: gpus, fraction: 1}":                              `line 5: groups.a.pool: "gpus"`,
		"groups:\n  relay: {pool: serving, fraction: 1}":                       "line 5: groups.relay: is already",

		event("at_s: 1, kind: meteor"):                                       `line 6: events[1].kind: "meteor"`,
		event("at_s: 1, kind: stall, target: [nobody]"):                      `line 6: events[1].target: "nobody"`,
		event("at_s: 1, kind: stall, target: serving"):                       "line 6: events[1].target:",
		event("at_s: 1, kind: stall, target: [serving], notice_ms: 0"):       "line 6: events[1].notice_ms: is not a field of a stall event",
		event("at_s: 1, kind: budget"):                                       "line 6: events[1].share: is required",
		event("at_s: 1, kind: reclaim, target: [serving], how: kill"):        `line 6: events[1].how: "kill"`,
		event("at_s: 1, kind: cost, resource: disk, factor: 2"):              `line 6: events[1].resource: "disk"`,
		event("at_s: 1, kind: cost, resource: light, factor: 2, plans: [x]"): `line 6: events[1].plans[0]: "x"`,
		event("at_s: 1, kind: disk, target: [relay], full: true"):            "line 6: events[1].target:",
		event("at_s: 9, until_s: 5, kind: budget, share: 1"):                 "line 6: events[1].until_s:",
		event("at_s: 99, kind: budget, share: 1"):                            "line 6: events[1].at_s:",
		event("id: a, after: a, kind: budget, share: 1"):                     "line 6: events[1].after: leads round",
		event("after: b, kind: budget, share: 1"):                            "line 6: events[1].after: no event",

		check("metric: joy, window_s: [1, 2], min: 0"):                      `line 6: expect.checks[0].metric: "joy"`,
		check("metric: harvest, window_s: [1, 2]"):                          "line 6: expect.checks[0].max:",
		check("metric: overshoot, window_s: [1, 2], max: 1"):                "line 6: expect.checks[0].reference_s:",
		check("metric: coverage, window_s: [1, 2], max: 1, segment: ghost"): "line 6: expect.checks[0].segment:",
		"expect: {promises: {speed: hold}}":                                 "line 4: expect.promises.speed:",
		"story: " + strings.Repeat("x", MaxBytes):                           "at most 256 KiB",
	} {
		if _, err := Parse([]byte(head + fields)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q:\n got %v\nwant %s", fields, err, want)
		}
	}
	for text, want := range map[string]string{"": "empty", "# nothing": "empty", "schema: 2": "line 1: schema:", "schema: 1": "name: is required", "just words": "line 1:"} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, name := range scenarios.Names() {
		text, _ := scenarios.Text(name)
		f.Add(text)
	}
	f.Add([]byte(head + "a: &a [*a]\nb: &b {<<: *b}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse(text)
		if err != nil {
			return
		}
		fleet, err := s.Size(Shape{Hosts: 25}, s.Seed)
		if err != nil {
			return
		}
		for _, o := range fleet.Timeline(nil) {
			if o.Start < 0 || o.End < o.Start || o.Describe() == "" {
				t.Errorf("occurrence %+v", o)
			}
		}
	})
}

func TestProseInBracesMayHaveCommas(t *testing.T) {
	c := parse(t, "expect: {checks: [{why: one, two, and three, metric: harvest, window_s: [0, 1], min: 0}]}").Expect.Checks[0]
	if c.Why != "one, two, and three" || c.Metric != Harvest {
		t.Errorf("%+v", c)
	}
}
