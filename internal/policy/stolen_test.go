package policy

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestExtraWorkThatGetsTimeStolenIsKeptLow(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	free := w.run(5 * second)["spot"]
	var reports, harmed float64
	w.stolen = func(string) float64 {
		if reports++; w.brain.extraUse() < 0.6 {
			return 0.0003
		}
		harmed++
		return 0.01
	}
	w.run(3 * second)
	w.within("work just after the loss begins", w.run(2 * second)["spot"]/free, 0.05, 0.3)
	w.blames("big", "stolen", "", 0.3)

	w.run(60 * second)
	reports, harmed = 0, 0
	w.within("work while the host stays short", w.run(60 * second)["spot"]/free, 0.2, 0.6)
	w.within("the share of that time with a loss", harmed/reports, 0, 0.3)

	w.stolen = nil
	w.run(20 * second)
	w.within("work once it has room", w.run(5 * second)["spot"]/free, 0.9, 1.1)
}

func TestALossThatACutDoesNotEndIsLeftAlone(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	free := w.run(5 * second)["spot"]
	loss := 0.02
	w.stolen = func(string) float64 { return loss * (0.5 + w.random.Float64()) }
	w.run(40 * second)
	w.within("work under a steady loss", w.run(60 * second)["spot"]/free, 0.9, 1.1)
	w.within("the loss in the status", w.brain.Status(w.now).Stolen, 0.015, 0.025)

	loss = 0
	w.run(60 * second)
	loss = 0.01
	w.run(4 * second)
	w.within("the limit when a smaller loss comes much later", w.brain.Status(w.now).StolenLimit, 0.2, 0.2)
}

func TestPausesAndReplicasLossesCutNothing(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	w.stolen = func(pool string) float64 {
		if pool == "spot" || time.Duration(w.now)%(5*second) < second {
			return 0.3
		}
		return 0.001
	}
	for range 60 {
		if w.run(500 * ms); w.brain.Status(w.now).StolenLimit < 1 {
			t.Fatalf("a cut at %v", time.Duration(w.now))
		}
	}
}

func TestACutAndTheUsualLossOutlastALeaderAndAnOutage(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	free := w.run(5 * second)["spot"]
	w.stolen = func(string) float64 { return 0.02 }
	hearOnly := func(some ...Gate) {
		all := w.gates
		w.gates = some
		w.run(12 * second)
		w.gates = all
	}
	upsets := map[string]func(){
		"a new leader": func() {
			w.brain = New(w.cfg, w.saved, w.now, 2)
			w.setGates(w.gates...)
		},
		"no reports":             func() { hearOnly() },
		"only replicas' reports": func() { hearOnly(Gate{"spot", "", 5}) },
	}
	for _, name := range slices.Sorted(maps.Keys(upsets)) {
		upset := upsets[name]
		w.brain.stolen = stolen{limit: 1}
		w.run(5 * second)
		upset()
		w.within("work under a cut, after "+name, w.run(4 * second)["spot"]/free, 0.05, 0.3)

		w.run(35 * second)
		upset()
		w.run(5 * second)
		w.within("the limit under the usual loss, after "+name, w.brain.Status(w.now).StolenLimit, 1, 1)
	}
}

func TestACutEndsWhenNoReservedGateIsLeft(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	w.stolen = func(string) float64 { return 0.02 }
	w.run(5 * second)
	w.within("the limit", w.brain.Status(w.now).StolenLimit, 0.2, 0.2)
	all := w.gates
	w.setGates(Gate{"spot", "", 5})
	w.run(15 * second)
	w.within("the limit with replicas alone", w.brain.Status(w.now).StolenLimit, 1, 1)

	w.setGates(all...)
	w.run(40 * second)
	w.setGates(Gate{"spot", "", 5})
	w.run(15 * second)
	w.setGates(all...)
	w.run(5 * second)
	w.within("the limit when they return to their usual loss", w.brain.Status(w.now).StolenLimit, 1, 1)
}
