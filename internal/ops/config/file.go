package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
)

// file is the configuration as written, with values still as text.
type file struct {
	Pools     map[string]poolFile     `yaml:"pools"`
	Endpoints map[string]endpointFile `yaml:"endpoints"`
	Plans     map[string]planFile     `yaml:"plans"`
	Caps      map[string]text         `yaml:"caps"`
	Segments  map[string]segmentFile  `yaml:"segments"`
	Services  map[string]serviceFile  `yaml:"services"`
	Measure   measureFile             `yaml:"measure"`
	Network   networkFile             `yaml:"network"`
}

type networkFile struct {
	CrossZoneCost text `yaml:"cross_zone_cost_per_gb"`
}

type serviceFile struct {
	Shares    map[string]text         `yaml:"shares"`
	Endpoints map[string]endpointFile `yaml:"endpoints"`
}

type poolFile struct {
	Kind        text `yaml:"kind"`
	Sharded     text `yaml:"sharded"`
	CostPerHour text `yaml:"cost_per_hour"`
	MaxDelay    text `yaml:"max_delay"`
}

type endpointFile struct {
	MaxAddedWait   text `yaml:"max_added_wait"`
	Cutoff         text `yaml:"cutoff"`
	AllowSlowerP99 text `yaml:"allow_slower_p99"`
}

type planFile struct {
	Service text            `yaml:"service"`
	Version text            `yaml:"version"`
	Mode    text            `yaml:"mode"`
	Users   text            `yaml:"users"`
	Worth   text            `yaml:"worth"`
	Uses    usesFile        `yaml:"uses"`
	Draws   map[string]text `yaml:"draws"`
	Stages  []stageFile     `yaml:"stages"`

	RankBy     text                     `yaml:"rank_by"`
	Guardrails map[string]guardrailFile `yaml:"guardrails"`
}

// usesFile is a map whose order counts.
type usesFile struct {
	costs map[string]text
	order yaml.MapSlice
}

// UnmarshalYAML implements [yaml.InterfaceUnmarshaler].
func (u *usesFile) UnmarshalYAML(decode func(any) error) error {
	err := decode(&u.costs)
	if err == nil {
		_ = decode(&u.order) // This fails only on a merge that is not written out, and the order is then not used.
	}
	return err
}

func (u *usesFile) place(pool string, how reading) int {
	if how != strictly {
		return u.costs[pool].offset
	}
	return slices.IndexFunc(u.order, func(item yaml.MapItem) bool { return fmt.Sprint(item.Key) == pool })
}

type stageFile struct {
	Name   text            `yaml:"name"`
	Pool   text            `yaml:"pool"`
	Or     text            `yaml:"or"`
	Cost   text            `yaml:"cost"`
	FanOut text            `yaml:"fan_out"`
	Draws  map[string]text `yaml:"draws"`
}

type segmentFile struct {
	MaxCoverage text `yaml:"max_coverage"`
}

type measureFile struct {
	UserHoldout    text `yaml:"user_holdout"`
	MissingOutcome text `yaml:"missing_outcome"`
	MaxTokens      text `yaml:"max_tokens"`

	Outcomes map[string]outcomeFile `yaml:"outcomes"`
}

// text is a scalar exactly as written, so that version 1.10 is not version 1.1.
type text struct {
	value  string
	offset int // in the file
}

// UnmarshalYAML implements [yaml.NodeUnmarshaler].
func (t *text) UnmarshalYAML(node ast.Node) error {
	switch n := node.(type) {
	case *ast.AnchorNode:
		return t.UnmarshalYAML(n.Value)
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode, *ast.InfinityNode, *ast.NanNode:
		*t = text{n.GetToken().Value, n.GetToken().Position.Offset}
		return nil
	}
	return &Error{Line: node.GetToken().Position.Line, Problem: "want a single plain value"}
}

// Error is a fault in a configuration.
type Error struct {
	Line int
	// Field is the path to the value at fault, such as plans.deep.mode, if that is known.
	Field   string
	Problem string
}

func (e *Error) Error() string {
	if e.Field == "" {
		return fmt.Sprintf("line %d: %s", e.Line, e.Problem)
	}
	return fmt.Sprintf("line %d: %s: %s", e.Line, e.Field, e.Problem)
}

// Parse reads a configuration. An empty one is valid. Each fault found is an
// [*Error], and several are joined.
func Parse(data []byte) (*Config, error) { return parse(data, strictly, (*checker).namedCells) }

// A reading is how much a text is forgiven.
type reading int

const (
	strictly reading = iota
	// leniently is as the release 48a21cb read it. A key with no value is an empty map, the text ends
	// at an empty document, the last of a merged and a written key wins, and uses go by where their values stand.
	leniently
	byNumber // Also, a name that looks like a number is that number, so 01 and 1 are one pool.
)

