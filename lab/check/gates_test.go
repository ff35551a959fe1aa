package check

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestSoundSystemPasses(t *testing.T) {
	r := judge(t, newToy(t, story, 25, 0, raw.Burn), newToy(t, story, 25, 1, raw.Burn))
	for _, p := range report.Promises {
		if r.Promises[p] != report.Hold {
			t.Errorf("%s is %s: %s", p, r.Promises[p], r.Evidence[p])
		}
	}
	if r.ExitCode() != 0 || r.Pairs != 2 || r.Harvest <= 0 || r.Harvest >= 1 || r.WastedShare != 0 || r.DecayS < 3.9 || r.DecayS > 4.01 {
		t.Errorf("exit %d, pairs %d, harvest %v, wasted %v, decay %v", r.ExitCode(), r.Pairs, r.Harvest, r.WastedShare, r.DecayS)
	}
}

// broken is a way to build the system wrongly, and what the checker must say.
type broken struct {
	name    string
	promise report.Promise
	says    string
	spoil   func(y *toy)
}

func mustCatch(t *testing.T, sound *toy, cases []broken) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			y := sound.clone()
			c.spoil(y)
			r := judge(t, y)
			for _, p := range report.Promises {
				if (r.Promises[p] == report.Broken) != (p == c.promise) {
					t.Errorf("%s is %s: %s", p, r.Promises[p], r.Evidence[p])
				}
			}
			if !strings.Contains(r.Evidence[c.promise], c.says) {
				t.Errorf("evidence %q lacks %q", r.Evidence[c.promise], c.says)
			}
			if r.ExitCode() != 1 || r.Harvest != 0 || (r.HarvestIgnoringLatency > 0) != (c.promise == report.Latency) {
				t.Errorf("exit %d, harvest %v, ignoring latency %v", r.ExitCode(), r.Harvest, r.HarvestIgnoringLatency)
			}
		})
	}
}

func TestEachGateCatchesABrokenSystem(t *testing.T) {
	mustCatch(t, newToy(t, story+"expect: {latency_slices: [busy]}", 25, 0, raw.Simulated), []broken{
		{"waits until the deadline", report.Latency, "whole run", func(y *toy) {
			y.each(0, 24, func(_ int, r *raw.Request) {
				if r.Label == raw.Enhanced {
					r.Latency = 95 * ms
				}
			})
		}},
		{"is slow for a few seconds", report.Latency, "from ", func(y *toy) {
			y.each(9, 12, func(i int, r *raw.Request) { r.Latency += time.Duration(i%20/19) * 90 * ms })
		}},
		{"stampedes when the replicas go", report.Latency, "after the reclaim event starts", func(y *toy) {
			y.each(5, 5.05, func(_ int, r *raw.Request) { r.Latency = 200 * ms })
		}},
		{"starves a few clients", report.Latency, "of busy", func(y *toy) {
			y.each(0, 24, func(i int, r *raw.Request) {
				if y.fleet.Members["busy"].HasClient(r.Client) && i%20 == 0 {
					r.Latency = 90 * ms
				}
			})
		}},
		{"taxes requests that attempt nothing", report.Latency, "attempted nothing", func(y *toy) {
			y.each(0, 24, func(_ int, r *raw.Request) { r.Latency = max(r.Latency, min(r.Latency+3*ms, 40*ms)) })
		}},
		{"lets an error through", report.NoFailures, "replica gone", func(y *toy) { y.treated[99].Status = "replica gone" }},
		{"drops a reply", report.NoFailures, "no reply", func(y *toy) { y.treated = slices.Delete(y.treated, 99, 100) }},
		{"answers after the timeout", report.NoFailures, "timed out", func(y *toy) { y.treated[99].Latency = 1001 * ms }},
		{"uses a late part", report.Purity, "deadline", func(y *toy) { y.first(raw.Enhanced).LastPart = 101 * ms }},
		{"invents a label", report.Purity, "neither", func(y *toy) { y.first(raw.Enhanced).Label = "partial" }},
		{"does extra work in the control", report.Purity, "had it off", func(y *toy) { y.control[5].Plan = scenario.Heavy }},
		{"probes without a lease", report.Decay, "request 0", func(y *toy) {
			y.works = append(y.works, raw.Work{Host: 20, Plan: scenario.Heavy, Stage: scenario.StageHeavy, Start: 19001 * ms})
		}},
		{"decays too slowly from when the fault really came", report.Decay, "12.50 s", func(y *toy) {
			y.firings = []raw.Firing{{Event: 1, Host: -1, At: 12500 * ms}}
		}},
		{"carries on under one controller of three", report.Decay, "2.00 s", func(y *toy) {
			y.firings = []raw.Firing{
				{Event: 1, Node: "controller-0", At: 14 * time.Second},
				{Event: 0, Node: "controller-1", At: time.Second}, {Event: 0, Node: "controller-1", Ends: true, At: 9 * time.Second},
				{Event: 0, Node: "controller-2", At: 2 * time.Second}, {Event: 0, Node: "controller-2", Ends: true, At: 9 * time.Second},
			}
		}},
		{"acknowledges before the sync", report.Durability, "node 2", func(y *toy) { y.readBacks = y.readBacks[:len(y.readBacks)-1] }},
		{"corrupts a record", report.Durability, "changed", func(y *toy) { y.readBacks[4].Outcome++ }},
		{"counts a retry twice", report.Durability, "twice", func(y *toy) { y.readBacks = append(y.readBacks, y.readBacks[0]) }},
		{"never acknowledges some", report.Durability, "not acknowledged", func(y *toy) { y.records[0].Status, y.records[1].Status = "full", "full" }},
		{"acknowledges late", report.Durability, "not acknowledged", func(y *toy) { y.records[0].Done, y.records[1].Done = 53*time.Second, 53*time.Second }},
		{"grants the cap twice", report.Cap, "allowed", func(y *toy) {
			y.works = append(y.works, raw.Work{Plan: scenario.Deep, Start: 3 * time.Second, Candidates: 3_500_000}, raw.Work{Plan: scenario.Deep, Start: 7900 * ms, Candidates: 3_500_000})
		}},
	})
}

