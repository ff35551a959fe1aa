//go:build !linux

package gate

func yieldCore() {}

// whereRunning makes all threads look like one, which never naps.
func whereRunning() (core, thread int) { return 0, 0 }

func nap() {}

func ownCores() func(core int) bool { return func(int) bool { return false } }

func countOwnCores() int { return 0 }

func ownCoreNumbers() []int { return nil }

func spreaderFor([]int) *spreader { return nil }
