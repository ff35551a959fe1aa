// Package spelling says when two names that people typed are the same name: they may differ in
// letter case, in the space around them, in whether a space may break, and in how an accent is encoded.
//
// That holds for pools, cells, plans, stages, caps, segments and endpoints. It does not for shards,
// which are keys to data: "aB" and "Ab" may well be two.
package spelling

import (
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Key is equal for all spellings of a name. It allocates nothing for lower-case ASCII.
func Key(name string) string {
	if name = strings.TrimSpace(name); !ascii(name) {
		name = norm.NFC.String(strings.ToUpper(strings.ReplaceAll(name, "\u00a0", " "))) // Some capitals have two small forms.
	}
	return strings.ToLower(name)
}

// Same reports whether a and b spell one name. It allocates nothing for ASCII.
func Same(a, b string) bool {
	if ascii(a) && ascii(b) {
		return strings.EqualFold(strings.TrimSpace(a), strings.TrimSpace(b))
	}
	return a == b || Key(a) == Key(b)
}

// Among reports whether names has any spelling of name.
func Among(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return Same(other, name) })
}

// Find returns m's value under any spelling of name, the exact one first.
func Find[V any](m map[string]V, name string) (key string, value V, ok bool) {
	if value, ok = m[name]; ok {
		return name, value, true
	}
	for k, v := range m {
		if Same(k, name) && (!ok || k < key) {
			key, value, ok = k, v, true
		}
	}
	return key, value, ok
}

func ascii(s string) bool {
	for i := range len(s) {
		if s[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