// parse also checks the given limits, which a stored text may be older than.
func parse(data []byte, how reading, limits ...func(*checker, *Config)) (*Config, error) {
	if len(data) > MaxBytes {
		return nil, &Error{Line: 1, Problem: fmt.Sprintf("the configuration is %d bytes, and the limit is %d", len(data), MaxBytes)}
	}
	data = bytes.ReplaceAll(bytes.TrimPrefix(data, []byte("\uFEFF")), []byte("\r\n"), []byte("\n"))
	data = bytes.ReplaceAll(data, []byte("\u00a0"), []byte(" ")) // Text copied from a web page has no-break spaces.
	var f file
	root, err := decode(data, how, &f)
	if err != nil {
		return nil, blameTab(data, err)
	}
	c := checker{root: root, how: how}
	cfg := c.config(&f)
	for _, check := range limits {
		check(&c, cfg)
	}
	if len(c.faults) > 0 {
		return nil, errors.Join(c.faults...)
	}
	digest := fnv.New64a()
	digest.Write(data)
	cfg.Digest = digest.Sum64()
	return cfg, nil
}

func decode(data []byte, how reading, f *file) (root ast.Node, err error) {
	// The YAML library panics on some malformed input, and this runs in the leader.
	defer func() {
		if p := recover(); p != nil {
			err = &Error{Line: 1, Problem: fmt.Sprint("malformed YAML: ", p)}
		}
	}()
	for i, line := range bytes.Split(data, []byte("\n")) {
		if !utf8.Valid(line) {
			return nil, &Error{Line: i + 1, Problem: "not UTF-8"}
		}
	}
	tokens := lexer.Tokenize(string(data))
	if err := checkShape(tokens); err != nil {
		return nil, err
	}
	if how != byNumber {
		keepSpelling(tokens)
	}
	parsed, err := parser.Parse(tokens, 0)
	if err != nil {
		return nil, located(err)
	}
	for _, doc := range parsed.Docs {
		if _, directive := doc.Body.(*ast.DirectiveNode); root == nil && !directive {
			root = doc.Body
		}
	}
	if how == strictly {
		if err := cmp.Or(secondDocument(tokens), missingValue(nil, root)); err != nil {
			return nil, err
		}
	}
	if root != nil {
		if how == strictly {
			if root, err = (&expander{anchors: map[string]anchored{}}).expand(root); err != nil {
				return nil, err
			}
		}
		if err := yaml.NodeToValue(root, f, yaml.Strict()); err != nil {
			return nil, located(err)
		}
	}
	return root, nil
}

// blameTab names a tab in the indentation, up to the line after a fault, as its likely cause.
// Between brackets such a tab is allowed, so it is no fault by itself.
func blameTab(data []byte, fault error) error {
	at, _ := errors.AsType[*Error](fault)
	for i, line := range strings.Split(string(data), "\n") {
		rest := strings.TrimLeft(line, " \t")
		if at != nil && i <= at.Line && rest != "" && rest[0] != '#' && strings.Contains(line[:len(line)-len(rest)], "\t") {
			return errors.Join(&Error{Line: i + 1, Problem: "the line is indented with a tab, and YAML needs spaces"}, fault)
		}
	}
	return fault
}

func located(err error) error {
	if own, ok := errors.AsType[*Error](err); ok {
		return own
	}
	if y, ok := errors.AsType[yaml.Error](err); ok && y.GetToken() != nil {
		return &Error{Line: y.GetToken().Position.Line, Problem: y.GetMessage()}
	}
	return &Error{Line: 1, Problem: err.Error()}
}

// path leads to a value: map keys, and list indexes in decimal.
type path []string

func (p path) to(more ...string) path { return append(p[:len(p):len(p)], more...) }

func (p path) String() string { return strings.Join(p, ".") }

// line returns the line of the last step of p that the file has, and whether it has them all.
func (p path) line(node ast.Node) (line int, whole bool) {
	line = 1
	for _, step := range p {
		var key ast.Node
		if key, node = child(node, step); key == nil {
			return line, false
		}
		line = key.GetToken().Position.Line
	}
	return line, true
}

func child(node ast.Node, step string) (key, value ast.Node) {
	switch n := node.(type) {
	case *ast.AnchorNode:
		return child(n.Value, step)
	case *ast.MappingNode:
		for _, entry := range n.Values {
			if entry.Key.GetToken().Value == step {
				return entry.Key, entry.Value
			}
		}
	case *ast.SequenceNode:
		if i, err := strconv.Atoi(step); err == nil && i >= 0 && i < len(n.Values) {
			return n.Values[i], n.Values[i]
		}
	}
	return nil, nil
}
