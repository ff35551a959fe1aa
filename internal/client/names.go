package client

import (
	"errors"
	"strings"
	"unicode"
	"unicode/utf8"
)

var errNotText = errors.New("want UTF-8 with no control characters")

// CheckName is for a segment or an endpoint that a sidecar was given. In another encoding it would match none that
// is configured, and so escape that one's limits.
func CheckName(name string) error {
	if strings.ContainsFunc(name, func(r rune) bool {
		return r == utf8.RuneError || r == '\uFEFF' || unicode.IsControl(r) && !unicode.IsSpace(r)
	}) {
		return errNotText
	}
	return nil
}
