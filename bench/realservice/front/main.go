// Front is the real service's front end, with Ebb or with a semaphore and a timeout, and its load. See ../README.md.
package main

import (
	"encoding/json"
	"os"

	"github.com/alecthomas/kong"
)

// user is as make_data.py wrote it. Feed and Quality are by plan.
type user struct {
	Size    float64
	Feed    map[string][]int
	Quality map[string]float64
}

// site is what all commands need.
type site struct {
	Address string `required:"" help:"The front end's."`
	users   []user
}

func main() {
	var cli struct {
		Site    site        `embed:""`
		Ebb     withEbb     `cmd:"" help:"Serve with Ebb."`
		Timeout withTimeout `cmd:"" help:"Serve with a semaphore and a timeout."`
		Load    load        `cmd:"" help:"Send requests, and check and record the replies."`
	}
	command := kong.Parse(&cli)
	data, err := os.ReadFile("data/answers.json")
	command.FatalIfErrorf(err)
	command.FatalIfErrorf(json.Unmarshal(data, &cli.Site.users))
	command.FatalIfErrorf(command.Run(&cli.Site))
}
