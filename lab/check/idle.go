package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/oracle"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

const (
	// Idle cores are followed in up to watchedCells cells, in binsPerBaseline steps of baseline's CPU, of at least leastBin.
	watchedCells, binsPerBaseline, leastBin = 12, 8, time.Millisecond
	// binsPerRate is how long the hosts' speeds and lives are taken to stay as they are.
	binsPerRate = 10
	// nearlyIdle is the part of a bin for which a core must be free to count as idle.
	nearlyIdle = 0.9
)

// refusal counts the requests of one reason for which no work was begun.
type refusal struct {
	// Idle cores could have finished a plan in time for each of alone, and for all of together at once.
	requests, alone, together float64
}

// idlePool is some hosts over time.
type idlePool struct {
	// idle is, by bin, the work that they could have done and did not, in cores at speed 1.
	idle []float32
	// By binsPerRate bins, rate is the work that they could do, and cores counts those that are up.
	rate, cores []float32
}

// free is the work that up to some whole idle cores do in a bin.
func (p *idlePool) free(bin int, most float64) float64 {
	if bin >= len(p.idle) || p.rate[bin/binsPerRate] <= 0 {
		return 0
	}
	each := float64(p.rate[bin/binsPerRate] / p.cores[bin/binsPerRate])
	return each * min(math.Floor(float64(p.idle[bin])/each+1-nearlyIdle), most)
}

// idleCell has the hosts of one cell. One with no replicas has the whole fleet's.
type idleCell struct {
	serving, replicas *idlePool
	shards            []*idlePool
}

// idleness rebuilds from the raw files when hosts were idle. Extra work is where the workers logged it.
// Baseline's calls are not logged, so each is put where it would be with no queue.
type idleness struct {
	*pair
	bin time.Duration
	// cells is nil for each cell that is not watched, and pools lists, by host, the counts that it is in.
	cells []*idleCell
	pools [][]*idlePool
	all   []*idlePool
}

func (p *pair) newIdleness() *idleness {
	f := p.fleet
	d := &idleness{
		pair: p, bin: max(leastBin, f.Scenario.Service.BaselineCPUMs.Duration()/binsPerBaseline),
		cells: make([]*idleCell, len(f.Cells)), pools: make([][]*idlePool, len(f.Hosts)),
	}
	pool := func(hosts []int) *idlePool {
		rates := f.Scenario.DurationS.Duration()/d.bin/binsPerRate + 1
		idle := &idlePool{make([]float32, rates*binsPerRate), make([]float32, rates), make([]float32, rates)}
		for _, h := range hosts {
			d.pools[h] = append(d.pools[h], idle)
		}
		d.all = append(d.all, idle)
		return idle
	}
	var everyReplica *idlePool
	watched := min(len(f.Cells), watchedCells)
	for n := range watched {
		at := n * len(f.Cells) / watched
		spec, c := &f.Cells[at], &idleCell{}
		for _, hosts := range spec.Shards {
			c.shards = append(c.shards, pool(hosts))
		}
		if c.serving, d.cells[at] = pool(spec.Serving), c; len(spec.Opportunistic) > 0 {
			c.replicas = pool(spec.Opportunistic)
			continue
		}
		if everyReplica == nil {
			everyReplica = pool(f.Pool(scenario.Opportunistic))
		}
		c.replicas = everyReplica
	}
	return d
}

// at is a time in bins.
func (d *idleness) at(t time.Duration) float64 { return float64(t) / float64(d.bin) }

// occupy takes some cores from a time for a length, both in bins, and returns the end.
func (p *idlePool) occupy(from, length, cores float64) (end float64) {
	end = from + length
	for n := max(0, int(from)); float64(n) < end && n < len(p.idle); n++ {
		p.idle[n] -= float32(cores * (min(end, float64(n+1)) - max(from, float64(n))))
	}
	return end
}

func (d *idleness) charge(w *raw.Work, speed float64) {
	for _, idle := range d.pools[w.Host] {
		idle.occupy(d.at(w.Start), d.at(w.CPU), speed)
	}
}

