//go:build !race

// These tests judge some dozens of runs, which takes minutes under the race detector.

package check

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

func TestANullRunWithinChanceWaivesNothing(t *testing.T) {
	for every, want := range map[int]bool{98: false, 50: true} {
		j := new(Judge)
		for range leastPairs {
			p := weather{}.pair(steadily(1), false, rand.New(rand.NewPCG(1, 1)))
			l := &p.latency
			l.windows = l.windows[:1]
			for i := range l.control {
				if l.control[i], l.treated[i] = 10_000, 10_000; i%every == 0 {
					l.treated[i] = 20_000
				}
			}
			j.pairs = append(j.pairs, p)
		}
		if found := j.pattern(false); found.repeat == "" || found.repeats() != want {
			t.Errorf("with one request in %d slow: %+v", every, found)
		}
	}
}

// noisyRig holds toy runs of one build on one machine.
type noisyRig struct {
	*testing.T
	dir   string
	toys  []*toy
	clock time.Time
}

// stall slows the requests of some seconds.
func stall(rows []raw.Request, atS, lengthS float64) {
	for i := range rows {
		if at := rows[i].Scheduled.Seconds(); atS <= at && at < atS+lengthS {
			rows[i].Latency += 200 * ms
		}
	}
}

// save writes a run of three pairs, and returns its folder.
func (n *noisyRig) save(name string, edit func(pair int, y *toy)) string {
	n.clock = n.clock.Add(time.Hour)
	dir := filepath.Join(n.dir, name)
	for i, y := range n.toys {
		y = y.clone()
		y.run.Build, y.run.Site, y.run.Started = "build", "here", n.clock
		edit(i, y)
		pair := y.pair()
		if y.run.Interleaved {
			pair = interleavedPair(y)
		}
		for _, run := range []*raw.Recording{pair.Control, pair.Treated} {
			if err := run.Save(dir); err != nil {
				n.Fatal(err)
			}
		}
	}
	return dir
}

func withoutExtraWork(y *toy) { y.treated, y.works, y.run.Null = slices.Clone(y.control), nil, true }

// rankOnce has the checker compute each ranking once until the test ends. The test must not be parallel.
func rankOnce(t *testing.T) {
	type key struct {
		ranking.Request
		ranking.Plan
	}
	var mu sync.Mutex
	compute, digests := rank, map[key]uint64{}
	t.Cleanup(func() { rank = compute })
	rank = func(r ranking.Request, plan ranking.Plan) uint64 {
		mu.Lock()
		defer mu.Unlock()
		sum, known := digests[key{r, plan}]
		if !known {
			sum = compute(r, plan)
			digests[key{r, plan}] = sum
		}
		return sum
	}
}

