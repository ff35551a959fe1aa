package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// This is expected to fail: journal/bugs/bug-advice-ignores-overruns.md.
func TestAdviceCountsTheTimeOfAttemptsThatOverrun(t *testing.T) {
	w := newWorld(t, noLevers+"plans: {big: {uses: {spot: 40ms}, mode: live}}")
	w.rate, w.advised = 100, true
	w.setCores("spot", 32)
	// One attempt in 20 runs on for 20 times its cost, and gives no answer.
	var attempts int
	w.ending = func(in *choose.Input, d choose.Decision) choose.Reason {
		if attempts++; attempts%20 != 0 {
			return choose.Enhanced
		}
		lost := time.Duration(in.Units() * float64(800*time.Millisecond))
		w.meter(Gate{Pool: "spot"}).Extra("big", d.Plan.Stages[0].Name, in.Units(), lost, false)
		w.sums["spot"] += millis(lost)
		return choose.Late
	}
	w.run(20 * second)
	busy := w.run(10 * second)["spot"] / 1e3
	advised := w.brain.Status(w.now).Advice[0].AdvisedCores
	knownbug.Shows(t, advised < busy, fmt.Sprintf("%v cores are advised for all demand, which keeps %.1f busy", advised, busy))
}
