package capacity

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Call is one call to the server.
type Call struct {
	Stage Stage
	Units float64
	// Declared is what its dispatcher expects it to add to its batch.
	Declared time.Duration

	sent  mono.Time
	batch *batch // nil while it waits
	used  time.Duration
	// tests is set if it was sent while the costs were in doubt.
	tests bool
}

// batch is the one that a worker is thought to be running, or ran last.
type batch struct {
	began, ends mono.Time
	// Once one of its calls is answered it is over, and pace is its time over what was expected.
	over bool
	pace float64
}

// Server follows one model server. It is not safe for concurrent use.
type Server struct {
	slots int
	// shape is nil while each slot may be a worker that runs one call.
	shape   *shape
	calls   []*Call  // in the order sent
	batches []*batch // one for each worker

	answered mono.Time // the last call
	history  []sample
	fresh    int // calls since the last fit
	// A trial is due in fitsLeft of fitsBetween fits, and lasts for trialLeft more calls.
	fitsLeft, fitsBetween, trialLeft int
}

// New returns a Server that is sent at most so many calls at once.
func New(slots int) *Server { return &Server{slots: slots} }

// Known reports whether the server has been seen to batch or queue its calls. A nil Server has not.
func (s *Server) Known() bool { return s != nil && s.shape != nil }

// Forget is for a server that has other work too, which its calls' times would be blamed for.
func (s *Server) Forget() {
	s.shape, s.batches, s.history, s.fresh = nil, nil, s.history[:0], 0
}

// Send counts a call that goes to the server.
func (s *Server) Send(now mono.Time, c *Call) {
	c.sent, c.tests = now, s.inDoubt(now)
	s.calls = append(s.calls, c)
	s.follow(now)
}

// Answer ends a call. ran is false if the server may have turned it away without running it.
// If the server was Known, own is the worker's time that the call added to its batch, and used is that with its share of the rest.
func (s *Server) Answer(now mono.Time, c *Call, ran bool) (own, used time.Duration) {
	if s.follow(now); s.Known() {
		if own = s.end(now, c, ran); ran && c.tests {
			s.correct(c, now.Sub(c.sent))
		}
	}
	s.calls = slices.DeleteFunc(s.calls, func(other *Call) bool { return other == c })
	if s.answered = now; ran {
		s.learn(now, sample{c.Stage, c.Units, c.sent, now})
	}
	return own, c.used
}

func (s *Server) end(now mono.Time, c *Call, ran bool) (own time.Duration) {
	b := c.batch
	if b == nil { // It was in time for a batch that it was thought to have missed.
		if i := slices.IndexFunc(s.batches, func(b *batch) bool { return s.answering(now, b) }); i >= 0 {
			b = s.batches[i]
		}
	}
	switch {
	case b == nil, !ran && slices.ContainsFunc(s.calls, func(other *Call) bool { return other != c && other.batch == b }):
		return s.shape.work(c)
	case b.over:
		c.used += now.Sub(b.ends)
	default:
		s.divide(b, now.Sub(b.began))
	}
	b.over, b.ends = true, now
	return time.Duration(b.pace * float64(s.shape.work(c)))
}

func (s *Server) inDoubt(now mono.Time) bool {
	return len(s.calls) == 0 && now.Sub(s.answered) > doubtAfter
}

// correct cuts the costs, and forgets the calls that they came from, if the first call after a lull shows them to be too high.
func (s *Server) correct(c *Call, took time.Duration) {
	if pace := float64(took) / float64(s.shape.delay+s.shape.fixed+s.shape.work(c)); pace < doubtPace {
		s.shape.scale(pace)
		s.history, s.fresh = s.history[:0], 0
	}
}

// divide shares a batch's time among its calls.
func (s *Server) divide(b *batch, took time.Duration) {
	calls, expected := s.in(b), s.shape.fixed
	for _, c := range calls {
		expected += s.shape.work(c)
	}
	b.pace = float64(took) / float64(max(expected, 1))
	for _, c := range calls {
		c.used += time.Duration(b.pace * float64(s.shape.work(c)+s.shape.fixed/time.Duration(len(calls))))
	}
}

// in returns the calls of a batch, or for nil those that wait.
func (s *Server) in(b *batch) []*Call {
	return slices.DeleteFunc(slices.Clone(s.calls), func(c *Call) bool { return c.batch != b })
}

// answering reports whether more of a batch's answers may be on their way.
func (s *Server) answering(now mono.Time, b *batch) bool {
	return b.over && now.Sub(b.ends) < s.shape.gap
}

// follow starts the batches that the server should have started by now.
func (s *Server) follow(now mono.Time) {
	for i, b := range s.batches {
		if !b.over || s.answering(now, b) {
			continue
		}
		for _, c := range s.calls {
			if c.batch != nil && c.batch.over && !s.answering(now, c.batch) { // It missed that batch after all.
				c.batch = nil
			}
		}
		waiting := s.in(nil)
		if len(waiting) == 0 {
			return
		}
		n, begins, ends := s.shape.next(waiting, b.ends)
		if begins > now || begins == now && n < s.shape.size {
			return
		}
		s.batches[i] = &batch{began: begins, ends: ends}
		for _, c := range waiting[:n] {
			c.batch = s.batches[i]
		}
	}
}

