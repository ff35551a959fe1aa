package main

import (
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"
	"unicode"
)

func TestNoErrorAndNoJSONSteersTheTerminal(t *testing.T) {
	const name = "é\x1b[2K\r\u009b\u202e\U000e0001"
	steers := func(r rune) bool { return !unicode.IsGraphic(r) && r != '\n' }
	for _, asJSON := range []bool{false, true} {
		var out, failure strings.Builder
		c := &console{Out: &out, Err: &failure, JSON: asJSON}
		c.fail(errors.New(name))
		if err := c.print(name, func(io.Writer) {}); err != nil || strings.ContainsFunc(out.String()+failure.String(), steers) {
			t.Errorf("it printed %q and %q: %v", &out, &failure, err)
		}
		var decoded string
		if asJSON && (json.Unmarshal([]byte(out.String()), &decoded) != nil || decoded != name) {
			t.Errorf("%q reads back as %q", &out, decoded)
		}
	}
}