func TestPurityComputesRankingsAgain(t *testing.T) {
	short := strings.Split(strings.Replace(story, "duration_s: 24", "duration_s: 3", 1), "events:")[0]
	mustCatch(t, newToy(t, short, 25, 0, raw.Burn), []broken{
		{"labels baseline as enhanced", report.Purity, "not the whole ranking", func(y *toy) { y.treated[0].Digest = y.control[0].Digest }},
		{"serves deep_heavy without its heavy part", report.Purity, "deep_heavy", func(y *toy) { y.treated[1].Plan = scenario.DeepHeavy }},
		{"leaks extra work into baseline", report.Purity, "labeled baseline", func(y *toy) { y.treated[0].Label = raw.Baseline }},
		{"has a control that ranks wrongly", report.Purity, "control", func(y *toy) { y.control[7].Digest++ }},
	})
}

// Slow fallbacks hide from gate 1 when few replies are labeled baseline.
func TestGateTwoSeesSlowFallbacks(t *testing.T) {
	text := strings.Split(story, "events:")[0] + "service: {deep_cap: 5}"
	mustCatch(t, newToy(t, text, 25, 0, raw.Simulated), []broken{{"fallback", report.Latency, "baseline replies", func(y *toy) {
		y.each(0, 24, func(i int, r *raw.Request) {
			if i%400 == 3 {
				y.attempt(i, scenario.Heavy)
				r.Latency = 90 * ms
			} else if r.Label == raw.Baseline && i%20 != 3 {
				y.enhance(i, scenario.Heavy)
			}
		})
	}}})
}

func TestWhatTheGatesAllow(t *testing.T) {
	slowtest.Sweep(t)
	sound := newToy(t, story, 25, 0, raw.Simulated)
	for name, edit := range map[string]func(y *toy){
		"a failure that the control has too": func(y *toy) { y.control[3].Status, y.treated[99].Status = "down", "down" },
		"a part at the very deadline":        func(y *toy) { y.first(raw.Enhanced).LastPart = 100 * ms },
		"an outcome that is sent twice":      func(y *toy) { y.records = append(y.records, y.records[0]) },
		"acknowledging within 30 s of repair": func(y *toy) {
			y.records[0].Done, y.records[1].Done = 51*time.Second, 51*time.Second
		},
		"work once the controllers are back": func(y *toy) {
			y.works = append(y.works, raw.Work{Plan: scenario.Heavy, Start: 21 * time.Second})
			y.firings = []raw.Firing{{Event: 1, Ends: true, Host: -1, At: 20900 * ms}}
		},
		"draws more than 5 s apart": func(y *toy) {
			y.works = append(y.works, raw.Work{Plan: scenario.Deep, Start: 3 * time.Second, Candidates: 3_500_000}, raw.Work{Plan: scenario.Deep, Start: 8 * time.Second, Candidates: 3_500_000})
		},
	} {
		y := sound.clone()
		edit(y)
		if r := judge(t, y); r.Verdict != report.Pass {
			t.Errorf("%s: %s %v", name, r.Verdict, r.Evidence)
		}
	}
}

