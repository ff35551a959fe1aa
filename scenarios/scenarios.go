// Package scenarios holds the built-in scenario files, so that the binary can
// run them from any folder.
package scenarios

import (
	"embed"
	"io/fs"
	"path"
	"strings"
)

//go:embed *.yaml fleet/*.yaml
var files embed.FS

// Names lists, in alphabetical order, the built-in scenarios that run at any size.
func Names() []string { return namesIn(".") }

// FleetNames lists those that describe a whole fleet, each at a size of its own.
func FleetNames() []string { return namesIn("fleet") }

func namesIn(dir string) []string {
	names, _ := fs.Glob(files, path.Join(dir, "*.yaml")) // the pattern is well formed
	for i, name := range names {
		names[i] = strings.TrimSuffix(path.Base(name), ".yaml")
	}
	return names
}

// Text returns the file of the built-in scenario with that name, from either list.
func Text(name string) ([]byte, bool) {
	text, err := files.ReadFile(name + ".yaml")
	if err != nil {
		text, err = files.ReadFile("fleet/" + name + ".yaml")
	}
	return text, err == nil
}
