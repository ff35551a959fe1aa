package token_test

import (
	"bytes"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/token"
)

// maxLenOf04 is the longest token that clients and relays of 0.4 pass on.
const maxLenOf04 = 594

func plainSigner() *token.Signer {
	s := token.NewSigner(key)
	s.SetSealing(false)
	return s
}

func TestATokenRevealsNothingOfItsRequest(t *testing.T) {
	signer, a := token.NewSigner(key), typical
	a.Segment, a.Features = "likely_to_leave", token.Features{Layout: 7, Bins: 0x1122334455667788, Factor: token.Short(1.5)}
	first, second := signer.Issue(a, "ann"), signer.Issue(a, "ann")
	shown, err := token.ParseWhole(first)
	hidden, _ := signer.Verify(first)
	if want := (token.Assignment{ID: hidden.ID, Issued: a.Issued, User: shown.User, SampleRate: 1}); err != nil || shown != want {
		t.Errorf("with no key it reads %+v, %v", shown, err)
	}
	if other, _ := token.ParseWhole(signer.Issue(a, "bob")); other.User != shown.User {
		t.Error("it tells users apart")
	}
	const shell = 37
	one, _ := base64.RawURLEncoding.DecodeString(first)
	two, _ := base64.RawURLEncoding.DecodeString(second)
	for i := shell; i+6 <= len(one); i++ {
		if bytes.Contains(two, one[i:i+6]) {
			t.Fatalf("two tokens of like requests share the bytes at %d", i)
		}
	}
}

func TestATokensLengthDoesNotTellShortSegmentsApart(t *testing.T) {
	signer, a := token.NewSigner(key), typical
	for n := range 33 {
		if a.Segment = strings.Repeat("s", n); len(signer.Sign(a)) != len(signer.Sign(typical)) {
			t.Errorf("a segment of %d bytes has another length", n)
		}
	}
}

func TestASealedTokenHasItsKeyInTheExportAndFitsOlderClients(t *testing.T) {
	signer, a := token.NewSigner(key), typical
	a.ID.Seq, a.SampleRate = 1<<42-1, 0.5
	a.Plan, a.Version = strings.Repeat("p", token.MaxName), strings.Repeat("v", 104)
	for n := range token.MaxName + 1 {
		a.Segment = strings.Repeat("s", n)
		s := signer.Sign(a)
		if outside, err := token.Parse(s); err != nil || outside != (token.Outside{ID: a.ID, Issued: a.Issued}) || len(s) > maxLenOf04 {
			t.Fatalf("with a segment of %d bytes, %d characters show %+v, %v", n, len(s), outside, err)
		}
	}
}
