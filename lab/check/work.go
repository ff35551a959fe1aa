package check

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lanternfeed/ebb/lab/oracle"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// readWork follows the workers' logs, which are the witness for decay, the cap
// and waste. The replies must have been verified.
func (p *pair) readWork(halves []*half) (err error) {
	p.cpuOn, p.shardsAnswered = map[string][]spent{}, map[int][]uint64{}
	var watched []watchedGroup
	for _, name := range p.groupsInUse() {
		if p.countsWork(name) {
			p.cpuOn[name] = make([]spent, len(p.facts))
			watched = append(watched, watchedGroup{p.fleet.Members[name], p.cpuOn[name]})
		}
	}
	for _, h := range halves {
		err = errors.Join(err, p.readWorkOf(h, watched))
	}
	for i := range p.facts {
		if f := &p.facts[i]; f.delivered != scenario.Baseline && !f.worked {
			p.unwitnessed++
		}
	}
	return err
}

func (p *pair) readWorkOf(h *half, watched []watchedGroup) error {
	draws := newDraws(p.fleet.Scenario)
	var foreign sample
	err := h.Works.Each(func(w *raw.Work) {
		i := p.position(w.Request)
		switch {
		case !h.everTreats() || i >= 0 && !h.treats(p.arrivals[i].at):
			p.purity.impure.note("request %d had extra work done for it in the control", w.Request)
		case w.Host < 0 || w.Host >= len(p.fleet.Hosts) || w.Plan == scenario.Baseline || w.CPU < 0 || w.Candidates < 0:
			foreign.note("%+v", *w)
		default:
			var served *reply
			if i >= 0 {
				served = &p.treated.rows[i]
			}
			p.decay.observe(w, served, h.outages)
			draws.observe(w)
			p.charge(w, i, watched)
		}
	})
	if foreign.count > 0 {
		return fmt.Errorf("%d rows of extra work have no plan, no such host or a negative amount, such as %s", foreign.count, foreign.first)
	}
	p.mostDrawn = max(p.mostDrawn, draws.most())
	return err
}

type watchedGroup struct {
	scenario.Members
	cpu []spent
}

// spent is one request's extra CPU, in seconds.
type spent struct {
	useful float32
	wasted [scenario.NumPlans]float32
}

func (s *spent) add(w *raw.Work, useful bool) {
	cpu := max(float32(w.CPU.Seconds()), math.SmallestNonzeroFloat32) // so that any work shows
	if useful {
		s.useful += cpu
	} else {
		s.wasted[w.Plan] += cpu
	}
}

// use reports whether a piece of work reached the reply at position i. Of the copies of one step, only one that finished did.
func (p *pair) use(w *raw.Work, i int) bool {
	f := &p.facts[i]
	if f.delivered != w.Plan || w.Aborted {
		return false
	}
	answered := &f.answered[w.Stage]
	if shard := p.fleet.Hosts[w.Host].Shard; w.Stage == scenario.StageFeature && shard >= 0 {
		if p.fleet.IsStore(w.Host) {
			return true // A plan calls a store itself, in as many pieces as it likes.
		}
		if p.fansOut() {
			if p.shardsAnswered[i] == nil {
				p.shardsAnswered[i] = make([]uint64, p.fleet.Shards)
			}
			answered = &p.shardsAnswered[i][shard]
		}
	}
	var bit uint64
	if w.Part > 0 {
		bit = 1 << (w.Part - 1)
	}
	first := *answered&bit == 0
	*answered |= bit
	return first
}

// charge books a piece of work to its request, at position i if it has one, and
// to its resource.
func (p *pair) charge(w *raw.Work, i int, watched []watchedGroup) {
	host, delivered := &p.fleet.Hosts[w.Host], false
	speed := p.timeline.Speed(host, w.Start)
	done := w.CPU.Seconds() * speed
	if p.idle.charge(w, speed); p.run.Mode != raw.Timed {
		p.treatedClocks.charge(w)
	}
	if i < 0 {
		p.strays = append(p.strays, *w)
	} else {
		f := &p.facts[i]
		f.worked, f.attempted, delivered = true, cmp.Or(f.attempted, w.Plan), p.use(w, i)
		if f.cpu.add(w, delivered); delivered && p.mayRun(host, w, int(f.shard)) {
			p.paid += done
		}
		for _, g := range watched {
			if g.HasHost(w.Host) {
				g.cpu[i].add(w, delivered)
			}
		}
	}
	if n := int(w.Start / time.Second); w.Start >= 0 && n < len(p.seconds) {
		use := &p.seconds[n].resources[oracle.ResourcesOf(p.fleet).Of(host)]
		if delivered {
			use.delivered += done
		} else {
			use.wasted += done
		}
	}
}

// mayRun reports whether the scenario lets the host do that work for a request of that shard.
func (p *pair) mayRun(host *scenario.Host, w *raw.Work, shard int) bool {
	switch host.Pool {
	case scenario.Serving:
		return w.Stage == scenario.StageUpstream || w.Stage == scenario.StageLight
	case scenario.Feature:
		return w.Stage == scenario.StageFeature && (host.Shard == shard || p.fansOut())
	default:
		return w.Stage == scenario.StageHeavy || w.Stage == scenario.StageLight && w.Plan.Includes(scenario.Deep)
	}
}
