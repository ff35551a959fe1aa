package place

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestACongestedLineTakesNoPlanForAWhile(t *testing.T) {
	w := newWorld(t, 1, 1)
	line, _ := w.Current()
	takesAPlan := func() bool {
		d := choose.Decision{Plan: new(choose.Plan)}
		Vet(w.now, &d, line)
		return d.Plan != nil
	}
	if w.Hear(w.now, line, &pb.ToClient{Id: 1, CongestionNs: 1}); takesAPlan() {
		t.Error("it took one at once")
	}
	if w.wait(2 * firstGap); !takesAPlan() {
		t.Error("it still takes none")
	}
}

// Their demand grows at the pace of a safe start, to ten times what the link carries. They hear of its queue when their orders have passed it.
func TestManyClientsKeepTheirLinksQueueShortAndItsUseHigh(t *testing.T) {
	const takes, ramp, lasts = ms, mono.Time(20 * time.Second), mono.Time(60 * time.Second)
	type word struct {
		at     mono.Time
		to     *backoff
		excess time.Duration
	}
	for _, clients := range []int{10, 100, 1000} {
		random, all := rand.New(rand.NewPCG(1, 0)), make([]backoff, clients)
		var words []word
		var clearAt mono.Time
		var deepest, used time.Duration
		for now := mono.Time(time.Second); now < lasts; now = now.Add(takes / 10) {
			for ; len(words) > 0 && words[0].at <= now; words = words[1:] {
				words[0].to.hear(now, words[0].excess, random.Float64)
			}
			b := &all[random.IntN(clients)]
			if random.Int64N(int64(ramp)) > int64(now) || !b.admits(now) {
				continue
			}
			clearAt = max(clearAt, now).Add(takes)
			words = append(words, word{clearAt, b, clearAt.Sub(now) - 25*ms})
			deepest, used = max(deepest, clearAt.Sub(now)), used+takes
		}
		if deepest >= silentAfter || used < time.Duration(lasts)/4 {
			t.Errorf("with %d clients, the queue reached %v and the link was used for %v", clients, deepest, used)
		}
	}
}

func TestOnePauseOfARelayLeavesOnlyTheFirstGap(t *testing.T) {
	var b backoff
	now := mono.Time(time.Hour)
	for excess := 300 * ms; excess > 0; excess -= 10 * ms { // The orders that waited are answered together.
		now = now.Add(ms)
		b.hear(now, excess, func() float64 { return 0.5 })
	}
	if now = now.Add(waitAfterPause * 300 * ms); !b.admits(now) || !b.admits(now.Add(firstGap)) {
		t.Errorf("the gap is %v", time.Duration(b.gap.Load()))
	}
}

func TestTheLongestGapHealsWithinSeconds(t *testing.T) {
	var b backoff
	b.gap.Store(int64(longestGap))
	start := mono.Time(time.Hour)
	now := start
	for ; b.gap.Load() > int64(10*ms); now = now.Add(ms) {
		if b.admits(now) {
			b.hear(now, 0, nil)
		}
	}
	if t.Log(now.Sub(start)); now.Sub(start) > 7*time.Second {
		t.Fail()
	}
}

func TestABusyClientRecoversFromOverloadWithinASecond(t *testing.T) {
	const every, overload = ms / 2, 10 * time.Second
	var b backoff
	calm := mono.Time(time.Hour).Add(overload)
	var lastRefused mono.Time
	for now := calm.Add(-overload); now.Sub(calm) < overload; now = now.Add(every) {
		switch {
		case !b.admits(now):
			lastRefused = now
		case now < calm:
			b.hear(now, 40*ms, func() float64 { return 1 })
		default:
			b.hear(now, 0, nil)
		}
	}
	if took := lastRefused.Sub(calm); took < 0 || took > time.Second {
		t.Errorf("it took %v", took)
	}
}
