package directory

import (
	"slices"
	"testing"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAKeptRecordStandsWhileAnySourceThatBroughtItDoes(t *testing.T) {
	d := New(0)
	first, second := d.Open(), d.Open()
	kept := func(ids ...uint64) *ebbv1.GateNews {
		news := &ebbv1.GateNews{}
		for _, id := range ids {
			r := record(id, 1, 1, true)
			r.Kept, news.Gates = true, append(news.Gates, r)
		}
		return news
	}
	expect := func(when string, want []uint64, heard ...*Source) {
		t.Helper()
		var lapsed []uint64
		for range 4 * (lapse/time.Second + 1) {
			for _, s := range heard {
				d.HearFrom(s, nil)
			}
			lapsed = append(lapsed, d.Advance(d.last.Add(time.Second/4))...)
		}
		if !slices.Equal(lapsed, want) {
			t.Errorf("%s, the gates %v lapsed, want %v", when, lapsed, want)
		}
	}
	if a, b := d.HearFrom(first, kept(1, 2, 3, 4)), d.HearFrom(second, kept(1, 2, 3)); len(a) != 4 || len(b) != 0 {
		t.Errorf("%d records were new from the first source, and %d from the second", len(a), len(b))
	}
	expect("with nothing repeated", nil, first, second)
	d.HearFrom(first, &ebbv1.GateNews{Lapsed: []uint64{3, 4}})
	expect("once one source has given two up", []uint64{4}, first, second)
	expect("once it has fallen silent", nil, second)
	anew := d.Open()
	d.HearFrom(anew, kept(1, 3))
	expect("once the other has begun anew without one", []uint64{2}, anew)
}
