package fanout

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAClosedConnectionAloneDoesNotShowThatAGateHasEnded(t *testing.T) {
	for _, c := range []struct {
		silent                          time.Duration
		notice, moving, refuses, cutOff bool
	}{{notice: true}, {refuses: true}, {cutOff: true}, {notice: true, moving: true, cutOff: true}, {notice: true, silent: goneAfter, cutOff: true}} {
		r, now := relayWith(t, 0)
		p, err := r.Join(&ebbv1.PeerHello{Protocol: peerwire.Protocol, Gate: &ebbv1.GateRecord{Id: 1, Addr: "a:1", Pool: "p", Cores: 1}})
		if err != nil || r.Renew(now, p, &ebbv1.Renewal{Request: 1, Claim: &ebbv1.GateClaim{}}) != nil {
			t.Fatal("the gate was refused")
		}
		for end := now.Add(c.silent); now < end; now = now.Add(TickEvery) {
			r.Tick(now)
		}
		r.Notice(p, c.notice)
		if r.Leave(p, c.moving); c.refuses {
			r.Ended(p)
		}
		if news := r.News(); news[len(news)-1].CutOff != c.cutOff {
			t.Errorf("with %+v, the news is %v", c, news)
		}
	}
}
