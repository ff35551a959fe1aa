package swarm

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

var partArgs = []string{"swarm-part"}

func TestMain(m *testing.M) {
	slowtest.AssumeCalm()
	if !slices.Equal(os.Args[1:], partArgs) {
		os.Exit(m.Run())
	}
	if err := Part(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func TestSmallSwarmHearsOfAStall(t *testing.T) {
	slowtest.Sweep(t)
	if runtime.GOOS != "linux" {
		t.Skip("the lab needs Linux")
	}
	figures, err := Run(t.Context(), Options{Clients: 20, Gates: 10, Steady: time.Second, Steps: []string{"stall"}, PartArgs: partArgs})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"until every client has renewed", "leader: memory", "from their return until every client lists one"} {
		if !slices.ContainsFunc(figures, func(f Figure) bool { return f.Name == name && f.Value > 0 }) {
			t.Errorf("no %q among %v", name, figures)
		}
	}
}

// The steps themselves fail if a cap is passed, a confirmed stop is untrue or a lease outlives its bound.
func TestStandInsKeepThePromisesThroughEveryStep(t *testing.T) {
	if slowtest.Sweep(t); runtime.GOOS != "linux" {
		t.Skip("the lab needs Linux")
	}
	t.Parallel()
	figures, err := Run(t.Context(), Options{Clients: 400, Gates: 200, Relays: 4, StandIns: true, Steady: time.Second, PartArgs: partArgs})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(figures, func(f Figure) bool { return f.Name == "use of the cap, busiest second" && f.Value > 0.5 }) {
		t.Errorf("the cap was never put to the test: %v", figures)
	}
}

func TestBadOptionsAreRefusedByName(t *testing.T) {
	for field, o := range map[string]Options{
		"clients": {Gates: 10},
		"gates":   {Clients: 1},
		"relays":  {Clients: 1, Gates: 10, Relays: 1},
		"records": {Clients: 1, Gates: 10, Records: -1},
		"steady":  {Clients: 1, Gates: 10},
		"steps":   {Steps: []string{"dance"}},
	} {
		if _, err := Run(t.Context(), o); err == nil || !strings.HasPrefix(err.Error(), field) {
			t.Errorf("%s: %v", field, err)
		}
	}
}
