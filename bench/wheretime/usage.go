package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sort"
	"time"

	"github.com/prometheus/procfs"
)

// A counter is something that a machine's kernel adds up.
type counter int

// The counters up to idle are seconds of a core, and together are all of the machine's time.
const (
	user counter = iota
	kernel
	interrupts
	disk
	stolen
	idle
	// queued is the seconds in which some thread was waiting for a core.
	queued
	bytesSent
	counters
)

// usage is what was used over some time, on one machine or the sum of several.
type usage struct {
	Seconds float64
	Counts  [counters]float64
}

func (u *usage) add(other usage) {
	u.Seconds += other.Seconds
	for c, n := range other.Counts {
		u.Counts[c] += n
	}
}

// share is the part of the cores' time that went to c.
func (u usage) share(c counter) float64 {
	var all float64
	for _, seconds := range u.Counts[:idle+1] {
		all += seconds
	}
	return u.Counts[c] / all
}

func (u usage) perSecond(c counter) float64 { return u.Counts[c] / u.Seconds }

// reading is the counters at one time.
type reading struct {
	At     time.Time
	Counts [counters]float64
}

// readings are one machine's, in order of time.
type readings []reading

// between gives what was used from the last reading at or before from, to the first at or after to.
func (r readings) between(from, to time.Time) (u usage) {
	first := r[max(0, sort.Search(len(r), func(i int) bool { return r[i].At.After(from) })-1)]
	last := r[min(len(r)-1, sort.Search(len(r), func(i int) bool { return !r[i].At.Before(to) }))]
	u.Seconds = last.At.Sub(first.At).Seconds()
	for c := range u.Counts {
		u.Counts[c] = last.Counts[c] - first.Counts[c]
	}
	return u
}

func sample(out io.Writer, lasting, every time.Duration, link string) error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	lines, ticks := json.NewEncoder(out), time.Tick(every)
	for end := time.Now().Add(lasting); time.Now().Before(end); <-ticks {
		r, err := readKernel(fs, link)
		if err != nil {
			return err
		}
		if err := lines.Encode(r); err != nil {
			return err
		}
	}
	return nil
}

func readKernel(fs procfs.FS, link string) (reading, error) {
	stat, statErr := fs.Stat()
	pressure, pressureErr := fs.PSIStatsForResource("cpu")
	links, linksErr := fs.NetDev()
	if err := errors.Join(statErr, pressureErr, linksErr); err != nil {
		return reading{}, err
	}
	if _, found := links[link]; !found {
		return reading{}, fmt.Errorf("no network interface is named %q", link)
	}
	cpu := stat.CPUTotal
	return reading{time.Now(), [counters]float64{
		user: cpu.User + cpu.Nice, kernel: cpu.System, interrupts: cpu.IRQ + cpu.SoftIRQ, disk: cpu.Iowait, stolen: cpu.Steal, idle: cpu.Idle,
		queued: float64(pressure.Some.Total) / 1e6, bytesSent: float64(links[link].TxBytes),
	}}, nil
}

func loadReadings(path string) (all readings, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); lines.More(); {
		var r reading
		if err := lines.Decode(&r); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, r)
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s has no samples", path)
	}
	return all, nil
}
