package sim

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// Costs names a set of numbers for what calls cost. The zero value is Early.
type Costs string

// The sets of costs. journal/the-simulators-costs.md has their measurements.
const (
	// Measured is fitted to real processes on the standard rig.
	Measured Costs = "measured"
	// Early is what release 0.5 assumed, for comparison with figures that were simulated then.
	Early Costs = "0.5"
)

// machineCosts is the numbers of one set.
type machineCosts struct {
	// call is what waking for, decoding and answering one call adds to its burn.
	call time.Duration
	// kernel is the share of a busy core's time that goes to the kernel, the hypervisor and looking at the
	// network, on a host of one core and on a wider one. yield is that of extra work's time on top.
	kernel, wideKernel, yield float64
	// On a wider host, a call that starts beside others may be put on a core that one of them has, and wait there for up
	// to kernelTick. These are the chances of that for baseline's calls and for extra work.
	stacks, extraStacks float64
	// relayTakes is the mean time for which a message waits and is handled in a dispatcher.
	relayTakes time.Duration
	// A host of one core loses a stray time, with the mean strayTakes, once in strayEvery of computing.
	strayEvery time.Duration

	// The rest is CPU that delays nothing: a front end's for each attempt, that of a wider reserved
	// host's idle threads for each job, and the cores that each server uses whatever its messages.
	attempt, wideJob          time.Duration
	relay, ledger, controller float64
}

const (
	strayTakes = time.Millisecond
	// kernelTick is how often the kernel moves threads to idle cores.
	kernelTick = 4 * time.Millisecond
)

func (c Costs) numbers() machineCosts {
	if c != Measured {
		return machineCosts{call: 160 * time.Microsecond, kernel: 0.05, wideKernel: 0.05, yield: 0.03}
	}
	return machineCosts{
		call: 80 * time.Microsecond, kernel: 0.05, wideKernel: 0.04, yield: 0.015,
		stacks: 0.08, extraStacks: 0.2, strayEvery: 33 * time.Millisecond, relayTakes: 110 * time.Microsecond,
		attempt: 450 * time.Microsecond, wideJob: 500 * time.Microsecond, relay: 0.03, ledger: 0.16, controller: 0.05,
	}
}

// overhead is what a host spends on a call beside its work.
func (c *machineCosts) overhead(bulk int) time.Duration { return c.call + perByte(bulk, hostByteCost) }

// luckOf seeds a task's delays by its call, so that baseline meets the same ones in both halves of a pair.
func luckOf(request uint64, host int, plan scenario.Plan, stage scenario.Stage, part int) uint64 {
	return ranking.Mix(^request) + uint64(host)<<32 + uint64(part)<<16 + uint64(plan)<<8 + uint64(stage)
}

// delay draws how long a task that is given a core stays off it all the same.
func (c *machineCosts) delay(t *task, cores, running int) time.Duration {
	t.luck = ranking.Mix(t.luck)
	whether, howLong := float64(t.luck>>32)/(1<<32), float64(uint32(t.luck))/(1<<32)
	stacks := c.stacks
	if t.extra {
		stacks = c.extraStacks
	}
	switch {
	case cores > 1 && running > 0 && whether < stacks:
		return time.Duration(howLong * float64(kernelTick))
	case cores == 1 && c.strayEvery > 0 && whether*float64(c.strayEvery) < t.left:
		return time.Duration(-math.Log1p(-howLong) * float64(strayTakes))
	}
	return 0
}
