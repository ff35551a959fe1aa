package config

import (
	"fmt"
	"strings"
	"testing"
)

func numbered(format string, count int) string {
	entries := make([]string, count)
	for i := range entries {
		entries[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(entries, ", ")
}

// The limits are those in docs/configuration.md.
func TestListsAreTakenUpToTheirLimits(t *testing.T) {
	const (
		pool = "pools: {p: {kind: reserved}}\n"
		plan = "plans: {a: {uses: {p: 1ms}}}\n"
	)
	outcomes := "measure: {outcomes: {" + numbered("n%d: {missing: zero}", 9) + "}}\n"
	for name, c := range map[string]struct {
		file, entry string
		limit       int
	}{
		"plans":      {pool + "plans: {LIST}", "n%d: {uses: {p: 1ms}}", 16},
		"pools":      {"pools: {LIST}\nplans: {a: {uses: {n0: 1ms}}}", "n%d: {kind: reserved}", 16},
		"caps":       {pool + plan + "caps: {LIST}", "n%d: 1/s", 8},
		"stages":     {pool + "plans: {a: {stages: [LIST]}}", "{name: n%d, pool: p, cost: 1ms}", 8},
		"endpoints":  {pool + plan + "endpoints: {LIST}", "n%d: {}", 64},
		"segments":   {pool + plan + "segments: {LIST}", "n%d: {}", 128},
		"guardrails": {pool + outcomes + "plans: {a: {uses: {p: 1ms}, guardrails: {LIST}}}", "n%d: {tolerated_loss: 1}", 8},
	} {
		parse := func(count int) error {
			_, err := Parse([]byte(strings.Replace(c.file, "LIST", numbered(c.entry, count), 1)))
			return err
		}
		if err := parse(c.limit); err != nil {
			t.Errorf("%d %s: %v", c.limit, name, err)
		}
		if err := parse(c.limit + 1); err == nil || !strings.Contains(err.Error(), fmt.Sprint("the limit is ", c.limit)) {
			t.Errorf("%d %s: %v", c.limit+1, name, err)
		}
	}
}

func TestEveryServiceMayHaveAllItsPlansUpToALimitOnStages(t *testing.T) {
	parse := func(last string) error {
		var all strings.Builder
		all.WriteString("pools: {p: {kind: reserved}, q: {kind: reserved}}\nplans:\n")
		for i := 1; i < MaxAllStages; i++ {
			fmt.Fprintf(&all, "  n%d: {service: v%d, uses: {p: 1ms}}\n", i, i/16)
		}
		_, err := Parse([]byte(all.String() + "  n0: {service: v0, uses: " + last + "}\n"))
		return err
	}
	if err := parse("{p: 1ms}"); err != nil {
		t.Error(err)
	}
	if err := parse("{p: 1ms, q: 1ms}"); err == nil || !strings.Contains(err.Error(), "4097 stages in all, and the limit is 4096") {
		t.Errorf("with one more: %v", err)
	}
}

func TestStagesWhoseNamesFitNoReportAreRefusedButStillLoad(t *testing.T) {
	text := func(nameBytes int) []byte {
		name := fmt.Sprintf("%%0%dd", nameBytes-1)
		all, stages := "pools: {p: {kind: reserved}}\nplans:\n", "&all ["+numbered("{name: s"+name+", pool: p, cost: 1ms}", MaxStages)+"]"
		for i := range MaxListed {
			all += fmt.Sprintf("  n"+name+": {service: v%d, stages: %s}\n", i, i/2, stages)
			stages = "*all"
		}
		return []byte(all)
	}
	if _, err := Parse(text(64)); err != nil {
		t.Errorf("the most stages, with names of 64 bytes: %v", err)
	}
	if _, err := Parse(text(65)); err == nil || !strings.Contains(err.Error(), "4096 stages") {
		t.Errorf("with 65: %v", err)
	}
	if _, err := Load(text(128)); err != nil {
		t.Errorf("stored: %v", err)
	}
}
