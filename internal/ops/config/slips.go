package config

import (
	"strconv"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

// This file keeps the YAML library from guessing, since each of its guesses lifts a limit.

// keepSpelling makes every scalar text, so that the name 4.10 is not 4.1, nor 02134 octal. Only a value can be null.
func keepSpelling(tokens token.Tokens) {
	for _, t := range tokens {
		switch t.Type {
		case token.IntegerType, token.BinaryIntegerType, token.OctetIntegerType, token.HexIntegerType,
			token.FloatType, token.InfinityType, token.NanType, token.BoolType:
			t.Type = token.StringType
		case token.NullType:
			if t.NextType() == token.MappingValueType {
				t.Type = token.StringType
			}
		}
	}
}

// secondDocument refuses anything after the first document. The parser drops all that follows an empty one.
func secondDocument(tokens token.Tokens) error {
	var begun, ended bool
	directiveLine := 0
	for _, t := range tokens {
		if t.Type == token.DirectiveType && !begun {
			directiveLine = t.Position.Line
		}
		if t.Position.Line == directiveLine {
			continue
		}
		switch t.Type {
		case token.CommentType:
		case token.DocumentHeaderType:
			begun, ended = true, ended || begun
		case token.DocumentEndType:
			ended = true
		default:
			if ended {
				return &Error{Line: t.Position.Line, Problem: "a configuration is one YAML document"}
			}
			begun = true
		}
	}
	return nil
}

// missingValue refuses the first key under node that has no value.
func missingValue(at path, node ast.Node) error {
	switch n := node.(type) {
	case *ast.AnchorNode:
		return missingValue(at, n.Value)
	case *ast.TagNode:
		return missingValue(at, n.Value)
	case *ast.NullNode:
		if len(at) > 0 {
			return &Error{Line: n.GetToken().Position.Line, Field: at.String(), Problem: "the value is missing"}
		}
	case *ast.MappingNode:
		for _, entry := range n.Values {
			if err := missingValue(at.to(entry.Key.GetToken().Value), entry.Value); err != nil {
				return err
			}
		}
	case *ast.SequenceNode:
		for i, item := range n.Values {
			if err := missingValue(at.to(strconv.Itoa(i)), item); err != nil {
				return err
			}
		}
	}
	return nil
}
