package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// node is a place where one process after another runs.
type node struct {
	*loop
	net  *network
	id   int
	name string
	zone int
	proc *process
	// boot starts the node's program in a new process.
	boot func(*process)
	// outages counts the faults that keep the node down.
	outages int
	frozen  frozen
	// avoided tells load balancing that the node is leaving or has left in good order.
	avoided bool
	// machine is nil unless the node is a client that shares one.
	machine *machine
	// dispatches is set for a desk.
	dispatches bool
	// messages counts those sent and received, of which sampled are in the raw files.
	messages, sampled int
	bulkSent          int
	// cardOut and cardIn are when its network card has carried the bulk so far.
	cardOut, cardIn mono.Time
}

// process is one life of a node.
type process struct {
	*node
	self    port // for its own timers
	work    port // for those of its cores
	mail    port // for messages that come over no socket
	sockets []*socket
	// cores, on a host, pays for its messages.
	cores *cores
	// sidecar, if set, takes all but the work and the mail.
	sidecar *twin
	// idle, if set, reports whether a graceful stop has nothing left to wait for.
	idle func() bool
	// onDeath runs when the process dies, and onReset when its callers learn so.
	onDeath, onReset func()
	// onThaw runs first when the process has been frozen.
	onThaw func()

	dead, silent bool
	backlog      []pending
}

// port is a way into a process.
type port struct {
	proc         *process
	wire, closed bool
}

type pending struct {
	to *port
	do func()
}

// deliver runs do as soon as the process can, or never if it or the port is gone.
func (p *port) deliver(do func()) {
	switch proc := p.proc; {
	case p.closed || proc == nil || proc.dead:
	case proc.frozen.depth > 0:
		proc.backlog = append(proc.backlog, pending{p, do})
	case proc.sidecar != nil && p != &proc.work && p != &proc.mail:
		proc.sidecar.deliver(pending{p, do})
	case !p.wire:
		do()
	case proc.cores != nil:
		proc.cores.receive(pending{p, do})
	default:
		proc.messages++
		do()
	}
}

func (n *node) start() {
	p := &process{node: n}
	p.self, p.work, p.mail = port{proc: p}, port{proc: p}, port{proc: p, wire: true}
	n.proc, n.avoided = p, false
	n.boot(p)
}

// running reports whether the node is alive and not stalled. Its machine's pauses do not count.
func (n *node) running() bool { return !n.proc.dead && n.frozen.depth == n.frozen.pauses }

func (p *process) after(d time.Duration, do func()) {
	p.push(event{at: p.now.Add(d), to: &p.self, do: do})
}

// every calls do at intervals, from a random phase, for as long as the process lives.
func (p *process) every(d time.Duration, do func()) {
	var tick func()
	tick = func() {
		do()
		p.after(d, tick)
	}
	p.after(p.upTo(d), tick)
}

// kill ends the process. A silent death leaves its connections open until reset is called.
func (p *process) kill(silent bool) {
	if p.dead {
		return
	}
	p.dead, p.silent, p.backlog = true, true, nil
	if p.onDeath != nil {
		p.onDeath()
	}
	if !silent {
		p.reset()
	}
}

func (p *process) reset() {
	if !p.silent {
		return
	}
	p.silent = false
	for _, s := range slices.Clone(p.sockets) {
		s.close()
	}
	if p.onReset != nil {
		p.onReset()
	}
}

// restore ends one outage, and starts a new process after the last.
func (n *node) restore() {
	n.at(n.now.Add(bootTakes), func() {
		if n.outages--; n.outages == 0 {
			n.proc.kill(false)
			n.proc.reset()
			n.start()
		}
	})
}
