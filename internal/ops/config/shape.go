package config

import (
	"fmt"

	"github.com/goccy/go-yaml/token"
)

// Both are well past what a valid configuration needs.
const (
	maxDepth       = 10
	maxScalarBytes = 256
)

// checkShape refuses deep nesting and long keys before they are parsed. The YAML
// library keeps the whole path of each node, so 64 KiB of either takes gigabytes.
func checkShape(tokens token.Tokens) error {
	var (
		blocks      []int // the indentation of each open block
		brackets    int
		line, inset int
	)
	for _, t := range tokens {
		if t.Type == token.CommentType {
			continue
		}
		if t.Position.Line != line && brackets == 0 {
			line, inset = t.Position.Line, t.Position.Column
			for len(blocks) > 0 && blocks[len(blocks)-1] >= inset {
				blocks = blocks[:len(blocks)-1]
			}
		}
		switch t.Type {
		case token.SequenceStartType, token.MappingStartType:
			brackets++
		case token.SequenceEndType, token.MappingEndType:
			brackets = max(0, brackets-1)
		case token.SequenceEntryType, token.MappingKeyType:
			blocks = append(blocks, inset)
		case token.MappingValueType:
			if brackets == 0 {
				blocks = append(blocks, inset)
			}
		}
		if len(blocks)+brackets > maxDepth {
			return &Error{Line: t.Position.Line, Problem: fmt.Sprintf("nested more than %d deep", maxDepth)}
		}
		if len(t.Value) > maxScalarBytes && t.Type != token.InvalidType {
			return &Error{Line: t.Position.Line, Problem: fmt.Sprintf("a key or a value of %d bytes is too long", len(t.Value))}
		}
	}
	return nil
}
