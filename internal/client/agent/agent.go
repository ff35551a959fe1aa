// Package agent is the SDK behind a local socket, for a front end that is not written in Go.
//
// The application runs its baseline and its plans itself. It tells the agent of each request, which goes
// through ebb.Do here, and sends the plan's calls through the agent. clients/PROTOCOL.md defines the protocol.
package agent

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/transport"
)

// protocol is what a connection is upgraded to.
const protocol = "ebb/1"

const (
	drainPoll = 50 * time.Millisecond
	// senderLasts is how long after its last batch a sender with no session is taken to be running.
	senderLasts = 10 * time.Minute
)

// Agent serves any number of processes.
type Agent struct {
	// Traces, if set before the Agent serves, gets a span for each request.
	Traces trace.TracerProvider
	// Cluster, if set likewise, refuses outcomes that are meant for another.
	Cluster identity.ID
	// MaxHeld, if set likewise, is each process's room for held replies, as in ebb.Config.
	MaxHeld int
	// MaxRequests, which may be changed likewise, is how many requests may be open in all. Further ones get baseline at once.
	MaxRequests int

	client *ebb.Client
	log    *slog.Logger
	ctx    context.Context
	cancel context.CancelFunc

	busy          atomic.Int64 // counts sessions, and batches of outcomes that are under way
	open          atomic.Int64 // counts requests that have not been refused
	refusals      atomic.Uint64
	toldOfRefusal atomic.Int64              // is a mono.Time
	lastPost      atomic.Pointer[time.Time] // of a sender with no session
	scopes        sync.Map                  // of *scope, by id
	patience      patience
	costs         planCosts
}

// New returns an Agent whose decisions are the client's.
func New(client *ebb.Client, log *slog.Logger) *Agent {
	a := &Agent{MaxRequests: DefaultMaxRequests, client: client, log: log}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a
}

// Drain stops extra work, and returns when every process has ended its session and the ledger has their outcomes, or ctx ends.
// An agent is told to stop together with its application, whose last outcomes are still to come.
// Nothing shows the end of a sender that has no session, so that one gets all of the time.
func (a *Agent) Drain(ctx context.Context) {
	a.client.SetOff(true)
	for a.inUse() && wait.Sleep(ctx, drainPoll) {
	}
}

func (a *Agent) inUse() bool {
	if a.busy.Load() > 0 {
		return true
	}
	last := a.lastPost.Load()
	return last != nil && time.Since(*last) < senderLasts
}

// Close ends every session. Their processes serve baseline until they reach another agent.
func (a *Agent) Close() { a.cancel() }

func (a *Agent) serveSession(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != protocol {
		w.Header().Set("Upgrade", protocol)
		http.Error(w, "this agent speaks "+protocol, http.StatusUpgradeRequired)
		return
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	app := conn.(*appConn)
	transport.Keep(app.Conn)
	a.busy.Add(1)
	defer a.busy.Add(-1)
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n"); err != nil {
		return
	}
	if err := newSession(a, app.socket).run(); err != nil {
		a.log.Warn("an application broke the agent's protocol, and was disconnected", "from", r.RemoteAddr, "error", err)
	}
}
