package cores

import (
	"os"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/owncpu"
)

const (
	// period is the kernel's usual one. A process that uses up a period's quota is stopped until the next, baseline and all.
	period = 100 * time.Millisecond
	// A stage begins only if the last period's use and its own cost fit in fullShare of the quota. One that costs
	// over mostBooked of the quota needs room for just that much. All pause while the use is over pauseShare.
	mostBooked, pauseShare = 0.5, 0.85
	// The use is noted at most every noteEvery, and the quota is read again after quotaLasts.
	noteEvery, quotaLasts = time.Millisecond, 5 * time.Second
)

// pace keeps a process's stages from using up its CPU quota. The zero value is ready. It is not safe for concurrent use.
type pace struct {
	// notes are of the last period, and the one before those. The oldest is first.
	notes  []note
	booked time.Duration
}

// note is a process's CPU time so far.
type note struct {
	at  mono.Time
	cpu time.Duration
}

// used takes the latest note, and returns the CPUs that were used in the period before it.
func (p *pace) used(now note) float64 {
	if n := len(p.notes); n == 0 || now.at.Sub(p.notes[n-1].at) >= noteEvery {
		p.notes = append(p.notes, now)
	}
	from := now.at.Add(-period)
	for len(p.notes) > 1 && p.notes[1].at <= from {
		p.notes = p.notes[1:]
	}
	first := p.notes[0]
	if first.at < from {
		next := p.notes[1]
		first.cpu += time.Duration(float64(next.cpu-first.cpu) * float64(from.Sub(first.at)) / float64(next.at.Sub(first.at)))
	}
	return float64(now.cpu-first.cpu) / float64(period)
}

// book sets room aside for a stage, if there is any. The caller takes it off booked when the stage ends.
func (p *pace) book(now note, quota float64, cost time.Duration) (booked time.Duration, ok bool) {
	booked = min(cost, time.Duration(mostBooked*quota*float64(period)))
	// A stage with no cost left has done most of its work, and may pause for the rest.
	if p.used(now)+float64(p.booked+booked)/float64(period) > fullShare*quota && cost > 0 {
		return 0, false
	}
	p.booked += booked
	return booked, true
}

// limit is a process's CPU quota, and its pace under that. It is safe for concurrent use.
type limit struct {
	readQuota func() float64
	readUse   func() note

	mu     sync.Mutex
	quota  float64
	readAt mono.Time
	pace   pace
}

var ownLimit = &limit{
	readQuota: func() float64 { return owncpu.Quota(os.DirFS("/")) },
	readUse:   func() note { return note{mono.Now(), owncpu.Used()} },
}

// cpus is infinite if there is no quota.
func (l *limit) cpus() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := mono.Quick(); l.quota == 0 || now.Sub(l.readAt) > quotaLasts {
		l.quota, l.readAt = l.readQuota(), now
	}
	return l.quota
}

// book returns what to call when a stage of that cost has ended, or nil if there is no room for it.
func (l *limit) book(quota float64, cost time.Duration) (unbook func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	booked, ok := l.pace.book(l.readUse(), quota, cost)
	if !ok {
		return nil
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.pace.booked -= booked
	}
}

// spent reports whether stages must pause.
func (l *limit) spent() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pace.used(l.readUse()) > pauseShare*l.quota
}
