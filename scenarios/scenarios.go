// Package scenarios holds the built-in scenario files, so that the binary can
// run them from any folder.
package scenarios

import (
	"embed"
	"io/fs"
	"path"
	"slices"
	"strings"
)

//go:embed *.yaml fleet/*.yaml practice/*.yaml
var files embed.FS

// Names lists, in alphabetical order, the built-in scenarios that run at any size.
func Names() []string { return namesIn(".") }

// FleetNames lists those that describe a whole fleet, each at a size of its own.
func FleetNames() []string { return namesIn("fleet") }

// PracticeNames lists those of shared VMs, hosts of many cores and unmodified servers.
func PracticeNames() []string { return namesIn("practice") }

// AllNames lists every built-in scenario.
func AllNames() []string { return slices.Concat(Names(), FleetNames(), PracticeNames()) }

func namesIn(dir string) []string {
	names, _ := fs.Glob(files, path.Join(dir, "*.yaml")) // the pattern is well formed
	for i, name := range names {
		names[i] = strings.TrimSuffix(path.Base(name), ".yaml")
	}
	return names
}

// Text returns the file of the built-in scenario with that name, with or without its folder.
func Text(name string) ([]byte, bool) {
	for _, dir := range []string{"", "fleet/", "practice/"} {
		if text, err := files.ReadFile(dir + name + ".yaml"); err == nil {
			return text, true
		}
	}
	return nil, false
}