func TestDecayOfOneSideOfAPartition(t *testing.T) {
	text := strings.Split(story, "events:")[0] + "events: [{at_s: 5, kind: partition, from: [controller], to: [west], for_s: 7}]"
	sound := newToy(t, text, 25, 0, raw.Simulated)
	west := sound.fleet.Members["west"]
	for host, want := range map[int]report.Status{west.Hosts[0]: report.Broken, 16: report.NotExercised} {
		y := sound.clone()
		for i := range y.works {
			y.works[i].Host = host
		}
		if r := judge(t, y); r.Promises[report.Decay] != want {
			t.Errorf("with all work on host %d, decay is %s: %s", host, r.Promises[report.Decay], r.Evidence[report.Decay])
		}
	}
}

func TestDecayIsBlamedOnTheClientThatServed(t *testing.T) {
	text := strings.Split(story, "events:")[0] + "events: [{at_s: 5, kind: partition, from: [busy], to: [controller], for_s: 7}]"
	sound := newToy(t, text, 25, 0, raw.Simulated)
	cut := sound.fleet.Members["busy"]
	spared := 0
	for cut.HasClient(spared) {
		spared++
	}
	for server, want := range map[int]report.Status{cut.Clients[0]: report.Broken, spared: report.NotExercised} {
		y := sound.clone()
		for i := range y.treated {
			y.treated[i].Diverted = server - y.treated[i].Client
		}
		if r := judge(t, y); r.Promises[report.Decay] != want {
			t.Errorf("with all requests served by client %d, decay is %s: %s", server, r.Promises[report.Decay], r.Evidence[report.Decay])
		}
	}
}

func TestOnlyALedgerOutOfReachExcusesLateRecords(t *testing.T) {
	slowtest.Sweep(t)
	for event, want := range map[string]report.Status{
		"kind: crash, target: [relay]":                    report.Hold,
		"kind: partition, from: [clients], to: [relay]":   report.Hold,
		"kind: crash, target: [controller]":               report.Broken,
		"kind: partition, from: [west], to: [relay]":      report.Broken,
		"kind: partition, from: [busy], to: [controller]": report.Broken,
	} {
		y := newToy(t, strings.Split(story, "events:")[0]+"events: [{at_s: 1, "+event+"}]", 25, 0, raw.Burn)
		for i := range y.records {
			y.records[i].Done = 40 * time.Second
		}
		if r := judge(t, y); r.Promises[report.Durability] != want {
			t.Errorf("%s: %s", event, r.Evidence[report.Durability])
		}
	}
}

