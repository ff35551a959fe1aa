package ledger

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestTheVersionThatServedIsStored(t *testing.T) {
	signer := token.NewSigner([]byte("key"))
	for _, refused := range []token.Refused{{}, {Plan: "first", Version: "v9", Probability: 0.5}} {
		a := token.Assignment{Issued: time.Now().Unix(), Segment: "us", Plan: "p", Version: "v2", Served: "v1", Treated: true, Delivered: true, SampleRate: 1, Refused: refused}
		_, rows, err := door{signers: []*token.Signer{signer}}.check([]*ebbv1.LedgerEntry{{Token: signer.Sign(a)}})
		var open, stored block.Block
		if open.Extend(rows); err != nil || stored.Decode(open.Compressed()) != nil || len(stored.Rows) != 1 {
			t.Fatal(err, stored)
		}
		_ = stored.Each(func(r *uplift.Record) error {
			if r.Assignment != a {
				t.Errorf("got %+v, want %+v", r.Assignment, a)
			}
			return nil
		})
	}
}