func (s *Server) learn(now mono.Time, c sample) {
	most := min(max(leastHistory, historyPerSlot*s.slots), mostHistory)
	s.history, s.trialLeft = append(s.history, c), max(s.trialLeft-1, 0)
	if s.fresh++; s.fresh < max(firstFit, min(len(s.history), most)/2) {
		return
	}
	s.history, s.fresh = slices.Delete(s.history, 0, max(len(s.history)-most, 0)), 0
	plain := layout{workers: s.slots}
	was := &shape{layout: plain}
	if s.Known() {
		was = s.shape
	}
	found := fit(s.history, s.slots, was)
	switch {
	case found == nil:
		return
	case found.layout == plain:
		s.shape, s.batches = nil, nil
		return
	case !s.Known() || found.workers != was.workers:
		s.reset(now, found.workers)
	}
	// A limit that is kept to leaves no call behind, and so is not seen again.
	if was.limited && !found.limited && found.size <= was.size {
		found.size, found.limited = was.size, true
	}
	if s.shape, s.fitsLeft = found, s.fitsLeft-1; s.fitsLeft < 0 {
		s.fitsBetween = min(2*s.fitsBetween, lastTrial)
		s.fitsLeft, s.trialLeft = s.fitsBetween, most/trialShare
	}
}

// reset takes every call to be waiting for one of so many workers.
func (s *Server) reset(now mono.Time, workers int) {
	s.batches = make([]*batch, workers)
	for i := range s.batches {
		s.batches[i] = &batch{ends: now, over: true, pace: 1}
	}
	for _, c := range s.calls {
		c.batch = nil
	}
	s.fitsLeft, s.fitsBetween = firstTrial, firstTrial
}

// The methods below are only for a server that is Known.

// Workers is how many batches the server runs at once.
func (s *Server) Workers() int { return s.shape.workers }

// Busy is about how many of them have work.
func (s *Server) Busy() int {
	busy := (len(s.in(nil)) + s.shape.size - 1) / s.shape.size
	for _, b := range s.batches {
		if !b.over {
			busy++
		}
	}
	return min(busy, s.Workers())
}

// Splits reports whether calls sent now would wait for a busy worker, with too few free slots for the rest of their batch to follow them.
func (s *Server) Splits(now mono.Time) bool {
	s.follow(now)
	idle := func(b *batch) bool { return b.over && !s.answering(now, b) }
	return s.holds() && s.slots-len(s.calls) < s.shape.size && !slices.ContainsFunc(s.batches, idle) && len(s.in(nil)) == 0
}

// cramped reports whether the slots are too few for a whole batch to wait in the server.
func (s *Server) cramped() bool { return s.slots < (s.Workers()+1)*s.shape.size }

// holds reports whether the next batch should wait at the gate, since it costs less to fill one late than to run it in two.
func (s *Server) holds() bool { return s.cramped() && s.shape.delay < s.shape.fixed }

// Alone is how long a call should take in a batch of its own.
func (s *Server) Alone(now mono.Time, c *Call) time.Duration {
	if s.inDoubt(now) {
		return c.Declared
	}
	return s.shape.fixed + c.Declared
}

// Batching is how dispatchers should gather calls for the server.
func (s *Server) Batching(now mono.Time) *pb.Batching {
	size := min(s.shape.most(), 1+int(ampleWork*s.shape.fixed/max(s.shape.usual, 1)))
	if s.trialLeft > 0 {
		size += 1 + size/4
	}
	m := &pb.Batching{Size: uint32(min(size, s.slots))}
	if !s.inDoubt(now) {
		m.FixedNs, m.DelayNs = int64(s.shape.fixed), int64(s.shape.delay)
	}
	if s.cramped() && s.shape.delay > s.shape.fixed { // A call that waited for a slot would then wait out the delay too.
		m.Slots = uint32(s.slots)
	}
	return m
}

// Outlook returns how many workers could begin another batch now, once the held calls have been sent too. With none, wait is how long until one can.
func (s *Server) Outlook(now mono.Time, held []*Call) (free int, wait time.Duration) {
	s.follow(now)
	ends := make([]mono.Time, len(s.batches))
	for i, b := range s.batches {
		if ends[i] = b.ends; !b.over && b.ends <= now { // One that has overrun is not counted on to end at once.
			ends[i] = now.Add(now.Sub(b.ends) + 1)
		}
	}
	waiting := s.in(nil)
	for _, c := range held {
		c.sent, waiting = now, append(waiting, c)
	}
	queues := false
	for len(waiting) > 0 {
		first := slices.Index(ends, slices.Min(ends))
		n, _, end := s.shape.next(waiting, ends[first])
		queues = queues || ends[first] > now
		waiting, ends[first] = waiting[n:], max(end, now+1)
	}
	for _, end := range ends {
		if end <= now {
			free++
		}
	}
	if s.trialLeft > 0 && !queues && len(s.calls) < s.slots {
		free += 1 + len(ends)/4
	}
	if free > 0 {
		return free, 0
	}
	if wait = slices.Min(ends).Sub(now); s.holds() {
		wait += s.shape.delay // The next batch will be held, and so cannot fill while this one runs.
	}
	return 0, wait
}
