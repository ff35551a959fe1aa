package raw

import (
	"fmt"
	"strconv"
	"time"
	"unicode"
)

// column is one CSV column of rows of type T.
type column[T any] struct {
	name   string
	format func(line []byte, row *T) []byte
	parse  func(field string, row *T) error
	// An optional column is missing from the runs of earlier releases.
	optional bool
}

func optional[T any](c column[T]) column[T] {
	c.optional = true
	return c
}

func newColumn[T, V any](name string, at func(*T) *V, format func([]byte, V) []byte, parse func(string) (V, error)) column[T] {
	return column[T]{
		name:   name,
		format: func(line []byte, row *T) []byte { return format(line, *at(row)) },
		parse: func(field string, row *T) (err error) {
			*at(row), err = parse(field)
			return err
		},
	}
}

func unsigned[T any](name string, at func(*T) *uint64) column[T] {
	return newColumn(name, at,
		func(b []byte, v uint64) []byte { return strconv.AppendUint(b, v, 10) },
		func(s string) (uint64, error) { return strconv.ParseUint(s, 10, 64) })
}

func integer[T any](name string, at func(*T) *int) column[T] {
	return newColumn(name, at, func(b []byte, v int) []byte { return strconv.AppendInt(b, int64(v), 10) }, strconv.Atoi)
}

func flag[T any](name string, at func(*T) *bool) column[T] {
	return newColumn(name, at, strconv.AppendBool, strconv.ParseBool)
}

// decimal keeps a float32's digits, which halves the column.
func decimal[T any](name string, at func(*T) *float64) column[T] {
	return newColumn(name, at,
		func(b []byte, v float64) []byte { return strconv.AppendFloat(b, v, 'g', -1, 32) },
		func(s string) (float64, error) { return strconv.ParseFloat(s, 64) })
}

func micros[T any](name string, at func(*T) *time.Duration) column[T] {
	return newColumn(name, at,
		func(b []byte, v time.Duration) []byte { return strconv.AppendInt(b, v.Microseconds(), 10) },
		func(s string) (time.Duration, error) {
			us, err := strconv.ParseInt(s, 10, 53) // 53 bits of microseconds fit a Duration
			return time.Duration(us) * time.Microsecond, err
		})
}

func named[T any, V fmt.Stringer](name string, parse func(string) (V, error), at func(*T) *V) column[T] {
	return newColumn(name, at, func(b []byte, v V) []byte { return append(b, v.String()...) }, parse)
}

func text[T any](name string, at func(*T) *string) column[T] {
	return newColumn(name, at, appendText, func(s string) (string, error) { return s, nil })
}

// appendText keeps a field on one line, so that a file can be cut at any line
// end. Text that a spreadsheet would take for a formula gets an apostrophe.
func appendText(line []byte, s string) []byte {
	if isPlain(s) {
		return append(line, s...)
	}
	line = append(line, '"')
	if first := s[0]; first == '=' || first == '+' || first == '-' || first == '@' {
		line = append(line, '\'')
	}
	for _, r := range s {
		switch {
		case r == '"':
			line = append(line, `""`...)
		case unicode.IsControl(r):
			line = append(line, ' ')
		default:
			line = append(line, string(r)...)
		}
	}
	return append(line, '"')
}

func isPlain(s string) bool {
	for i := range len(s) {
		if c := s[i]; (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '_' && (c != '-' || i == 0) {
			return false
		}
	}
	return true
}
