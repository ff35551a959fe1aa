//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A step is about a microsecond of work, and a slice is what a server does between two chances to yield.
const sliceSteps = 50

// A step of arithmetic has stepRounds, and touches any shared word so many times.
const stepRounds, touches = 500, 10

var sink atomic.Pointer[[]*uint64]

// stepper returns a function that does so many steps of a kind of work:
//
//	burn     arithmetic in registers
//	garbage  the same, and 50 kB of small objects a millisecond
//	memory   a scan of a table of 512 MiB, from a random place
//	cache    burn, with a word of a shared mapping, which the twin's copy writes and baseline's reads. So each slows the other's CPU, on any machine.
//	pool     burn, with each call split among a pool of threads
//	spin     the same, and the threads spin for 20 ms before they sleep
func stepper(kind string) (func(steps int) uint64, error) {
	switch kind {
	case "burn", "pool", "spin":
		return burn, nil
	case "garbage":
		return func(steps int) uint64 {
			litter := make([]*uint64, steps)
			for i := range litter {
				litter[i] = &new([5]uint64)[0]
			}
			sink.Store(&litter)
			return burn(steps)
		}, nil
	case "cache":
		return contend()
	case "memory":
		const wordsPerStep = 2048
		table := make([]uint64, 64<<20)
		for i := range table {
			table[i] = uint64(i)
		}
		return func(steps int) (sum uint64) {
			from := rand.IntN(len(table) - steps*wordsPerStep)
			for i := from; i < from+steps*wordsPerStep; i += 8 {
				sum += table[i]
			}
			return sum
		}, nil
	}
	return nil, fmt.Errorf("no work is called %q", kind)
}

func contend() (func(steps int) uint64, error) {
	file, err := os.OpenFile(filepath.Join(os.TempDir(), "ebb-twin-word"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(err, file.Truncate(int64(len(page)))); err != nil {
		return nil, err
	}
	class, err := unix.SchedGetAttr(0, 0)
	word := (*atomic.Uint64)(unsafe.Pointer(&page[0]))
	return func(steps int) (x uint64) {
		for range steps * touches {
			if x = mix(x+word.Load()+1, stepRounds/touches); class.Policy == unix.SCHED_IDLE {
				word.Store(x)
			}
		}
		return x
	}, err
}

func burn(steps int) uint64 { return mix(1, steps*stepRounds) }

func mix(x uint64, rounds int) uint64 {
	for range rounds {
		x ^= x << 13
		x ^= x >> 7
		x ^= x << 17
	}
	return x
}

// calibrate returns how many steps take a millisecond, at best.
func calibrate(kind string) (int, error) {
	step, err := stepper(kind)
	if err != nil {
		return 0, err
	}
	const slices = 100
	best := time.Hour
	for range 40 {
		began := time.Now()
		for range slices {
			step(sliceSteps)
		}
		best = min(best, time.Since(began))
	}
	return int(slices * sliceSteps * time.Millisecond / best), nil
}

// pool splits each call among its threads, as the runtimes of models do.
type pool struct {
	threads int
	parts   chan func()
}

func newPool(threads int, spin time.Duration) *pool {
	p := &pool{threads, make(chan func(), 1024)}
	for range threads {
		go func() {
			for {
				for began := time.Now(); len(p.parts) == 0 && time.Since(began) < spin; {
				}
				(<-p.parts)()
			}
		}()
	}
	return p
}

func (p *pool) split(steps int, do func(steps int)) {
	var parts sync.WaitGroup
	for range p.threads {
		parts.Add(1)
		p.parts <- func() {
			defer parts.Done()
			do(steps / p.threads)
		}
	}
	parts.Wait()
}
