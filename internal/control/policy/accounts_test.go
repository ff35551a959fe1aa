package policy

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAVersionsCostOutlastsItsPlaceInTheConfiguration(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 300
	w.run(6 * time.Second)
	w.pass(saveEvery)
	before := w.status("big")
	w.apply(strings.Replace(twoModels, "mode:", "version: v2, mode:", 1))
	if got := w.status("big"); got.CpuHours != 0 {
		t.Errorf("a new version has used %v CPU-hours", got.CpuHours)
	}
	w.apply("pools: {spot: {kind: opportunistic}}")
	w.failOver()
	w.apply(twoModels)
	if got := w.status("big"); before.CpuHours == 0 || got.CpuHours != before.CpuHours || got.GetEnhancedReplies() == 0 || got.GetEnhancedReplies() != before.GetEnhancedReplies() {
		t.Errorf("%v became %v", before, got)
	}
}

func TestCPUOfAStageThatThePlanDoesNotNameIsItsCostToo(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 0
	w.meter(Gate{Pool: "spot"}).Extra("big", "forwarded", 1, time.Hour, true)
	w.run(time.Second)
	w.within("CPU-hours", w.status("big").CpuHours, 1, 1)
}

func TestForwardedCPUThatReachesAReplyIsNotWasted(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 300
	w.decided = func(d choose.Decision) {
		if d.Plan != nil {
			w.meter(Gate{Pool: "small"}).Extra("big", "small", 1, 5*time.Millisecond, true)
		}
	}
	w.run(12 * time.Second)
	s := w.status("big")
	w.within("the share that is wasted", s.WastedCpuHours/s.CpuHours, 0, 0.15)
}

func TestARespeltPlanKeepsItsUsers(t *testing.T) {
	t.Parallel()
	text := strings.Replace(twoModels, "mode:", "users: 20%, mode:", 1) + "endpoints: {home: {cutoff: 20ms}}"
	w := withModels(t, text)
	w.rate = 300
	users := func() (served []uint16) {
		w.run(5 * time.Second)
		for cohort := uint16(0); cohort < 60_000; cohort += 300 {
			if w.terms.Weigh(&choose.Input{Endpoint: "home"}, cohort, 0, &choose.Bid{Options: make([]choose.Option, 1)}) == choose.Chosen {
				served = append(served, cohort)
			}
		}
		return served
	}
	before := users()
	w.apply(strings.Replace(text, "big: {", "Big: {version: v2, ", 1))
	w.failOver()
	if after := users(); len(before) == 0 || !slices.Equal(after, before) {
		t.Errorf("the cohorts %v became %v", before, after)
	}
}

func TestEachClustersCostsCountOnceHoweverTheyAreImported(t *testing.T) {
	t.Parallel()
	const a, b, c = 1, 2, 3
	clusters := map[uint64]*world{a: withModels(t, twoModels), b: withModels(t, twoModels), c: withModels(t, twoModels)}
	spend := func(in uint64, hours time.Duration) {
		clusters[in].rate = 0
		clusters[in].meter(Gate{Pool: "spot"}).Extra("big", "forwarded", 1, hours*time.Hour, true)
		clusters[in].run(time.Second)
	}
	move := func(from, to uint64, wantHours float64) {
		t.Helper()
		saved := &pb.PolicyState{Services: []*pb.SavedService{{State: &pb.PolicyState{Plans: clusters[from].brain.accounts.save()}}}}
		clusters[to].brain.InheritCosts(Costs(saved, from), to)
		clusters[to].within("CPU-hours", clusters[to].status("big").CpuHours, wantHours, wantHours)
	}
	spend(a, 1)
	spend(b, 10)
	spend(c, 100)
	move(a, b, 11)
	move(a, b, 11)
	spend(a, 1)
	move(a, c, 102)
	move(b, c, 112)
	move(c, b, 112)
	clusters[c].pass(saveEvery)
	clusters[c].failOver()
	move(b, c, 112)
}
