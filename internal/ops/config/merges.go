package config

import (
	"fmt"

	"github.com/goccy/go-yaml/ast"
)

// maxExpanded is the most keys and values, with each alias written out. A text of MaxBytes has far fewer of its own.
const maxExpanded = 1 << 19

// expander writes out aliases and merges. The library lets the last of two entries win, but
// a written key must win over a merged one, and an earlier merge over a later one.
type expander struct {
	anchors map[string]anchored
	nodes   int
}

type anchored struct {
	node  ast.Node
	nodes int
}

// expand changes the tree in place, and returns what stands for node. Aliases share their anchor's nodes.
func (e *expander) expand(node ast.Node) (_ ast.Node, err error) {
	if e.nodes++; e.nodes > maxExpanded {
		return nil, faultAt(node, "with its aliases written out, the configuration has over %d values", maxExpanded)
	}
	switch n := node.(type) {
	case *ast.AnchorNode:
		before := e.nodes
		node, err = e.expand(n.Value)
		e.anchors[n.Name.GetToken().Value] = anchored{node, e.nodes - before}
	case *ast.AliasNode:
		name := n.Value.GetToken().Value
		a, known := e.anchors[name]
		if !known {
			return nil, faultAt(n, "there is no anchor %q above", name)
		}
		node, e.nodes = a.node, e.nodes+a.nodes
	case *ast.TagNode:
		n.Value, err = e.expand(n.Value)
	case *ast.MappingKeyNode:
		return e.expand(n.Value)
	case *ast.SequenceNode:
		for i := 0; i < len(n.Values) && err == nil; i++ {
			n.Values[i], err = e.expand(n.Values[i])
		}
	case *ast.MappingNode:
		err = e.expandMap(n)
	}
	return node, err
}

// expandMap puts the merged keys first.
func (e *expander) expandMap(n *ast.MappingNode) error {
	var merged, written []*ast.MappingValueNode
	for _, entry := range n.Values {
		key, err := e.expand(entry.Key)
		if err != nil {
			return err
		}
		var plain bool
		if entry.Key, plain = key.(ast.MapKeyNode); !plain {
			return faultAt(key, "want a single plain key")
		}
		if entry.Value, err = e.expand(entry.Value); err != nil {
			return err
		}
		if !entry.Key.IsMergeKey() {
			written = append(written, entry)
			continue
		}
		sources := []ast.Node{untagged(entry.Value)}
		if list, ok := sources[0].(*ast.SequenceNode); ok {
			sources = list.Values
		}
		for _, source := range sources {
			m, ok := untagged(source).(*ast.MappingNode)
			if !ok {
				return faultAt(entry.Key, "only maps can be merged")
			}
			merged = append(merged, m.Values...)
		}
	}
	n.Values = overlay(merged, written)
	return nil
}

// overlay keeps the first of each merged key that is not written too, and then the written ones.
func overlay(merged, written []*ast.MappingValueNode) (entries []*ast.MappingValueNode) {
	seen := map[string]bool{}
	for _, entry := range written {
		seen[keyOf(entry)] = true
	}
	for _, entry := range merged {
		if !seen[keyOf(entry)] {
			seen[keyOf(entry)], entries = true, append(entries, entry)
		}
	}
	return append(entries, written...)
}

func keyOf(entry *ast.MappingValueNode) string { return untagged(entry.Key).GetToken().Value }

func untagged(node ast.Node) ast.Node {
	if n, ok := node.(*ast.TagNode); ok {
		return n.Value
	}
	return node
}

func faultAt(node ast.Node, format string, args ...any) error {
	return &Error{Line: node.GetToken().Position.Line, Problem: fmt.Sprintf(format, args...)}
}