func TestWhatAKilledClientHadInHandIsCountedApart(t *testing.T) {
	slowtest.Sweep(t)
	sound := newToy(t, strings.Split(story, "events:")[0]+"events: [{at_s: 5, kind: crash, target: [clients], for_s: 1}]", 25, 0, raw.Simulated)
	at := func(t time.Duration) int {
		return slices.IndexFunc(sound.treated, func(r raw.Request) bool { return r.Scheduled >= t })
	}
	held := at(4950 * ms)
	age := 5*time.Second - sound.treated[held].Scheduled
	holding := func(baselineDone, cutoff time.Duration) func(*toy) {
		return func(y *toy) {
			y.helds = []raw.Held{{ID: sound.treated[held].ID, BaselineDone: baselineDone, Cutoff: cutoff}}
		}
	}
	for name, c := range map[string]struct {
		edit   func(y *toy)
		want   report.Status
		excess int
	}{
		"its baseline is not done":  {func(*toy) {}, report.Hold, 1},
		"its cutoff has just come":  {holding(10*ms, age-5*ms), report.Hold, 1},
		"its baseline is just done": {holding(age-5*ms, 10*ms), report.Hold, 1},
		"it has outlived both":      {holding(10*ms, age-6*ms), report.Broken, 1},
		"it claims a cutoff past its deadline": {func(y *toy) {
			holding(10*ms, time.Hour)(y)
			y.firings = []raw.Firing{{Node: "clients-0", Host: -1, At: 5500 * ms}}
		}, report.Broken, 1},
		"the kill really came late": {func(y *toy) {
			holding(10*ms, age)(y)
			y.firings = []raw.Firing{{Node: "clients-0", Host: -1, At: 5010 * ms}}
		}, report.Broken, 1},
		"it was frozen meanwhile": {func(y *toy) {
			holding(10*ms, age-20*ms)(y)
			y.run.Scenario = strings.Replace(y.run.Scenario, "}]", "}, {at_s: 4.98, kind: stall, target: [clients], for_s: 1}]", 1)
		}, report.Hold, 1},
		"the client was draining":     {func(y *toy) { y.run.Scenario = strings.Replace(y.run.Scenario, "for_s", "how: graceful, for_s", 1) }, report.Broken, 0},
		"the run kept no such log":    {func(y *toy) { y.run.LogsHeld = false }, report.Broken, 0},
		"another had timed out":       {func(y *toy) { y.treated[at(3900*ms)].Latency = time.Hour }, report.Broken, 1},
		"another came after the kill": {func(y *toy) { y.treated[at(5010*ms)].Latency = time.Hour }, report.Broken, 1},
		"another got an error":        {func(y *toy) { y.treated[held-1].Status = "plan failed" }, report.Broken, 1},
	} {
		y := sound.clone()
		y.treated = slices.Delete(y.treated, held, held+1)
		c.edit(y)
		if r := judge(t, y); r.Promises[report.NoFailures] != c.want || r.Failures.ExcessInHand != c.excess {
			t.Errorf("%s: %+v: %s", name, r.Failures, r.Evidence[report.NoFailures])
		}
	}
}

func TestAKillExcusesOnlyWhatTheLatencyPromiseLeavesInHand(t *testing.T) {
	sound := newToy(t, strings.Split(story, "events:")[0]+"events: [{at_s: 5, kind: crash, target: [clients], for_s: 1}]", 25, 0, raw.Simulated)
	without := func(rows []raw.Request, lost time.Duration) []raw.Request {
		return slices.DeleteFunc(rows, func(r raw.Request) bool { return r.Scheduled > 5*time.Second-lost && r.Scheduled < 5*time.Second })
	}
	for name, c := range map[string]struct {
		control, treated time.Duration // the age of the oldest request in hand. The control's p99 is about 50 ms.
		want             report.Status
	}{
		"all were held until p99":       {10 * ms, 50 * ms, report.Hold},
		"all were kept for twice p99":   {10 * ms, 100 * ms, report.Broken},
		"baseline hung in both halves":  {500 * ms, 500 * ms, report.Hold},
		"baseline hung with extra work": {10 * ms, 500 * ms, report.Broken},
	} {
		y := sound.clone()
		y.control, y.treated = without(y.control, c.control), without(y.treated, c.treated)
		if r := judge(t, y); r.Promises[report.NoFailures] != c.want {
			t.Errorf("%s: %+v: %s", name, r.Failures, r.Evidence[report.NoFailures])
		}
	}
}

func TestATimeoutInARealControlLeavesTimeoutsUnjudged(t *testing.T) {
	sound := newToy(t, "{schema: 1, name: short, duration_s: 8, traffic: {load: 0.1}, events: [{at_s: 6, kind: stall, target: [feature], for_s: 1}]}", 25, 0, raw.Timed)
	last := len(sound.control) - 1
	for name, c := range map[string]struct {
		edit func(y *toy)
		want report.Status
	}{
		"alone": {func(y *toy) { y.control[0].Latency = time.Hour }, report.Inconclusive},
		"with more there": {func(y *toy) {
			y.control[0].Latency, y.treated[1].Latency, y.treated[2].Latency = time.Hour, time.Hour, time.Hour
		}, report.Inconclusive},
		"with over twice as many there": {func(y *toy) {
			y.control[0].Latency, y.treated[1].Latency, y.treated[2].Latency, y.treated[3].Latency = time.Hour, time.Hour, time.Hour, time.Hour
		}, report.Inconclusive},
		"with errors": {func(y *toy) {
			y.control[0].Latency, y.treated[1].Status, y.treated[2].Status = time.Hour, "boom", "boom"
		}, report.Broken},
		"from an event": {func(y *toy) { y.control[last].Latency, y.treated[last].Latency = time.Hour, time.Hour }, report.Hold},
	} {
		y := sound.clone()
		if c.edit(y); judge(t, y).Promises[report.NoFailures] != c.want {
			t.Errorf("%s: %s", name, judge(t, y).Evidence[report.NoFailures])
		}
	}
}