func TestEachConditionIsNeededToPutARunDownToTheMachine(t *testing.T) {
	slowtest.Sweep(t)
	rankOnce(t)
	n := &noisyRig{T: t, dir: t.TempDir(), clock: time.Unix(1e9, 0)}
	for pair := range leastPairs {
		n.toys = append(n.toys, newToy(t, "{schema: 1, name: toy, duration_s: 60, warmup_s: 1, traffic: {load: 0.1}}", 25, pair, raw.Burn))
		n.toys[pair].records = nil
	}
	inPair := func(which int, edit func(*toy)) func(int, *toy) {
		return func(pair int, y *toy) {
			if pair == which || which < 0 {
				edit(y)
			}
		}
	}
	const every = -1
	once := inPair(0, func(y *toy) { stall(y.treated, 10, 0.6) })
	twice := func(pair int, y *toy) { stall(y.treated, 10, 0.3*float64(min(pair, 1))) }
	null := func(name string, edit func(int, *toy)) string {
		return n.save(name, func(pair int, y *toy) { withoutExtraWork(y); edit(pair, y) })
	}
	all := Companions{
		Null:        null("null", inPair(1, func(y *toy) { stall(y.treated, 30, 0.6) })),
		Interleaved: n.save("interleaved", inPair(every, func(y *toy) { y.run.Interleaved = true })),
		Simulated:   n.save("simulated", inPair(every, func(y *toy) { y.run.Mode = raw.Simulated })),
	}
	quietNull := null("quiet", func(int, *toy) {})
	repeatingNull := null("repeating", func(pair int, y *toy) { once(pair, y); stall(y.control, 30, 0.4) })
	but := func(edit func(*Companions)) Companions {
		c := all
		edit(&c)
		return c
	}
	for name, c := range map[string]struct {
		run        func(int, *toy)
		companions Companions
		unmet      string
	}{
		"like the null run": {once, all, ""},
		"like its controls": {func(pair int, y *toy) { once(pair, y); stall(y.control, 30+10*float64(pair), 0.25) }, but(func(c *Companions) { c.Null = "" }), ""},
		"alone":             {once, Companions{}, "machine does"},
		"a quiet machine":   {once, but(func(c *Companions) { c.Null = quietNull }), "machine does"},
		"twice":             {twice, all, "repeat"},
		"twice, waived":     {twice, but(func(c *Companions) { c.Null, c.Standard = repeatingNull, n.save("standard", func(int, *toy) {}) }), ""},
		"no standard rig":   {twice, but(func(c *Companions) { c.Null = repeatingNull }), "repeat"},
		"a failed standard": {twice, but(func(c *Companions) { c.Null, c.Standard = repeatingNull, n.save("failed", twice) }), "repeat"},
		"a failure too":     {func(pair int, y *toy) { once(pair, y); y.treated[0].Status = "boom" }, all, "weighed"},
		"a failed simulation": {once, but(func(c *Companions) {
			c.Simulated = n.save("failed simulation", func(pair int, y *toy) { once(pair, y); y.run.Mode = raw.Simulated })
		}), "simulator"},
		"an idle interleaved run": {once, but(func(c *Companions) {
			c.Interleaved = n.save("idle", inPair(every, func(y *toy) { withoutExtraWork(y); y.run.Null, y.run.Interleaved = false, true }))
		}), "interleaved"},
	} {
		dir := n.save("run "+name, c.run)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, err := DirWith(c.companions, dir)
			if err != nil {
				t.Fatal(err)
			}
			unmet := slices.IndexFunc(r.Noise.Conditions, func(c report.Condition) bool { return !c.Met })
			if c.unmet == "" && unmet >= 0 || c.unmet != "" && (unmet < 0 || !strings.Contains(r.Noise.Conditions[unmet].Name, c.unmet)) ||
				r.ExitCode() != 1 || (r.Harvest > 0) != (c.unmet == "") || strings.Contains(r.Headline(), "no harm found above this noise") != (name == "twice, waived") {
				t.Errorf("%s Harvest %v: %+v", r.Headline(), r.Harvest, *r.Noise)
			}
		})
	}

	dir := n.save("run", once)
	for says, c := range map[string]Companions{
		"beforehand":        {Null: null("late", once)},
		"with --null":       {Null: all.Interleaved},
		"with --interleave": {Interleaved: all.Null},
		"simulation":        {Simulated: all.Interleaved},
		"build":             {Interleaved: n.save("rebuilt", inPair(every, func(y *toy) { y.run.Interleaved, y.run.Build = true, "other" }))},
	} {
		if _, err := DirWith(c, dir); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: got %v", says, err)
		}
	}
	if _, err := DirWith(all, dir); err != nil {
		t.Fatal(err)
	}
	if r, err := Dir(dir); err != nil || !r.Noise.PutDownToMachine || !r.P99Ratio.Interleaved.Known() {
		t.Errorf("the folder forgot its companions: %v", err)
	}
	if _, err := DirWith(Companions{Null: quietNull}, dir); err == nil || !strings.Contains(err.Error(), "only the first") {
		t.Errorf("a second null run: %v", err)
	}
}
