package lease

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func at(d time.Duration) mono.Time { return mono.Time(time.Hour + d) }

func TestLeaseCountsFromTheSend(t *testing.T) {
	var h Holder
	request := h.Ask(at(0))
	if !h.Accept(at(3*time.Second), Offer{Version{1, 1}, request, 4 * time.Second}) {
		t.Fatal("a late answer with life left was refused")
	}
	if got := h.Left(at(3 * time.Second)); got != time.Second {
		t.Errorf("left = %v, want 1s", got)
	}
	if !h.Accept(at(3*time.Second), Offer{Version{1, 2}, request, time.Hour}) || h.Expires() != at(Max) {
		t.Errorf("an offer of an hour lasts until %v, want %v", h.Expires().Sub(at(0)), Max)
	}
}

func TestHolderRefuses(t *testing.T) {
	for name, o := range map[string]Offer{
		"no offer":             OfferFrom(nil),
		"a request never made": {Version{3, 1}, 41, Max},
		"a forgotten request":  {Version{3, 1}, 40 - remembered, Max},
		"an old leader":        {Version{1, 99}, 40, Max},
		"an old grant":         {Version{2, 4}, 40, Max},
		"one that has run out": {Version{3, 1}, 40, time.Second},
	} {
		var h Holder
		for range 40 {
			h.Ask(at(0))
		}
		h.Accept(at(0), Offer{Version{2, 5}, 40, 3 * time.Second})
		if h.Accept(at(time.Second), o) || h.Expires() != at(3*time.Second) {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestRebuiltClusterIsObeyedOnceOldLeasesAreOver(t *testing.T) {
	var h Holder
	h.Accept(at(0), Offer{Version{90, 1}, h.Ask(at(0)), time.Second})
	if early := at(Max - 1); h.Accept(early, Offer{Version{1, 1}, h.Ask(early), Max}) {
		t.Error("the fence was dropped while older leases could still run")
	}
	if !h.Accept(at(Max), Offer{Version{1, 2}, h.Ask(at(Max)), Max}) {
		t.Error("the fence outlived every lease")
	}
}

func TestBuckets(t *testing.T) {
	var b Buckets
	if b.Take(at(0), "c", 1) {
		t.Error("drew without a grant")
	}
	grant := func(now, until time.Duration, rate float64) {
		b.Set(at(now), Grant{Expires: at(until), Slices: map[string]float64{"c": rate}})
	}
	holds := func(why string, now time.Duration, want float64) {
		t.Helper()
		if !b.Has(at(now), "c", want) || b.Has(at(now), "c", want+0.01) {
			t.Errorf("%s: the bucket does not hold exactly %v", why, want)
		}
	}
	grant(0, 4*time.Second, 100)
	holds("at the start", 0, 0)
	holds("within the first second", time.Second-1, 0)
	holds("after it", time.Second, 100)
	holds("when idle", 3*time.Second, 100)
	if !b.Take(at(3*time.Second), "c", 30) || b.Take(at(3*time.Second), "c", 71) || b.Take(at(3*time.Second), "other", 1) {
		t.Error("Take is not all or nothing, by cap")
	}
	grant(3*time.Second, 5*time.Second, 200)
	holds("after a raise", 3*time.Second, 70)
	grant(3*time.Second, 5*time.Second, 20)
	holds("after a cut to less than was just drawn", 3*time.Second, 0)
	holds("a second after that draw", 4*time.Second, 20)
	if b.Take(at(5*time.Second), "c", 1) {
		t.Error("drew after the lease")
	}
	grant(6*time.Second, 9*time.Second, 20)
	holds("after a lapse", 6*time.Second, 0)
}