// addHosts notes what the hosts could do, less their overheads.
func (d *idleness) addHosts(all *oracle.Oracle) {
	const ratesAtOnce = 100
	resources, steps := oracle.ResourcesOf(d.fleet), len(d.all[0].rate)
	inParallel((steps+ratesAtOnce-1)/ratesAtOnce, func(part int) {
		first := part * ratesAtOnce
		times := make([]time.Duration, min(ratesAtOnce, steps-first))
		for i := range times {
			times[i] = time.Duration((first+i)*binsPerRate+binsPerRate/2) * d.bin
		}
		all.Rates(times, func(i int, rates []float64) {
			for h, pools := range d.pools {
				for _, p := range pools {
					if o := d.overheads[resources.Of(&d.fleet.Hosts[h])]; rates[h] > 0 {
						p.rate[first+i] += float32(rates[h] * (1 - o.baseline - o.extra))
						p.cores[first+i] += float32(d.fleet.Shape.HostCores)
					}
				}
			}
		})
	})
}

func (d *idleness) shardsOf(c *idleCell, shard int) []*idlePool {
	if d.fansOut() {
		return c.shards
	}
	return c.shards[shard:][:1]
}

// read books a feature stage that must be done.
func (d *idleness) read(c *idleCell, shard int, from, cost float64) (end float64) {
	shards := d.shardsOf(c, shard)
	for _, idle := range shards {
		end = idle.occupy(from, cost/float64(len(shards)), 1)
	}
	return end
}

// addBaseline takes away baseline's and other services' calls. What did not fit in a bin waits for the next.
func (d *idleness) addBaseline() {
	service := &d.fleet.Scenario.Service
	for i, a := range d.arrivals {
		if c := d.cells[d.fleet.ClientCell(trace.ClientOf(a.id))]; c != nil {
			cost := func(stage scenario.Stage) float64 {
				return float64(d.facts[i].size) * d.at(service.CPU(scenario.Baseline, stage))
			}
			t := c.serving.occupy(d.at(a.at), cost(scenario.StageUpstream), 1)
			c.serving.occupy(d.read(c, int(d.facts[i].shard), t, cost(scenario.StageFeature)), cost(scenario.StageLight), 1)
		}
	}
	for n := range d.seconds {
		for _, r := range d.othersIn(time.Duration(n) * time.Second) {
			if c := d.cells[d.fleet.ClientCell(r.Client)]; c != nil {
				d.read(c, r.Shard, d.at(r.At), r.Size*d.at(service.OtherCPU(d.fleet.OtherOf(r.Client))))
			}
		}
	}
	for _, p := range d.all {
		var waiting float32
		for n := range p.idle {
			left := p.rate[n/binsPerRate] + p.idle[n] - waiting
			p.idle[n], waiting = max(left, 0), max(-left, 0)
		}
	}
}

// fitting is one try to run a plan on idle cores. Times are in bins.
type fitting struct {
	at, limit, parts float64
	// begun is set after the first stage, whose cores must be idle at once. With books, the cores are taken.
	begun, books bool
}

// run moves on to the end of a stage that is split evenly over some pools.
func (f *fitting) run(cost float64, pools ...*idlePool) {
	if cost <= 0 {
		return
	}
	start := f.at
	for _, pool := range pools {
		t, left := start, cost/float64(len(pools))
		for ; left > 1e-9 && t <= f.limit; t = math.Floor(t) + 1 {
			cores := pool.free(int(t), f.parts)
			if cores <= 0 {
				if !f.begun && t == start {
					break
				}
				continue
			}
			done := min(left, cores*(math.Floor(t)+1-t))
			if left, f.at = left-done, max(f.at, t+done/cores); f.books {
				pool.idle[int(t)] -= float32(done)
			}
		}
		if left > 1e-9 {
			f.at = math.Inf(1)
		}
	}
	f.begun = true
}

