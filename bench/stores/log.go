package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/ops/admin"
)

// reply is where one request's time went. late and overslept are the delays of the benchmark's own timers.
type reply struct {
	at, took, late, read, overslept, held, cutoff time.Duration
	reason                                        ebb.Reason
}

// log writes the replies, if the run has a directory for them.
func (r *run) log(replies []reply) error {
	if r.Logs == "" {
		return nil
	}
	text := []byte("at_us,took_us,late_us,read_us,overslept_us,held_us,cutoff_us,reason\n")
	for _, y := range replies {
		for _, d := range []time.Duration{y.at, y.took, y.late, y.read, y.overslept, y.held, y.cutoff} {
			text = fmt.Appendf(text, "%d,", d.Microseconds())
		}
		text = fmt.Appendln(text, y.reason)
	}
	return os.WriteFile(r.logFile("csv"), text, 0o644)
}

// logStatus notes what the leader says of the store every second, and writes that at stop.
func (r *run) logStatus(leader *admin.Client) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var polls sync.WaitGroup
	if r.Logs != "" {
		polls.Go(func() {
			var text []byte
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				status, _ := leader.Status(ctx)
				text = fmt.Appendln(text, status.GetPolicy().GetStores())
			}
			if err := os.WriteFile(r.logFile("status"), text, 0o644); err != nil {
				log.Print(err)
			}
		})
	}
	return func() { cancel(); polls.Wait() }
}

func (r *run) logFile(extension string) string {
	return filepath.Join(r.Logs, fmt.Sprintf("%s-%g-%s-%d.%s", r.Event, r.Share, r.Design, r.Seed, extension))
}
