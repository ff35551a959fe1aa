//go:build linux

// Twin measures what extra work on reserved hosts gains, and what it costs baseline, on real processes.
//
//	go build -o /tmp/ebb ../cmd/ebb
//	go run ./twin race --ebb /tmp/ebb --on 0-11 design=gate,hosts=3,cores=1 design=twin,cores=4,work=memory
//
// Each set-up gets cores of its own, and they run side by side. Short spells with and without extra work take turns, and
// replay the same calls. The fields of a set-up are in setup.go.
package main

import (
	"github.com/alecthomas/kong"
)

func main() {
	var cli struct {
		Race  raceCmd  `cmd:"" help:"Run set-ups side by side, and print a line for each."`
		Run   runCmd   `cmd:"" hidden:""`
		Serve serveCmd `cmd:"" help:"Be a model server."`
	}
	parsed := kong.Parse(&cli)
	parsed.FatalIfErrorf(parsed.Run())
}