// fits reports whether idle cores could finish a plan for the request at a position within a time.
func (d *idleness) fits(c *idleCell, i int, plan scenario.Plan, lightOnReplicas bool, within time.Duration, books bool) bool {
	service, at, size := &d.fleet.Scenario.Service, d.arrivals[i].at, float64(d.facts[i].size)
	cost := func(plan scenario.Plan, stage scenario.Stage) float64 {
		return size * d.at(service.CPU(plan, stage)) * d.costEvents.CostFactor(plan, stage, at)
	}
	f := fitting{at: d.at(at), limit: d.at(at + within), parts: float64(service.MaxParallelParts), books: books}
	shards := d.shardsOf(c, int(d.facts[i].shard))
	f.run(cost(plan, scenario.StageUpstream), c.serving)
	f.run(cost(plan, scenario.StageFeature), shards...)
	if plan.Includes(scenario.Heavy) { // It scores baseline's candidates too.
		f.at = max(f.at, d.at(at)+cost(scenario.Baseline, scenario.StageUpstream)+cost(scenario.Baseline, scenario.StageFeature)/float64(len(shards)))
	}
	onReplicas := cost(plan, scenario.StageHeavy)
	if lightOnReplicas {
		onReplicas += cost(plan, scenario.StageLight)
	} else {
		f.run(cost(plan, scenario.StageLight), c.serving)
	}
	if f.run(onReplicas, c.replicas); onReplicas > 0 && service.Batch != nil {
		f.at += d.at(service.Batch.FixedMs.Duration())
	}
	return f.at <= f.limit
}

// serves reports whether some plan that is worth anything fits. With books, it then takes that plan's cores.
func (d *idleness) serves(c *idleCell, i int, within time.Duration, books bool) bool {
	for _, plan := range scenario.ExtraPlans {
		for _, onReplicas := range []bool{false, true} {
			if d.facts[i].values[plan] > 0 && (!onReplicas || plan.Includes(scenario.Deep)) && d.fits(c, i, plan, onReplicas, within, false) {
				return !books || d.fits(c, i, plan, onReplicas, within, true)
			}
		}
	}
	return false
}

// measure counts the requests after the warm-up for which no work was begun. It follows the reading of the work.
func (d *idleness) measure(all *oracle.Oracle) {
	d.addHosts(all)
	d.addBaseline()
	s := d.fleet.Scenario
	counts := make([]refusal, len(d.treated.reasonNames))
	in, longest := d.between(s.WarmupS.Duration(), s.DurationS.Duration()), all.Longest()
	for _, books := range []bool{false, true} {
		for i := in.from; i < in.to; i++ {
			c, f := d.cells[d.fleet.ClientCell(trace.ClientOf(d.arrivals[i].id))], &d.facts[i]
			if c != nil && !books {
				d.watchedRequests++
			}
			if c == nil || f.worked || f.delivered != scenario.Baseline {
				continue
			}
			served := float64(oneIf(d.serves(c, i, min(longest, s.Segments[f.segment].DeadlineMs.Duration()), books)))
			if count := &counts[d.treated.rows[i].reason]; books {
				count.together += served
			} else {
				count.requests, count.alone = count.requests+1, count.alone+served
			}
		}
	}
	d.refusals = map[string]refusal{}
	for reason, count := range counts {
		if count.requests > 0 {
			d.refusals[d.treated.reasonNames[reason]] = count
		}
	}
}

func (j *Judge) reportRefusals(r *report.Report) {
	if r.IdleWhileRefusing = worst(); r.Interleaved {
		return
	}
	var watched, idle float64
	sums := map[string]refusal{}
	for _, p := range j.pairs {
		watched += p.watchedRequests
		for reason, c := range p.refusals {
			sum := sums[reason]
			sums[reason], idle = refusal{sum.requests + c.requests, sum.alone + c.alone, sum.together + c.together}, idle+c.alone
		}
	}
	r.IdleWhileRefusing = orZero(ratio(idle, watched))
	for _, reason := range slices.Sorted(maps.Keys(sums)) {
		c := sums[reason]
		r.Refusals = append(r.Refusals, report.Refusal{Reason: reason, Share: ratio(c.requests, watched), Idle: ratio(c.alone, watched), IdleTogether: ratio(c.together, watched)})
	}
	slices.SortStableFunc(r.Refusals, func(a, b report.Refusal) int { return cmp.Compare(b.Idle, a.Idle) })
}
