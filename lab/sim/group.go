package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// groupTick is how often a group looks at its members.
const groupTick = 10 * time.Millisecond

// group models a Raft group by what others can see of it: who leads in which term,
// how long an election or a write takes, and when there is no majority. It takes
// for granted that what was committed stays so. Package quorum's tests are the evidence for that.
type group struct {
	*loop
	members []*member
	leader  *process // nil during an election
	term    uint64
	electAt mono.Time
}

// member is one node of a group.
type member struct {
	*node
	group *group
	// joined is the process that has ruled out a stale disk. Only that one takes part.
	joined   *process
	caughtUp mono.Time

	fsync     time.Duration
	fullDisks int // counts the faults that fill its disk
	clockStep time.Duration
}

func (g *group) add(n *node) *member {
	m := &member{node: n, group: g}
	g.members = append(g.members, m)
	return m
}

func (m *member) active() bool { return m.running() && m.joined == m.proc }

// hasMajority reports whether m and at least one other member can work together.
func (m *member) hasMajority() bool {
	return m.active() && slices.ContainsFunc(m.group.members, func(o *member) bool { return o != m && o.active() && m.reaches(o.node) })
}

// leading returns the member whose process leads, or nil.
func (g *group) leading() *member {
	if i := slices.IndexFunc(g.members, func(m *member) bool { return m.proc == g.leader }); i >= 0 {
		return g.members[i]
	}
	return nil
}

// termLed returns the term that the member leads in, or zero.
func (m *member) termLed() uint64 {
	if m.proc != m.group.leader {
		return 0
	}
	return m.group.term
}

func (g *group) tick() {
	g.at(g.now.Add(groupTick), g.tick)
	for _, m := range g.members {
		// A node that starts takes no part until it has heard from both others.
		unheard := func(o *member) bool { return !o.running() || !m.reaches(o.node) }
		if m.joined != m.proc && g.now >= m.caughtUp && !slices.ContainsFunc(g.members, unheard) {
			m.joined = m.proc
		}
	}
	if m := g.leading(); m != nil && m.hasMajority() {
		g.electAt = 0
		return
	}
	if g.electAt == 0 {
		g.electAt = g.now.Add(electionTimeout + g.upTo(electionTimeout))
	}
	if g.now < g.electAt {
		return
	}
	g.leader, g.electAt = nil, 0
	for _, i := range g.rand.Perm(len(g.members)) {
		if m := g.members[i]; m.hasMajority() {
			g.leader = m.proc
			g.term++
			return
		}
	}
}

// confirm calls done after a round trip to a follower, if m leads in the same term throughout.
func (m *member) confirm(done func()) {
	m.round(func(*member) (time.Duration, bool) { return 0, true }, done)
}

// write is confirm with the disks of both.
func (m *member) write(done func()) {
	m.round(func(follower *member) (time.Duration, bool) {
		return commitTakes + max(m.fsync, follower.fsync), m.fullDisks+follower.fullDisks == 0
	}, done)
}

func (m *member) round(disks func(follower *member) (time.Duration, bool), done func()) {
	term, soonest := m.termLed(), never
	for _, follower := range m.group.members {
		if term == 0 || follower == m || !follower.active() {
			continue
		}
		there, lostThere := m.transit(follower.node)
		back, lostBack := follower.transit(m.node)
		if writing, ok := disks(follower); ok && !lostThere && !lostBack {
			soonest = min(soonest, there.Add(writing+back.Sub(m.now)))
		}
	}
	if soonest != never {
		m.proc.after(soonest.Sub(m.now), func() {
			if m.termLed() == term {
				done()
			}
		})
	}
}

// call runs serve at the leader, and answered back in the caller if serve calls answer. It may get no answer.
func (g *group) call(from *process, serve func(leader *member, answer func()), answered func()) {
	m := g.leading()
	if m == nil {
		return
	}
	leader := m.proc
	answer := func() { m.post(from.node, func() { from.mail.deliver(answered) }) }
	from.post(m.node, func() { leader.mail.deliver(func() { serve(m, answer) }) })
}
