package dispatch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/directory"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// storm sends a cell frames and faults in any order. Each call names its order, part
// and step, and a gate answers with the call, so whatever comes out can be traced.
type storm struct {
	*rig
	*rand.Rand
	// A garbled storm also sends numbers that make no sense.
	garbled bool
	sent    []*pb.Order // by id, from 1
	parts   map[string]*pb.Part
}

func oneOf[T any](s *storm, all ...T) T { return all[s.IntN(len(all))] }

func (s *storm) nanos(most time.Duration) int64 {
	if s.garbled && s.IntN(12) == 0 {
		return oneOf[int64](s, math.MinInt64, -1, 0, math.MaxInt64, s.Int64())
	}
	return s.Int64N(int64(most))
}

func (s *storm) number(most float64) float64 {
	if s.garbled && s.IntN(12) == 0 {
		return oneOf(s, math.NaN(), math.Inf(1), -1, 0, 1e300, 1e-300)
	}
	return most * (1 - s.Float64())
}

func (s *storm) newOrder() {
	o := &pb.Order{
		Plan: oneOf(s, "p", "q"), Shard: oneOf(s, "a", "a", "b", "c"), Value: s.number(100), Charge: s.number(1), Size: s.number(3),
		Sent: int64(s.time) - s.nanos(2*ms), Cutoff: int64(s.time) + s.nanos(80*ms), Begun: s.IntN(8) == 0, AskOnly: s.IntN(16) == 0,
		Second: s.number(20) * float64(s.IntN(2)), SecondCostNs: s.nanos(5 * ms),
	}
	for range 1 + s.IntN(3) {
		st := on(oneOf(s, "model", "model", "serving", "store"))
		if st.CostNs, st.Scarce = s.nanos(4*ms), s.IntN(4) == 0; !st.Sharded && s.IntN(2) == 0 {
			st.Or, st.OrIsCheaper = map[string]string{"model": "serving", "serving": "model"}[st.Pool], s.IntN(2) == 0
		}
		o.Stages = append(o.Stages, st)
	}
	s.sent = append(s.sent, o)
	s.FromClient(s.time, s.client, &pb.FromClient{Id: uint64(len(s.sent)), Order: o})
	s.newPart(uint64(len(s.sent)))
}

func (s *storm) newPart(id uint64) {
	p, stages := &pb.Part{Number: uint32(len(s.parts)), Share: s.number(1)}, len(s.sent[id-1].Stages)
	if s.garbled && s.IntN(12) == 0 {
		stages++
	}
	for stage := s.IntN(stages); stage < stages && (len(p.Steps) == 0 || s.IntN(4) > 0); stage++ {
		p.Steps = append(p.Steps, &pb.Step{Stage: uint32(stage), Call: fmt.Append(nil, id, p.Number, stage)})
	}
	s.parts[fmt.Sprint(id, p.Number)] = p
	s.FromClient(s.time, s.client, &pb.FromClient{Id: id, Part: p})
}

func (s *storm) gateSpeaks(g *peer) {
	if s.IntN(4) == 0 {
		g.intake = oneOf(s, pb.Intake_INTAKE_NONE, pb.Intake_INTAKE_BEGUN, pb.Intake_INTAKE_ALL, pb.Intake_INTAKE_ALL, pb.Intake_INTAKE_ALL)
	}
	m := &pb.FromGate{
		Gate: g.ID, Clock: int64(s.time.Add(skew(g.ID))) - s.Int64N(int64(2*ms)), Intake: g.intake, Seen: g.seen, Open: uint32(s.IntN(3)), Pong: true,
		BlockedNs: s.nanos(3*ms) * s.Int64N(2), OwedNs: s.nanos(5 * ms), TripNs: s.nanos(2 * ms), RanNs: s.nanos(5 * ms),
		Spare: float32(s.number(1)), Variance: float32(s.number(0.01)), Failed: s.IntN(16) == 0,
	}
	if len(g.jobs) > 0 {
		i := s.IntN(len(g.jobs))
		m.Job, m.Reply, m.News = g.jobs[i].Id, g.jobs[i].Call, oneOf[pb.JobNews](s, 1, 1, 1, 2, 3, 3, 9)
		if m.News < pb.JobNews_JOB_NEWS_STUCK && (!s.garbled || s.IntN(4) > 0) {
			g.jobs = slices.Delete(g.jobs, i, i+1)
		}
	}
	s.FromGate(s.time, g.Host, m)
}