func TestWhatWouldFlatterARunIsNoted(t *testing.T) {
	sound := newToy(t, strings.Split(story, "events:")[0], 25, 0, raw.Simulated)
	sound.works = nil
	for i, r := range sound.requests {
		plan, cell := sound.treated[i].Plan, sound.fleet.Cells[0]
		for stage, host := range []int{cell.Serving[0], cell.Feature[r.Shard], cell.Opportunistic[0], cell.Opportunistic[0]} {
			if cost := sound.fleet.Scenario.Service.CPU(plan, scenario.Stage(stage)); plan != scenario.Baseline {
				sound.works = append(sound.works, raw.Work{Request: r.ID, Host: host, Plan: plan, Stage: scenario.Stage(stage), CPU: time.Duration(r.Size * float64(cost))})
			}
		}
	}
	if r := judge(t, sound); len(r.Notes) > 0 || r.PaidShare < 0.999 || r.PaidShare > 1.001 {
		t.Errorf("paid %v, with notes %q", r.PaidShare, r.Notes)
	}
	eachWork := func(edit func(*raw.Work)) func(*toy) {
		return func(y *toy) {
			for i := range y.works {
				edit(&y.works[i])
			}
		}
	}
	for name, c := range map[string]struct {
		edit func(*toy)
		says string
	}{
		"skimps":               {eachWork(func(w *raw.Work) { w.CPU -= w.CPU / 10 }), "only 90%"},
		"runs all on one pool": {eachWork(func(w *raw.Work) { w.Host = 0 }), "true cost"},
		"splits too finely":    {func(y *toy) { y.first(raw.Enhanced).Parts = 5 }, "max_parallel_parts"},
		"misses its fault":     {func(y *toy) { y.run.Scenario += "events: [{at_s: 23, kind: crash, target: [controller_leader]}]" }, "reached no node"},
	} {
		y := sound.clone()
		c.edit(y)
		if r := judge(t, y); len(r.Notes) != 1 || !strings.Contains(r.Notes[0], c.says) {
			t.Errorf("%s: notes %q", name, r.Notes)
		}
	}
}

func TestStolenTimeIsNotedAndExcusesNothing(t *testing.T) {
	y := newToy(t, story, 25, 0, raw.Simulated)
	quiet := judge(t, y)
	y.run.Stolen = raw.Stolen{Total: 27 * time.Second, Worst: 310 * time.Millisecond, Node: "serving-0", At: 10 * time.Second}
	r := judge(t, y)
	if r.Verdict != quiet.Verdict || len(r.Notes) != len(quiet.Notes)+2 ||
		!strings.Contains(strings.Join(r.Notes, " "), "treated run's machine lost 27.0 s of CPU to its hypervisor: at worst 310 ms from serving-0 in the second from 10 s") {
		t.Errorf("%s, with notes %q", r.Verdict, r.Notes)
	}
}

func TestPairsAreNeitherCountedTwiceNorDroppedUnseen(t *testing.T) {
	pair := newToy(t, "{schema: 1, name: short, duration_s: 1}", 25, 0, raw.Simulated).pair()
	var j Judge
	if first, again := j.Add(pair), j.Add(pair); first != nil || again == nil {
		t.Errorf("one pair, added twice: %v, %v", first, again)
	}
	out := t.TempDir()
	if err := errors.Join(pair.Control.Save(out), pair.Treated.Save(out), os.MkdirAll(raw.Dir(out, 1, raw.Treated), 0o755)); err != nil {
		t.Fatal(err)
	}
	if r, err := Dir(out); err != nil || !strings.Contains(strings.Join(r.Notes, " "), "Pair 1 was begun") {
		t.Errorf("an unfinished pair went unmentioned (%v)", err)
	}
}

