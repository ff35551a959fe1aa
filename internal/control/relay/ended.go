package relay

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/transport"
)

// A killed process has closed its port within endsWithin, and the news of a mass reclaim is out by then.
const endsWithin = time.Second

// checkEnded asks the host of a gate that has left whether that still listens. Something on the way may have closed
// its connection, and a stop must then go on counting it.
func (r *Relay) checkEnded(ctx context.Context, gate *fanout.Peer, addr string) {
	if !wait.Sleep(ctx, endsWithin) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, endsWithin)
	defer cancel()
	if conn, err := r.cfg.Transport.Dial(ctx, addr, transport.Gate); err == nil {
		_ = conn.Close() // Nothing was sent.
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		r.update(func(mono.Time) { r.core.Ended(gate) })
	}
}
