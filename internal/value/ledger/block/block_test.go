package block_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

// traffic is n outcomes from 10,000 clients, with no user twice and full-precision outcomes.
func traffic(n int) *block.Block {
	w, segments, b := upliftest.NewWorld(1), upliftest.Drift(0), &block.Block{}
	w.Missing = 0
	seqs := make([]uint64, 10000)
	for i := range n {
		r, client := w.Request(&segments[i%3]).Record, uint64(w.Rand.IntN(len(seqs)))
		seqs[client]++
		r.ID = token.ID{Source: rand.NewPCG(client, 1).Uint64(), Seq: 1_000_000 + seqs[client]}
		r.Issued, r.User = 1_800_000_000+w.Rand.Int64N(4), r.User>>16
		b.Add(&r)
	}
	return b
}

func records(b *block.Block) map[token.ID]uplift.Record {
	all := map[token.ID]uplift.Record{}
	_ = b.Each(func(r *uplift.Record) error {
		all[r.ID] = *r
		return nil
	})
	return all
}

func TestBothEncodingsKeepEveryRecord(t *testing.T) {
	for _, n := range []int{0, 1, 64, 1000} {
		b := traffic(n)
		want, plain := records(b), b.AppendTo(nil)
		var joined, decoded block.Block
		joined.Extend(b.Slice(n/2, n))
		joined.Extend(b.Slice(0, n/2))
		joined.Sort()
		for _, data := range [][]byte{plain, joined.Compressed()} {
			if err := decoded.Decode(data); err != nil || len(want) != n || !reflect.DeepEqual(records(&decoded), want) {
				t.Errorf("%d rows came back as %d other ones, %v", n, len(decoded.Rows), err)
			}
		}
	}
}

func TestASecondChoiceKeepsItsFirstDraw(t *testing.T) {
	want := uplift.Record{Assignment: token.Assignment{Segment: "s", Unlisted: true, Plan: "second", Probability: 0.5, SampleRate: 1}}
	want.Refused = token.Refused{Plan: "first", Version: "v2", Probability: 0.75, Hint: 3, Shift: -0.5}
	var own, decoded block.Block
	own.Add(&want)
	b := traffic(100)
	b.Extend(&own)
	b.Sort()
	if err := decoded.Decode(b.Compressed()); err != nil || records(&decoded)[want.ID] != want {
		t.Errorf("got %+v, %v", records(&decoded)[want.ID], err)
	}
}

func TestSharedControlsAreKeptInSealedBlocks(t *testing.T) {
	want := uplift.Record{Assignment: token.Assignment{Plan: "deep", Probability: 0.5, SampleRate: 1}}
	want.Shared = token.Shared{Plans: "\x04deep\x00\x05heavy\x02v2", Odds: [token.MaxSharing]float32{0.25, 0.5}}
	var own, decoded block.Block
	own.Add(&want)
	if err := decoded.Decode(own.Slice(0, 1).AppendTo(nil)); err != nil {
		t.Fatal(err)
	}
	b := traffic(100)
	b.Extend(&decoded)
	b.Sort()
	if err := decoded.Decode(b.Compressed()); err != nil || records(&decoded)[want.ID] != want {
		t.Errorf("got %+v, %v", records(&decoded)[want.ID], err)
	}
}

func TestARowTakesUnder28Bytes(t *testing.T) {
	b := traffic(1 << 16)
	unsorted := len(b.Compressed())
	b.Sort()
	size := float64(len(b.Compressed())) / (1 << 16)
	t.Logf("bytes a row: %.1f; unsorted %.1f; plain %.1f", size, float64(unsorted)/(1<<16), float64(len(b.AppendTo(nil)))/(1<<16))
	if size >= 28 {
		t.Error("too large")
	}
}

func TestDamageToAStoredBlockIsNoticed(t *testing.T) {
	original := traffic(50)
	data, want := original.Compressed(), records(original)
	var b block.Block
	for i := range data {
		if data[i] ^= 4; b.Decode(data) == nil && !reflect.DeepEqual(records(&b), want) {
			t.Errorf("a flipped bit in byte %d changed the records", i)
		}
		if data[i] ^= 4; b.Decode(data[:i]) == nil {
			t.Errorf("decoded the first %d bytes", i)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(traffic(3).AppendTo(nil))
	f.Add(traffic(3).Compressed())
	f.Fuzz(func(t *testing.T, data []byte) {
		var b, again block.Block
		if b.Decode(data) != nil {
			return
		}
		if err := again.Decode(b.AppendTo(nil)); err != nil || len(records(&again)) != len(records(&b)) {
			t.Errorf("%d rows came back as %d, %v", len(b.Rows), len(again.Rows), err)
		}
	})
}

func BenchmarkSeal(b *testing.B) {
	rows := traffic(1 << 16)
	for b.Loop() {
		var open block.Block
		open.Extend(rows)
		open.Sort()
		open.Compressed()
	}
}
