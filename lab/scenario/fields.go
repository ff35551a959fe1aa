package scenario

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

// maxFields bounds a file once its aliases are expanded.
const maxFields = 50_000

var wholeNumber = regexp.MustCompile(`(^|\.)(schema|seed|max_parallel_parts|times|hosts|host_cores|shards|candidate_bytes|batch\.max|count|cells)$`)

// fields knows which fields a file sets and where, by paths such as
// "events[2].cold.speed". Decoding alone cannot tell a zero from a field that
// was left out, and forgets lines.
type fields struct {
	root    ast.Node
	lines   map[string]int
	keys    map[string][]string
	paths   map[*token.Token]string
	anchors map[string]ast.Node
	visited int
}

func indexFields(tree *ast.File) (*fields, error) {
	f := &fields{lines: map[string]int{}, keys: map[string][]string{}, paths: map[*token.Token]string{}, anchors: map[string]ast.Node{}}
	for _, doc := range tree.Docs {
		if doc.Body == nil || doc.Body.Type() == ast.DirectiveType {
			continue
		}
		if f.root != nil {
			return nil, fmt.Errorf("line %d: a second document starts; a file holds one scenario", doc.Body.GetToken().Position.Line)
		}
		f.root = doc.Body
	}
	if f.root == nil {
		return nil, errors.New("the scenario is empty")
	}
	return f, f.visit(f.root, "")
}

func (f *fields) visit(node ast.Node, path string) error {
	if f.visited++; f.visited > maxFields || len(path) > 1024 {
		return fmt.Errorf("the scenario has more than %d values, or nests too deeply", maxFields)
	}
	if node == nil {
		return nil
	}
	f.paths[node.GetToken()] = path
	switch n := node.(type) {
	case *ast.NullNode:
		return f.errorf(path, "has no value")
	case *ast.FloatNode, *ast.StringNode:
		// The YAML library would cut the fraction off.
		x, _ := strconv.ParseFloat(n.GetToken().Value, 64)
		if x != math.Trunc(x) && wholeNumber.MatchString(path) {
			return f.errorf(path, "must be a whole number")
		}
	case *ast.TagNode:
		return f.errorf(path, "has a YAML tag, which scenarios do not use")
	case *ast.AnchorNode:
		f.anchors[n.Name.GetToken().Value] = n.Value
		return f.visit(n.Value, path)
	case *ast.AliasNode:
		return f.visit(f.anchors[n.Value.GetToken().Value], path)
	case *ast.SequenceNode:
		for i, item := range n.Values {
			itemPath := fmt.Sprintf("%s[%d]", path, i)
			f.lines[itemPath] = item.GetToken().Position.Line
			if err := f.visit(item, itemPath); err != nil {
				return err
			}
		}
	case *ast.MappingNode:
		rejoinProse(n)
		for _, entry := range n.Values {
			entryPath := path
			if key := entry.Key.GetToken(); !entry.Key.IsMergeKey() {
				entryPath = strings.TrimPrefix(path+"."+key.Value, ".")
				f.keys[path] = append(f.keys[path], key.Value)
				f.lines[entryPath], f.paths[key] = key.Position.Line, entryPath
			}
			if err := f.visit(entry.Value, entryPath); err != nil {
				return err
			}
		}
	}
	return nil
}

// rejoinProse undoes what YAML makes of a comma in {why: one thing, and another},
// which is a second key with no colon and no value.
func rejoinProse(n *ast.MappingNode) {
	var prose *ast.StringNode
	n.Values = slices.DeleteFunc(n.Values, func(entry *ast.MappingValueNode) bool {
		key := entry.Key.GetToken()
		if prose != nil && key.NextType() != token.MappingValueType {
			prose.Value += ", " + key.Value
			return true
		}
		if prose = nil; key.Value == "why" || key.Value == "catches" {
			prose, _ = entry.Value.(*ast.StringNode)
		}
		return false
	})
}

func (f *fields) has(path string) bool { return f.lines[path] > 0 }

// errorf blames a field. One that was left out gets the line of its parent.
func (f *fields) errorf(path, format string, args ...any) error {
	near := path
	for near != "" && !f.has(near) {
		near = near[:max(0, strings.LastIndexAny(near, ".["))]
	}
	return fmt.Errorf("line %d: %s: %s", max(1, f.lines[near]), path, fmt.Sprintf(format, args...))
}

// refuse is the error of an UnmarshalYAML, with the place that explain needs.
func refuse(unmarshal func(any) error, message string) error {
	var node ast.Node
	if err := unmarshal(&node); err != nil {
		return err
	}
	return &yaml.SyntaxError{Message: message, Token: node.GetToken()}
}

// explain restates the YAML library's error with the file's own names.
func (f *fields) explain(err error) error {
	var located yaml.Error
	if !errors.As(err, &located) || located.GetToken() == nil {
		return err
	}
	message := located.GetMessage()
	var (
		wrongType *yaml.TypeError
		unknown   *yaml.UnknownFieldError
		wrongNode *yaml.UnexpectedNodeTypeError
	)
	if errors.As(err, &wrongType) {
		message = "must be " + describe(wrongType.DstType)
	} else if errors.As(err, &unknown) {
		message = "unknown field"
	} else if errors.As(err, &wrongNode) {
		message = "must be a " + strings.Replace(wrongNode.Expected.YAMLName(), "sequence", "list, as in [a, b]", 1)
	}
	if path := f.paths[located.GetToken()]; path != "" {
		message = path + ": " + message
	}
	return fmt.Errorf("line %d: %s", located.GetToken().Position.Line, message)
}

func describe(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Float64:
		return "a number"
	case reflect.Int, reflect.Uint64:
		return "a whole number"
	case reflect.Bool:
		return "true or false"
	case reflect.String:
		return "text"
	default:
		return "a " + t.Kind().String()
	}
}
