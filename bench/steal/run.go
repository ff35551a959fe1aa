package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	sampleEvery = 50 * time.Millisecond
	meanBurst   = 3 * time.Millisecond
)

type runCommand struct {
	File   string          `arg:""`
	Slices []time.Duration `default:"200ms,2s,20s" help:"The lengths of the slices."`
	Spells []time.Duration `default:"10s,40s,80s" help:"How long each length is kept in a round."`
	Rounds int             `default:"1"`
	Base   float64         `default:"0.45" help:"The share of each core that is always busy."`
	Extra  float64         `default:"0.3" help:"The share that the coin adds."`
}

func (c *runCommand) Validate() error {
	if len(c.Slices) != len(c.Spells) {
		return fmt.Errorf("%d slices need as many spells, not %d", len(c.Slices), len(c.Spells))
	}
	for _, slice := range c.Slices {
		if slice < sampleEvery {
			return fmt.Errorf("a slice of %v is shorter than a sample, %v", slice, sampleEvery)
		}
	}
	if c.Base <= 0 || c.Extra <= 0 || c.Base+c.Extra > 1 {
		return fmt.Errorf("base %g and extra %g must be positive, and add up to at most 1", c.Base, c.Extra)
	}
	return nil
}

// load is what the cores' workers share.
type load struct {
	on   atomic.Bool
	late atomic.Int64
}

func (l *load) work(base, extra float64) {
	runtime.LockOSThread()
	for {
		burst := time.Duration(rand.ExpFloat64() * float64(meanBurst))
		for end := time.Now().Add(burst); time.Now().Before(end); { //nolint:revive // The loop is the work.
		}
		duty := base
		if l.on.Load() {
			duty += extra
		}
		rest := time.Duration(rand.ExpFloat64() * float64(meanBurst) * (1 - duty) / duty)
		// Go's own timers round short sleeps up to a millisecond.
		began, span := time.Now(), syscall.NsecToTimespec(int64(rest))
		_ = syscall.Nanosleep(&span, nil) // A signal only shortens one rest.
		if late := time.Since(began) - rest; late > time.Millisecond {
			l.late.Add(int64(late))
		}
	}
}

// tosses returns n slices in couples, one on and one off in a random order, so that a short run has as many of each.
func tosses(n int) (on []bool) {
	for len(on) < n {
		heads := rand.IntN(2) == 0
		on = append(on, heads, !heads)
	}
	return on
}

func (c *runCommand) Run() error {
	f, err := os.OpenFile(c.File, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer f.Close()
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	before, err := proc.Stat()
	if err != nil {
		return err
	}
	var l load
	cores, out, due := runtime.NumCPU(), json.NewEncoder(f), time.Now()
	runtime.GOMAXPROCS(cores + 1)
	for range cores {
		go l.work(c.Base, c.Extra)
	}
	whole := float64(cores) * sampleEvery.Seconds()
	for range c.Rounds {
		for _, i := range rand.Perm(len(c.Slices)) {
			for _, on := range tosses(int(c.Spells[i] / c.Slices[i])) {
				l.on.Store(on)
				for n := range c.Slices[i] / sampleEvery {
					due = due.Add(sampleEvery)
					time.Sleep(time.Until(due))
					now, err := proc.Stat()
					if err != nil {
						return err
					}
					a, b := before.CPUTotal, now.CPUTotal
					before = now
					if err := out.Encode(sample{
						SliceS: c.Slices[i].Seconds(), First: n == 0, On: on, Stolen: (b.Steal - a.Steal) / whole,
						Busy: (b.User + b.System - a.User - a.System) / whole, Late: time.Duration(l.late.Swap(0)).Seconds() / whole,
					}); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}
