// Command wheretime shows where the time goes in a lab run on many machines.
//
// Beside `ebb lab run --out DIR --whole-cells --index N`, run this on every machine:
//
//	wheretime sample --for 5m > DIR/usage-N.jsonl
//
// Then bring all machines' folders together, and print the tables of the first pair:
//
//	wheretime tables DIR
package main

import (
	"os"
	"time"

	"github.com/alecthomas/kong"
)

type sampleCommand struct {
	For   time.Duration `required:"" help:"How long to go on."`
	Every time.Duration `default:"100ms" help:"The time between samples."`
	Link  string        `default:"eth0" help:"The network interface whose bytes are counted."`
}

func (c *sampleCommand) Run() error { return sample(os.Stdout, c.For, c.Every, c.Link) }

type tablesCommand struct {
	Dir string `arg:"" type:"existingdir" help:"The folder with every machine's output and samples."`
}

func (c *tablesCommand) Run() error {
	r, err := readRun(c.Dir)
	if err != nil {
		return err
	}
	r.writeTables(os.Stdout)
	return nil
}

func main() {
	var args struct {
		Sample sampleCommand `cmd:"" help:"Print this machine's use of its cores, network and disks."`
		Tables tablesCommand `cmd:"" help:"Print the tables, in Markdown."`
	}
	k := kong.Parse(&args)
	k.FatalIfErrorf(k.Run())
}
