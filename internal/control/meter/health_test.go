package meter

import (
	"testing"
	"time"
)

func TestOnePlansFailuresLeaveAGatesCapacityToTheOthers(t *testing.T) {
	g := NewGate()
	usable := func(sound, failing int) float64 {
		for range sound {
			g.Extra("sound", "s", 1, time.Millisecond, true)
		}
		for range failing {
			g.Extra("failing", "s", 1, time.Millisecond, false)
		}
		return g.Drain(time.Second, 0, time.Second, 1).GetUse().GetUsable()
	}
	if got := usable(10, 100); got != 1 {
		t.Errorf("beside a plan that does well, %v of the gate is usable", got)
	}
	for range 5 {
		usable(0, 100)
	}
	if got := usable(0, 100); got > 0.1 {
		t.Errorf("with nothing but failures, %v of the gate is usable", got)
	}
}
