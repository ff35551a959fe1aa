//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"
)

// options are the same for all the set-ups of a race.
type options struct {
	Ebb     string        `default:"ebb" help:"The binary."`
	Warmup  time.Duration `default:"10s"`
	For     time.Duration `default:"60s" help:"The length of all spells together."`
	Spell   time.Duration `default:"1s"`
	Always  bool          `help:"Have no spells without extra work."`
	Freezes int           `help:"Send no load, and time so many freezes of a busy copy."`
	Seed    uint64        `default:"1"`
	Logs    string        `help:"A folder in which to keep the logs."`
}

type raceCmd struct {
	options
	On     string   `required:"" help:"The cores to share out, such as 0-15."`
	Shared string   `help:"Cores for all the front ends and relays. By default each set-up takes two more of its own."`
	Port   int      `default:"28000" help:"The first port to use."`
	Setups []string `arg:"" sep:"none"`
}

func (c *raceCmd) Run() error {
	free, err := parseCores(c.On)
	if err != nil {
		return err
	}
	var runs []runOrder
	for i, text := range c.Setups {
		s, err := parseSetup(text)
		if err != nil {
			return err
		}
		order, need := runOrder{options: c.options, Setup: text, Port: c.Port + 40*i, Front: c.Shared, Relay: c.Shared}, s.hosts*s.cores
		if order.StepsPerMilli, err = calibrate(s.work); err != nil {
			return err
		}
		if c.Shared == "" && len(free) >= 2 {
			order.Front, order.Relay, free = coreList(free[:1]), coreList(free[1:2]), free[2:]
		}
		if len(free) < need {
			return errors.New("--on has too few cores for " + text)
		}
		order.Hosts, free = free[:need], free[need:]
		runs = append(runs, order)
	}
	var all errgroup.Group
	lines := make([][]byte, len(runs))
	for i, order := range runs {
		all.Go(func() error {
			text, err := json.Marshal(order)
			if err != nil {
				return err
			}
			front := exec.Command("taskset", "-c", order.Front, self(), "run", string(text))
			front.Stderr = os.Stderr
			lines[i], err = front.Output()
			return err
		})
	}
	err = all.Wait()
	for _, line := range lines {
		fmt.Print(string(line))
	}
	return err
}

func self() string {
	path, _ := os.Executable() // If it fails, so does running it.
	return path
}
