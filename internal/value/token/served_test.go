package token

import (
	"strings"
	"testing"
	"unicode/utf8"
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
