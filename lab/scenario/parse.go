package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/parser"

	"github.com/lanternfeed/ebb/scenarios"
)

// MaxBytes is the size of the largest scenario file.
const MaxBytes = 256 << 10

// DefaultCandidateBytes is a candidate's id and nothing more.
const DefaultCandidateBytes = 8

// Load reads the scenario in a file or, if there is no such file, the built-in
// one of that name.
func Load(pathOrName string) (*Scenario, error) {
	text, err := readFile(pathOrName)
	if err != nil {
		builtIn, ok := scenarios.Text(pathOrName)
		if !ok && errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("scenario %q is neither a file nor one of %s", pathOrName, strings.Join(scenarios.AllNames(), ", "))
		} else if !ok {
			return nil, err
		}
		text = builtIn
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", pathOrName, err)
	}
	return s, nil
}

func readFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, MaxBytes+1))
}

// file is a scenario as YAML lays it out.
type file struct {
	Scenario `yaml:",inline"`
	Segments map[string]Segment      `yaml:"segments"`
	Others   map[string]OtherService `yaml:"others"`
}

// defaults is steady.yaml, which spells out all but those of real fleets.
var defaults = sync.OnceValue(func() file {
	text, _ := scenarios.Text("steady")
	var f file
	if err := yaml.Unmarshal(text, &f); err != nil {
		panic(err)
	}
	f.Fleet.Hosts, f.Fleet.HostCores, f.Fleet.Cells, f.Fleet.ZoneRoundTripMs = StandardHosts, 1, Named, 2
	f.Service.RatePerCore, f.Service.FanOut, f.Service.FeatureHosts, f.Service.CandidateBytes = 75, OneShard, Gated, DefaultCandidateBytes
	f.Value.Hints, f.Service.Yields = true, true
	return f
})

// Parse reads a scenario. Each error names a line and a field.
func Parse(text []byte) (*Scenario, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("a scenario is at most %d KiB", MaxBytes>>10)
	}
	text = bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
	tree, err := parser.ParseBytes(text, 0)
	if err != nil {
		return nil, (&fields{}).explain(err)
	}
	written, err := indexFields(tree)
	if err != nil {
		return nil, err
	}
	d := defaults()
	f := file{Scenario: Scenario{Fleet: d.Fleet, Service: d.Service, Traffic: d.Traffic, Value: d.Value}}
	// The parser has refused repeated keys. Those that are left override a merge.
	if err := yaml.NodeToValue(written.root, &f, yaml.Strict(), yaml.AllowDuplicateMapKey()); err != nil {
		return nil, written.explain(err)
	}
	v := &validator{Scenario: &f.Scenario, written: written}
	if !written.has("segments") {
		f.Segments = d.Segments
	}
	for _, name := range slices.Sorted(maps.Keys(f.Segments)) {
		segment := f.Segments[name]
		segment.Name = name
		v.Segments = append(v.Segments, segment)
	}
	for _, name := range slices.Sorted(maps.Keys(f.Others)) {
		other := f.Others[name]
		other.Name = name
		v.Others = append(v.Others, other)
	}
	v.Source = string(text)
	if err := v.validate(); err != nil {
		return nil, err
	}
	return v.Scenario, nil
}