func (s *storm) act() {
	g, id := s.gates[oneOf(s, fleet...).ID], uint64(len(s.sent)-s.IntN(min(len(s.sent), 4)))
	switch n := s.IntN(100); {
	case n < 12:
		s.newOrder()
	case n < 24:
		s.newPart(id)
	case n < 26:
		s.FromClient(s.time, s.client, &pb.FromClient{Id: id, Withdraw: s.IntN(2) == 0, Ping: true, Blame: s.Uint64N(8)})
	case n < 27:
		s.SetGates(s.time, slices.DeleteFunc(slices.Clone(fleet), func(directory.Member) bool { return s.IntN(8) == 0 }))
	case n < 28:
		s.time = s.time.Add(time.Duration(s.Int64N(int64(60 * ms)))) // a pause, with no timer run
	case n < 29 && s.IntN(4) == 0:
		s.Leave(s.time, s.client)
		s.client = s.Join(s.time, nil, "")
	case n < 45:
		s.wait(time.Duration(s.Int64N(int64(3 * ms))))
	case g == nil:
	case n < 46:
		s.Lost(s.time, g.Host)
		g.jobs, g.seen, g.pinged = nil, 0, false
	default:
		s.gateSpeaks(g)
	}
}

func (s *storm) checkJob(h *Host, j *pb.Job) {
	var id, part, stage int
	if _, err := fmt.Sscan(string(j.Call), &id, &part, &stage); err != nil {
		s.t.Fatal(err)
	}
	o := s.sent[id-1]
	st, cutoff := o.Stages[stage], mono.Time(o.Cutoff)
	switch {
	case h.Pool != st.Pool && h.Pool != st.Or || st.Sharded && h.Shard != o.Shard || j.Pool != h.Pool || j.Shard != h.Shard:
		s.t.Fatalf("%+v got %v of %v", h.Member, j, o)
	case !h.open || h.silent || h.intake == pb.Intake_INTAKE_NONE || o.AskOnly:
		s.t.Fatalf("%+v got %v of %v", h, j, o)
	case s.time > cutoff || mono.Time(j.FinishBy).Add(-skew(h.ID)) > cutoff:
		s.t.Fatalf("at %d, %v may run past the cutoff of %v", s.time, j, o)
	}
}

// checkAnswers returns how many parts were answered.
func (s *storm) checkAnswers() (answered int) {
	ended := map[uint64]bool{}
	for _, m := range s.told {
		if m.Id == 0 {
			continue
		}
		if ended[m.Id] {
			s.t.Fatalf("%v came after a verdict", m)
		}
		if ended[m.Id] = m.Verdict != pb.Verdict_VERDICT_UNSPECIFIED; ended[m.Id] {
			continue
		}
		key := fmt.Sprint(m.Id, m.Part)
		p := s.parts[key]
		if delete(s.parts, key); p == nil || len(m.Replies) == 0 || len(m.Gates) != len(m.Replies) {
			s.t.Fatalf("%v answers no open part", m)
		}
		for i, reply := range m.Replies {
			if string(reply) != string(p.Steps[i].Call) {
				s.t.Fatalf("%v answers %v", m, p)
			}
		}
		answered++
	}
	return answered
}

// Whatever clients and gates send, in whatever order: no panic and no spinning, a job goes only
// to its own pool and shard and within its cutoff, a part gets its own answers once, and nothing is left.
func TestAnyFramesInAnyOrder(t *testing.T) {
	slowtest.Sweep(t)
	const seeds = 300
	answered := 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &storm{rig: newRig(t), Rand: rand.New(rand.NewPCG(seed, 0)), garbled: seed%2 == 1, parts: map[string]*pb.Part{}}
			s.onJob = s.checkJob
			s.newOrder()
			for range 2000 {
				s.act()
			}
			s.wait(maxWindow)
			s.expectEmpty()
			answered += s.checkAnswers()
		})
	}
	if answered < 10*seeds {
		t.Errorf("only %d parts were answered, so this shows little", answered)
	}
}
