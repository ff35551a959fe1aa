package export_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/lanternfeed/ebb/internal/value/ledger/export"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

func written(t *testing.T, newWriter func(io.Writer) export.Writer, n int) []byte {
	var out bytes.Buffer
	w := newWriter(&out)
	for i := range n {
		if err := w.Write(&uplift.Record{
			Assignment: token.Assignment{
				ID: token.ID{Source: 1 << 63, Seq: uint64(i)}, Issued: 1_800_000_000, User: 9, Segment: `=cmd(),"x"`, Plan: "重い", Version: "v\xff",
				Served: "m1", Treated: true, Probability: float64(float32(0.95)), SampleRate: 1, Hint: -2, Shift: 0.5,
				Refused: token.Refused{Plan: "first", Version: "v2", Probability: 0.5, Hint: 3},
			},
			HasOutcome: i%2 == 0, Outcome: float64(i) - 0.1,
		}); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestCSVKeepsNamesAsText(t *testing.T) {
	const want = `source,seq,issued,user_hash,segment,plan,version,treated,delivered,sticky_holdout,probability,sample_rate,hint,peer_hint,hint_level,outcome,refused_plan,refused_version,refused_probability,refused_hint,served_version,"key"
-9223372036854775808,0,2027-01-15T08:00:00Z,9,"'=cmd(),""x""",重い,v�,true,false,false,0.95,1.0,-2.0,-1.5,0.0,-0.1,first,v2,0.5,3.0,m1,8000000000000000-0
-9223372036854775808,1,2027-01-15T08:00:00Z,9,"'=cmd(),""x""",重い,v�,true,false,false,0.95,1.0,-2.0,-1.5,0.0,,first,v2,0.5,3.0,m1,8000000000000000-1
`
	if got := string(written(t, export.NewCSV, 2)); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestParquetReadsBack(t *testing.T) {
	for _, n := range []int{0, 10000} {
		data := written(t, export.NewParquet, n)
		rows, err := parquet.Read[export.Row](bytes.NewReader(data), int64(len(data)))
		if err != nil || len(rows) != n {
			t.Fatalf("%d rows of %d, %v", len(rows), n, err)
		}
		for i, r := range rows {
			if r.Source != -1<<63 || r.Seq != int64(i) || r.Segment != `=cmd(),"x"` || r.Probability != 0.95 || r.Issued != 1_800_000_000_000 ||
				(r.Outcome != nil) != (i%2 == 0) || r.Outcome != nil && *r.Outcome != float64(i)-0.1 {
				t.Fatalf("row %d: %+v", i, r)
			}
		}
	}
}
