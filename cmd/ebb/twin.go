package main

type twinCmd struct {
	Beside string `required:"" placeholder:"PID|:PORT" help:"Baseline's copy of the server: its process, or a port that it listens on."`
	backendFlags
	Slots   int      `help:"The most calls that the copy may have at once (default: its cores)."`
	Cores   int      `help:"How many cores the two copies have together (default: those that baseline may run on, or its CPU quota)."`
	Command []string `arg:"" help:"After --, the command that starts the copy, listening where --backend says."`
}
