package token

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

func TestLongServedVersionsStayApart(t *testing.T) {
	signer := NewSigner([]byte("key"))
	for _, segment := range []string{"s", strings.Repeat("s", MaxName)} {
		recorded := map[string]bool{}
		for _, last := range "ab" {
			served := "embed=" + strings.Repeat("é", 32) + "+ranker=" + strings.Repeat("0", 63) + string(last)
			a := Assignment{Segment: segment, Plan: segment, Version: segment[len(segment)/2:], Served: served, Treated: true, Delivered: true, SampleRate: 1}
			got, err := signer.Verify(signer.Issue(a, "user"))
			if err != nil || got.Served == "" || !utf8.ValidString(got.Served) || recorded[got.Served] {
				t.Errorf("%q was recorded as %q: %v", served, got.Served, err)
			}
			recorded[got.Served] = true
		}
	}
}

// This is expected to fail: journal/bugs/bug-token-reveals-its-request.md.
func TestATokenRevealsNothingOfItsRequest(t *testing.T) {
	read, _ := Parse(NewSigner([]byte("key")).Issue(Assignment{Segment: "likely_to_leave", Hint: 0.5, SampleRate: 1}, "user"))
	knownbug.Shows(t, read.Segment == "likely_to_leave" || read.Hint == 0.5, "its holder can read its segment and hint with no key")
}
