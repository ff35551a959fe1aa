package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var testLimits = limits{capFlag{Cap: 10 * items}, 250 * time.Millisecond, 25 * time.Millisecond}

func second(s float64) instant { return instant((1e9 + s) * 1e6) }

// story is a sound history of 40 s with ten requests a second, every other one
// enhanced. Contact is lost from 10 to 20 s, and a stop holds from 25 to 28 s. A relay is lost at 3 s.
type story struct{ client, worker, operator *process }

func newStory() story {
	s := story{&process{name: "client"}, &process{name: "worker"}, &process{name: "operator"}}
	var rows []row
	for id := uint64(1); id <= 400; id++ {
		at := float64(id) / 10
		if at <= 10 || at >= 20 {
			s.client.contacts = append(s.client.contacts, second(at))
		}
		s.client.replies = append(s.client.replies, reply{
			ID: id, Start: second(at), BaselineDone: second(at + 0.01), End: second(at + 0.02), Label: "baseline", Value: wholeStage(id, "baseline"),
		})
		enhanced := id%2 == 0 && (at < 14 || at > 20 && at < 25 || at > 28)
		if enhanced {
			r := s.reply(id)
			r.Label, r.Plan = "enhanced", "deep"
			for _, stage := range stagesOf["deep"] {
				r.Value += wholeStage(id, stage)
				s.work(part{id, stage, 0, items / 2}, at)
				s.work(part{id, stage, items / 2, items}, at)
			}
		}
		s.client.records = append(s.client.records, record{ID: id, Outcome: outcomeOf(id, 1), End: second(at + 0.03)})
		rows = append(rows, row{second(at).String(), enhanced, outcomeOf(id, 1)})
	}
	s.client.sent, s.worker.contacts = []sent{{1, 400}}, slices.Clone(s.client.contacts)
	s.client.losses = []instant{second(3)}
	s.operator.stops = []span{{second(25), second(28)}}
	s.operator.counts = []count{{"a", second(30), 299}}
	s.operator.leaders = []leader{{"ledger", "a", 1, second(1)}, {"ledger", "b", 2, second(21)}, {"controller", "a", 2, second(21)}}
	s.operator.readbacks = []readback{{"a", rows}, {"b", slices.Clone(rows)}}
	return s
}

func (s story) reply(id uint64) *reply { return &s.client.replies[id-1] }
func (s story) nodeB() *readback       { return &s.operator.readbacks[1] }

func (s story) work(p part, at float64) {
	s.worker.runs = append(s.worker.runs, run{p, span{second(at), second(at + 0.001)}, true})
}

// chain makes an enhanced request's plan the chained one, answered by a shard.
func (s story) chain(id uint64, shard string) {
	lookup := onShard(shardedStage, shard)
	s.reply(id).Plan = chainedPlan
	s.reply(id).Value += wholeStage(id, lookup) - wholeStage(id, cappedStage)
	s.work(part{id, lookup, 0, items}, float64(id)/10)
}

// unenhance gives the requests in a span of seconds only their baseline.
func (s story) unenhance(from, to float64) {
	for id := uint64(from * 10); id < uint64(to*10); id++ {
		r := s.reply(id)
		r.Label, r.Value = "baseline", wholeStage(id, "baseline")
		s.operator.readbacks[0].Rows[id-1].Delivered, s.nodeB().Rows[id-1].Delivered = false, false
	}
}

func (s story) burst(requests int, from, gap float64) {
	for i := range requests {
		s.work(part{0, cappedStage, 0, items}, from+gap*float64(i))
	}
}

// faults names each promise that is not kept, with its verdict.
func (s story) faults() (named []string) {
	for _, f := range testLimits.check(history{s.client, s.worker, s.operator}) {
		if f.verdict() != "kept" {
			named = append(named, f.verdict()+" "+f.promise)
		}
	}
	return named
}

