package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/goccy/go-yaml/ast"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/meter"
)

const (
	maxFaults   = 10
	maxNumber   = 1e15
	maxDuration = time.Hour
)

// checker turns text into values, and collects the faults that it finds.
type checker struct {
	how    reading
	root   ast.Node
	faults []error
}

func (c *checker) fail(at path, format string, args ...any) {
	if len(c.faults) < maxFaults {
		line, _ := at.line(c.root)
		c.faults = append(c.faults, &Error{Line: line, Field: at.String(), Problem: fmt.Sprintf(format, args...)})
	}
}

// given reports whether an optional value is there. An empty one is refused,
// because taking the default for users would mean everybody.
func (c *checker) given(at path, t text) bool {
	if t.value == "" {
		if _, written := at.line(c.root); written {
			c.fail(at, "the value is missing")
		}
	}
	return t.value != ""
}

func (c *checker) name(at path, name string) string {
	switch {
	case spelling.Key(name) == "":
		c.fail(at, "a name is needed")
	case max(len(name), len(spelling.Key(name))) > meter.MaxName:
		c.fail(at, "the name is %d bytes, and the limit is %d", len(name), meter.MaxName)
	case strings.ContainsFunc(name, func(r rune) bool { return unicode.IsControl(r) || r == unicode.ReplacementChar }):
		c.fail(at, "the name %q has a control or replacement character", name)
	}
	return name
}

// names returns a map's keys, checked and sorted.
func names[V any](c *checker, at path, m map[string]V, limit int) []string {
	if len(m) > limit {
		c.fail(at, "there are %d, and the limit is %d", len(m), limit)
		return nil
	}
	keys := slices.Sorted(maps.Keys(m))
	slices.SortStableFunc(keys, func(a, b string) int { return strings.Compare(spelling.Key(a), spelling.Key(b)) })
	for i, k := range keys {
		if c.name(at.to(k), k); i > 0 && spelling.Same(k, keys[i-1]) {
			c.fail(at.to(k), "%q is there too, and letter case does not tell names apart", keys[i-1])
		}
	}
	return keys
}

// bare is a word or a unit as it is compared: in lower case, with no space around it.
func bare(s string) string { return strings.ToLower(strings.TrimSpace(s)) }

func (c *checker) oneOf(at path, t text, allowed ...string) int {
	i := slices.Index(allowed, bare(t.value))
	if i < 0 {
		c.fail(at, "want one of %s, not %q", strings.Join(allowed, ", "), t.value)
	}
	return i
}

var flags = map[string]bool{"true": true, "yes": true, "on": true, "false": false, "no": false, "off": false}

func (c *checker) flag(at path, t text) bool {
	set, known := flags[bare(t.value)]
	if c.given(at, t) && !known {
		c.fail(at, "want true or false, not %q", t.value)
	}
	return set
}

// multipliers has no m, which could be a million or a thousandth.
var multipliers = map[byte]float64{'k': 1e3, 'K': 1e3, 'M': 1e6, 'G': 1e9}

// parseNumber reads a number that is not negative, with an optional k, M or G.
func parseNumber(s string) (float64, bool) {
	scale := 1.0
	if s = strings.TrimSpace(s); s != "" && multipliers[s[len(s)-1]] != 0 {
		scale, s = multipliers[s[len(s)-1]], s[:len(s)-1]
	}
	x, err := strconv.ParseFloat(strings.TrimSpace(s), 64)
	x *= scale
	return x, err == nil && x >= 0 && x <= maxNumber
}

func (c *checker) number(at path, t text) float64 {
	x, ok := parseNumber(t.value)
	if !ok {
		c.fail(at, "want a number from 0 to %g, not %q", maxNumber, t.value)
	}
	return x
}

func (c *checker) rate(at path, t text) float64 {
	number, per, _ := strings.Cut(t.value, "/")
	x, ok := parseNumber(number)
	if !ok || shortUnit(bare(per)) != "s" {
		c.fail(at, "want a rate such as 500/s or 20M/s, not %q", t.value)
	}
	return x
}

// percent returns a share, where 100% is 1.
func (c *checker) percent(at path, t text, most float64) float64 {
	number, marked := strings.CutSuffix(strings.TrimSpace(t.value), "%")
	x, ok := parseNumber(number)
	if !ok || !marked || x > most*100 {
		c.fail(at, "want a percentage from 0%% to %g%%, not %q", most*100, t.value)
	}
	return x / 100
}

var longUnits = map[string]string{"usec": "us", "microsecond": "us", "msec": "ms", "millisecond": "ms", "sec": "s", "second": "s"}

// shortUnit spells a unit of time as [time.ParseDuration] does.
func shortUnit(unit string) string { return cmp.Or(longUnits[strings.TrimSuffix(unit, "s")], unit) }

func (c *checker) duration(at path, t text) time.Duration {
	written := bare(t.value)
	number := strings.TrimRightFunc(written, unicode.IsLetter)
	d, err := time.ParseDuration(strings.TrimSpace(number) + shortUnit(written[len(number):]))
	if err != nil || d < time.Microsecond || d > maxDuration {
		c.fail(at, "want a duration from 1us to 1h, such as 15ms, not %q", t.value)
	}
	return d
}
