package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternfeed/ebb"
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
	return os.WriteFile(filepath.Join(r.Logs, fmt.Sprintf("%s-%g-%s-%d.csv", r.Event, r.Share, r.Design, r.Seed)), text, 0o644)
}