func TestEachDoctoredHistoryIsCaughtByItsOwnCheck(t *testing.T) {
	score := part{0, "score", 0, items}
	for _, c := range []struct {
		name, want string
		doctor     func(story)
	}{
		{"untouched", "", func(story) {}},

		{"an error", "BROKEN no failures", func(s story) { s.reply(7).Error = "timeout" }},
		{"a missing reply", "BROKEN no failures", func(s story) { s.client.replies = s.client.replies[1:] }},
		{"a reply held for a second", "BROKEN no failures", func(s story) { s.reply(7).End += 1e6 }},
		{"the same in a paused client", "", func(s story) { s.reply(7).End += 1e6; s.client.stalls = []span{{second(0.71), second(1.7)}} }},
		{"the same with a short pause", "BROKEN no failures", func(s story) { s.reply(7).End += 1e6; s.client.stalls = []span{{second(0.71), second(0.9)}} }},
		{"a reply held 50 ms past its deadline", "BROKEN no failures", func(s story) { s.reply(7).End = second(0.85) }},
		{"the same while timers were as late", "", func(s story) { s.reply(7).End, s.reply(7).Woke = second(0.85), second(0.84) }},
		{"a client that crashed", "BROKEN no failures", func(s story) { s.client.sent = nil }},

		{"a part left out", "BROKEN purity", func(s story) { s.reply(8).Value -= part{8, "score", 0, 1}.sum() }},
		{"a part mixed into baseline", "BROKEN purity", func(s story) { s.reply(7).Value += part{7, "score", 0, 1}.sum() }},
		{"another request's answer", "BROKEN purity", func(s story) { s.reply(8).Value = s.reply(10).Value }},
		{"deep served as heavy", "BROKEN purity", func(s story) { s.reply(8).Plan = "heavy" }},
		{"a third label", "BROKEN purity", func(s story) { s.reply(7).Label = "partial" }},
		{"a part that no gate finished", "BROKEN purity", func(s story) { s.worker.runs[0].Finished = false }},
		{"a chain through the request's shard", "", func(s story) { s.chain(8, shardOf(8)) }},
		{"a chain through the other shard", "BROKEN purity", func(s story) { s.chain(8, shardOf(4)) }},
		{"an unused part on the other shard", "BROKEN purity", func(s story) { s.work(part{7, onShard(shardedStage, shardOf(8)), 0, items}, 0.7) }},
		{"a sum that was not carried", "BROKEN purity", func(s story) {
			s.chain(8, shardOf(8))
			s.reply(8).Value -= wholeStage(8, onShard(shardedStage, shardOf(8)))
		}},

		{"no plan was split", "UNTESTED split plans", func(s story) {
			s.worker.runs = slices.DeleteFunc(s.worker.runs, func(r run) bool { return r.Low > 0 })
			for i := range s.worker.runs {
				s.worker.runs[i].High = items
			}
		}},

		{"a takeover in 1.8 s", "", func(s story) { s.unenhance(3, 4.8) }},
		{"one in 2.6 s", "BROKEN takeover", func(s story) { s.unenhance(3, 5.6) }},
		{"the same for a relay that only a gate lost", "BROKEN takeover", func(s story) {
			s.client.losses, s.worker.losses = nil, s.client.losses
			s.unenhance(3, 5.6)
		}},
		{"a gap that begins as the lost relay's lease ends", "BROKEN takeover", func(s story) { s.unenhance(7, 9.6) }},
		{"a relay lost just before all contact", "UNTESTED takeover", func(s story) { s.client.losses[0] = second(9); s.unenhance(9, 12) }},

		{"a call that a dispatcher held for 0.2 s", "", func(s story) { s.work(part{7, "score", 0, items}, 0.9) }},
		{"one that it held for a second", "BROKEN late work", func(s story) { s.work(part{7, "score", 0, items}, 1.7) }},

		{"work 4.9 s after contact", "", func(s story) { s.work(score, 14.9) }},
		{"work 5.1 s after contact", "BROKEN decay", func(s story) { s.work(score, 15.1) }},
		{"work that runs on", "BROKEN decay", func(s story) { s.work(score, 14); s.worker.runs[len(s.worker.runs)-1].To = second(16) }},
		{"an attempt 5.1 s after contact", "BROKEN decay", func(s story) { s.reply(151).Plan = "heavy" }},
		{"work before any contact", "BROKEN decay", func(s story) { s.work(score, -1) }},
		{"work after the last contact", "BROKEN decay", func(s story) { s.work(score, 46) }},

		{"a burst of under a second's cap", "", func(s story) { s.burst(9, 31.1, 0) }},
		{"a burst of more", "BROKEN cap", func(s story) { s.burst(12, 31.1, 0) }},
		{"a steady 120% of the cap", "BROKEN cap", func(s story) { s.burst(70, 29, 1.0/7) }},

		{"work during a stop", "BROKEN stop", func(s story) { s.work(score, 25.1) }},
		{"no stop", "UNTESTED stop", func(s story) { s.operator.stops = nil }},

		{"a record lost on one node", "BROKEN durability", func(s story) { s.nodeB().Rows = s.nodeB().Rows[1:] }},
		{"a record lost everywhere", "BROKEN durability", func(s story) { s.nodeB().Rows = s.nodeB().Rows[1:]; s.operator.readbacks[0].Rows = s.nodeB().Rows }},
		{"a record counted twice", "BROKEN durability", func(s story) { s.nodeB().Rows = append(s.nodeB().Rows, s.nodeB().Rows[3]) }},
		{"a later outcome that won", "BROKEN durability", func(s story) { s.nodeB().Rows[3].Outcome += 0.5; s.operator.readbacks[0].Rows = s.nodeB().Rows }},
		{"a wrong label", "BROKEN durability", func(s story) { s.nodeB().Rows[0].Delivered = true; s.operator.readbacks[0].Rows = s.nodeB().Rows }},
		{"an unacknowledged record that is on every node", "", func(s story) { s.client.records[0].Error = "timeout" }},
		{"one that is on only some", "BROKEN durability", func(s story) { s.client.records[0].Error = "timeout"; s.nodeB().Rows = s.nodeB().Rows[1:] }},
		{"no read-back", "UNTESTED durability", func(s story) { s.operator.readbacks = nil }},

		{"a stale read", "BROKEN fresh reads", func(s story) { s.operator.counts[0].Outcomes-- }},
		{"two leaders", "BROKEN one leader", func(s story) { s.operator.leaders[1].Term = 1 }},
		{"a client that never comes back", "BROKEN recovery", func(s story) { s.reply(399).BaselineDone, s.reply(399).End = second(60), second(60) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory()
			c.doctor(s)
			if got := strings.Join(s.faults(), ", "); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestADamagedFileIsNamed(t *testing.T) {
	for content, want := range map[string]string{
		`{"Format":2}`:                       "a.history:1: not a history in format 1",
		`{"Contact":1}`:                      "a.history:1: not a history in format 1",
		"{\"Format\":1}\n{\"Reply\":{\"ID\"": "a.history:2: unexpected EOF",
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "a.history"), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := load(dir); err == nil || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", content, err, want)
		}
	}
}
