// Steal measures whether the time that a hypervisor takes from this machine follows its work, and how soon.
//
// Every core serves short bursts, as a server does. A coin adds more of them for slices of several lengths.
// Nothing else can follow the coin, so a difference between its two sides is caused by the work.
//
//	go run -C bench ./steal run /tmp/steal.jsonl
//	go run -C bench ./steal report /tmp/steal.jsonl
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/alecthomas/kong"
)

func main() {
	var cli struct {
		Run    runCommand    `cmd:"" help:"Switch work at random, and append the samples to a file."`
		Report reportCommand `cmd:"" help:"Say what each file's samples show."`
	}
	command := kong.Parse(&cli)
	command.FatalIfErrorf(command.Run())
}

// sample is one sampleEvery of a run. Shares are of all cores' time.
type sample struct {
	// SliceS is the length of the slice that the sample is in, and First says that it opens that slice.
	SliceS       float64
	First, On    bool
	Busy, Stolen float64
	// Late is the share that sleepers lost by waking late. It shows pauses on a machine that reports none.
	Late float64
}

type reportCommand struct {
	Files []string `arg:"" type:"existingfile"`
}

func (c *reportCommand) Run() error {
	for _, name := range c.Files {
		samples, err := read(name)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Println(name)
		report(os.Stdout, samples)
	}
	return nil
}

func read(name string) ([]sample, error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var samples []sample
	for d := json.NewDecoder(f); ; {
		var s sample
		switch err := d.Decode(&s); {
		case errors.Is(err, io.EOF) && len(samples) == 0:
			return nil, errors.New("no samples")
		case errors.Is(err, io.EOF):
			return samples, nil
		case err != nil:
			return nil, err
		}
		samples = append(samples, s)
	}
}
