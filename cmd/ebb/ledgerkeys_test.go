package main

import (
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/value/token"
)

func TestEachTokenGetsItsKeyWhateverEndsItsLine(t *testing.T) {
	signer := token.NewSigner([]byte("key"))
	for _, end := range []string{"\n", "\r\n", "\r"} {
		var tokens, keys string
		for range 3 {
			signed := signer.Issue(token.Assignment{Issued: 1_800_000_000, SampleRate: 1}, "")
			tokens, keys = tokens+signed+end, keys+must(ebb.TokenKey(signed))+"\n"
		}
		expect(t, 0, keys, "ledger", "keys", writeFile(t, "tokens", tokens))
	}
}
