//go:build linux

package rig

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/scenarios"
)

func TestBadOptionsAreNamedAndChangeNothing(t *testing.T) {
	soon := time.Now().Add(time.Hour)
	for want, edit := range map[string]func(*Options){
		"already holds runs": func(o *Options) { o.Overwrite = false },
		"pairs: -1":          func(o *Options) { o.Pairs = -1 },
		"hosts: 2":           func(o *Options) { o.Shape.Hosts = 2 },
		"choose one":         func(o *Options) { o.Null, o.Bare = true, true },
		"config":             func(o *Options) { o.Config = []byte("plants: {}") },
		"control-from":       func(o *Options) { o.ControlFrom = t.TempDir() },
		"index: 2":           func(o *Options) { o.Machines = Machines{Addrs: []string{"a", "b"}, Index: 2, Start: soon} },
		"has passed":         func(o *Options) { o.Machines = Machines{Addrs: []string{"a"}, Start: time.Unix(1, 0)} },
		"not on loopback":    func(o *Options) { o.Machines = Machines{Addrs: []string{"a.example"}, Start: soon} },
		"further apart":      func(o *Options) { o.Machines = Machines{Addrs: []string{"127.0.0.1", "127.0.0.1:10001"}, Start: soon} },
	} {
		o := Options{Scenario: load(t, "steady"), Shape: scenario.Shape{Hosts: 6}, Timed: true, Out: t.TempDir(), Overwrite: true}
		earlier := filepath.Join(o.Out, "pair-0")
		if err := os.Mkdir(earlier, 0o755); err != nil {
			t.Fatal(err)
		}
		edit(&o)
		_, err := Run(t.Context(), o)
		if _, bad := errors.AsType[BadInput](err); !bad || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want bad input with %q", err, want)
		}
		if _, err := os.Stat(earlier); err != nil {
			t.Errorf("%s: the earlier run is gone", want)
		}
	}
}

func TestShortenKeepsWhatFitsAndSaysSo(t *testing.T) {
	for _, name := range scenarios.Names() {
		if _, err := Shorten(load(t, name), 12.5); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	s, err := Shorten(load(t, "mass-reclaim"), 50)
	if err != nil {
		t.Fatal(err)
	}
	if s.DurationS != 50 || s.WarmupS != 25 || len(s.Events) != 1 || len(s.Expect.Checks) != 2 || !strings.HasPrefix(s.Story, "Not a standard run") {
		t.Errorf("got:\n%s", s.Source)
	}
}
