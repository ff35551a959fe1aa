package gate

import (
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/netpoll"
)

// overtakenFor is how long baseline stops polling once a poll has let one of its calls overtake another.
const overtakenFor = time.Minute

// inBaseline is global because the network poller and the cores are.
var inBaseline baselineYield

// baselineYield is what Yield does in a baseline call, until the end of a gate's
// lease. With one P it polls, so that the gate can answer its clients. With
// several it keeps threads off one another's cores.
type baselineYield struct {
	pollFrom, pollUntil, napUntil atomic.Int64 // each a mono.Time
	pollEvery                     atomic.Int64 // a time.Duration
	polling                       atomic.Bool
}

// keepPolling polls every baselinePoll, or less often on a host with little idle
// time, where the same cost would lengthen baseline's queue more.
func (b *baselineYield) keepPolling(until mono.Time, idleShare float64) {
	const roomy, least = 0.35, 0.01
	tight := max(1, roomy/max(idleShare, least))
	b.pollEvery.Store(int64(float64(baselinePoll) * tight * tight))
	b.pollUntil.Store(int64(until))
}

func (b *baselineYield) keepNapping(until mono.Time) { b.napUntil.Store(int64(until)) }

func (b *baselineYield) yield() {
	pollUntil, napUntil := mono.Time(b.pollUntil.Load()), mono.Time(b.napUntil.Load())
	if pollUntil == 0 && napUntil == 0 {
		return
	}
	now := mono.Now()
	if now < pollUntil && now >= mono.Time(b.pollFrom.Load()) {
		b.poll(now)
	}
	if now < napUntil {
		keepApart(now, false)
	}
}

// poll is harmless only in a server that makes the calls it reads wait their turn.
// In any other they would share the core, which lengthens the slowest calls most.
func (b *baselineYield) poll(now mono.Time) {
	if !b.polling.CompareAndSwap(false, true) {
		b.pollFrom.Store(int64(now.Add(overtakenFor)))
		return
	}
	netpoll.Poll(now, time.Duration(b.pollEvery.Load()))
	b.polling.Store(false)
}
