package main

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

type versionCmd struct{}

func (versionCmd) Run(out *console) error {
	version := "(unknown)"
	if info, ok := debug.ReadBuildInfo(); ok {
		version = info.Main.Version
	}
	return out.print(map[string]string{"version": version, "go": runtime.Version()}, func(w io.Writer) {
		fmt.Fprintln(w, "ebb", version, runtime.Version())
	})
}