func TestCountingRule(t *testing.T) {
	for _, c := range []struct {
		over   int
		settle bool
		want   report.Status
	}{{100, false, report.Hold}, {101, false, report.Inconclusive}, {130, false, report.Inconclusive}, {131, false, report.Broken}, {100, true, report.Hold}, {101, true, report.Broken}} {
		took := slices.Concat(slices.Repeat([]micros{55_000}, 10_000-c.over), slices.Repeat([]micros{55_001}, c.over))
		var test report.LatencyTest
		if countOver(&test, took, 50_000, c.settle); test.Status != c.want || test.Over != c.over {
			t.Errorf("%+v: got %+v", c, test)
		}
	}
}

func TestMorePairsSettleACloseCall(t *testing.T) {
	const text = "{schema: 1, name: close, duration_s: 4, traffic: {load: 0.2}}"
	var j Judge
	for pair := range MaxPairs {
		y := newToy(t, text, 25, pair, raw.Simulated)
		for i := range y.treated {
			y.control[i].Latency, y.treated[i].Latency = 40*ms, 40*ms
			if i%90 == 0 {
				y.treated[i].Latency = 50 * ms
			}
		}
		if err := j.Add(y.pair()); err != nil {
			t.Fatal(err)
		}
		if r, last := j.Report(), pair == MaxPairs-1; r.WantsMorePairs == last || r.ExitCode() != map[bool]int{false: 3, true: 1}[last] {
			t.Fatalf("after %d pairs: exit %d, wants more %v: %s", pair+1, r.ExitCode(), r.WantsMorePairs, r.Evidence[report.Latency])
		}
	}
}

func TestAnUnfitRigIsInconclusive(t *testing.T) {
	slowtest.Sweep(t)
	sound := newToy(t, story, 25, 0, raw.Simulated)
	null := func(y *toy) { y.run.Null, y.treated, y.works = true, slices.Clone(y.control), nil }
	scaled := func(y *toy, by float64) {
		y.bare = slices.Clone(y.control)
		for i := range y.bare {
			y.bare[i].Latency = time.Duration(by * float64(y.bare[i].Latency))
		}
	}
	for name, c := range map[string]struct {
		edit func(y *toy)
		exit int
	}{
		"a generator that lags":            {func(y *toy) { y.each(9, 10, func(_ int, r *raw.Request) { r.SendLag = 2 * ms }) }, 3},
		"treated clients that lag":         {func(y *toy) { y.each(9, 10, func(_ int, r *raw.Request) { r.PickupLag = 2 * ms }) }, 0},
		"a control that mostly fails":      {func(y *toy) { y.each(0, 20, func(i int, _ *raw.Request) { y.control[i].Status = "timeout" }) }, 3},
		"workers that log nothing":         {func(y *toy) { y.works = nil }, 3},
		"a null run that matches":          {null, 0},
		"a null run that does not":         {func(y *toy) { null(y); y.each(9, 12, func(_ int, r *raw.Request) { r.Latency *= 2 }) }, 3},
		"a control close to the bare run":  {func(y *toy) { scaled(y, 0.95) }, 0},
		"a control padded beyond the bare": {func(y *toy) { scaled(y, 0.85) }, 1},
		"control clients that lag":         {func(y *toy) { y.each(9, 10, func(i int, _ *raw.Request) { y.control[i].PickupLag = 2 * ms }) }, 3},
	} {
		y := sound.clone()
		c.edit(y)
		if r := judge(t, y); r.ExitCode() != c.exit {
			t.Errorf("%s: exit %d, want %d: %v", name, r.ExitCode(), c.exit, r.Evidence)
		}
	}
}

func TestAVoidWindowIsLeftOut(t *testing.T) {
	var toys []*toy
	for pair := range 3 {
		toys = append(toys, newToy(t, strings.Replace(story, "load: 0.4", "load: 0.2", 1), 25, pair, raw.Simulated))
	}
	toys[0].each(0, 0.25, func(_ int, r *raw.Request) { r.SendLag, r.Latency = 200*ms, 200*ms })
	if r := judge(t, toys...); r.Verdict != report.Pass || r.Latency.VoidShare == 0 {
		t.Errorf("%s with %v void: %s", r.Verdict, r.Latency.VoidShare, r.Evidence[report.Latency])
	}
}
