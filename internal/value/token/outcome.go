package token

import "fmt"

// MaxOutcomeName is the longest name of an outcome, in bytes. A token takes one outcome for each name.
const MaxOutcomeName = 64

// ErrOutcomeName says what [IsOutcomeName] wants.
var ErrOutcomeName = fmt.Errorf("an outcome's name is up to %d lower-case letters, digits and underscores, and starts with a letter", MaxOutcomeName)

// IsOutcomeName reports whether an outcome may have the name. No name has a second spelling, under which it could count twice.
func IsOutcomeName(name string) bool {
	for i, c := range []byte(name) {
		if letter, other := 'a' <= c && c <= 'z', '0' <= c && c <= '9' || c == '_'; !letter && (i == 0 || !other) {
			return false
		}
	}
	return name != "" && len(name) <= MaxOutcomeName
}
