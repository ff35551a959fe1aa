package node

import (
	"sync"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
)

// callLog is the calls of one request's baseline. They may be concurrent, and may outlast the reply.
type callLog struct {
	hosts map[string]int // by address

	mu    sync.Mutex
	calls []lanternfeed.Call
	few   [scenario.NumStages - 1]lanternfeed.Call
}

func (l *callLog) add(c lanternfeed.Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.calls == nil {
		l.calls = l.few[:0]
	}
	l.calls = append(l.calls, c)
}

func (l *callLog) used() (hosts raw.Hosts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.calls {
		hosts = hosts.With(l.hosts[l.calls[i].Addr])
	}
	return hosts
}

func (l *callLog) rows(request uint64, scheduled time.Time) (rows []raw.Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.calls {
		row := raw.Call{Request: request, Stage: scenario.Stage(c.Stage), Host: l.hosts[c.Addr], Sent: c.Sent.Sub(scheduled), Back: c.Back.Sub(scheduled)}
		if t := c.Timing; t != nil {
			queued, ran := time.Duration(t.GetQueuedNs()), time.Duration(t.GetRanNs())
			// Another machine's clock may be wrong, but the call cannot have been there before it left or after it returned.
			toHost := max(min(time.Unix(0, t.GetSeenUnixNs()).Sub(c.Sent), c.Back.Sub(c.Sent)-queued-ran), 0)
			row.Seen, row.CPU = row.Sent+toHost, time.Duration(t.GetCpuNs())
			row.Began, row.Done = row.Seen+queued, row.Seen+queued+ran
		}
		rows = append(rows, row)
	}
	return rows
}
