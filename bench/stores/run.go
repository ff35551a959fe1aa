package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb"
)

const (
	configuration = "pools: {features: {kind: store}}\nplans: {deep: {uses: {features: 2ms}, mode: live}}"
	// An event begins eventAt into the measured time, and lasts. Plans count from then on.
	eventAt = 5 * time.Second
	// p99 is taken over windowSeconds, at every second.
	windowSeconds = 5
	deepReads     = 3
)

var (
	events   = []string{"steady", "neighbor", "hot", "cost"}
	errWrong = errors.New("wrong answer")
)

// run describes one run.
type run struct {
	Event, Design string
	Share, Rate   float64
	Seed          uint64
	// Keys is how many a read takes from each shard, and Other how long baseline then waits. Both are means.
	Keys                    float64
	Other, Warmup, Measured time.Duration
	Core, Port              int
	Relay, Logs             string
}

func (r *run) usesEbb() bool { return r.Design == "ebb" || r.Design == "null" }

// result is what a run's measured requests saw. All times count from when a request was due.
type result struct {
	P99 []time.Duration // of replies, by window
	// Median is that of baseline, since the event.
	Median time.Duration
	// Requests counts those since the event. Enhanced is how many of them Ebb enhanced, and Plans when a fixed rate's plans ended.
	Requests, Enhanced int
	Plans              []time.Duration
	// Read is the mean time of baseline's reads, and Stall the most that a request began late.
	Read, Stall time.Duration
	// Busy is the first shard's use of its core, by second.
	Busy []float64
	// Stolen is the most that a hypervisor took from one of the run's cores in a second.
	Stolen float64
	// Preempted is how long the shards waited while other processes had their cores.
	Preempted time.Duration
}

// conditions describes the load and the machine as the run found them.
func (r result) conditions() string {
	span := func(busy []float64) string {
		return fmt.Sprintf("%.0f-%.0f", 100*slices.Min(busy), 100*slices.Max(busy))
	}
	return fmt.Sprintf("%s %s %.1f %d %.0f %d", span(r.Busy[:eventAt/time.Second]), span(r.Busy[eventAt/time.Second:]), r.Read.Seconds()*1e3, r.Stall.Milliseconds(), 100*r.Stolen, r.Preempted.Milliseconds())
}

func mean(values []float64) (mean float64) {
	for _, v := range values {
		mean += v / float64(len(values))
	}
	return mean
}

// worstRise also returns the second at which that window began.
func (r result) worstRise(none result) (worst float64, second int) {
	worst = math.Inf(-1)
	for i, p99 := range r.P99 {
		if rise := float64(p99)/float64(none.P99[i]) - 1; rise > worst {
			worst, second = rise, i
		}
	}
	return worst, second
}

// plansPer100 counts a fixed rate's plans if they ended by baseline's p99. Unlike Ebb's, their replies were not held for them.
func (r result) plansPer100(none result) float64 {
	inTime, _ := slices.BinarySearch(slices.Sorted(slices.Values(r.Plans)), slices.Min(none.P99))
	return 100 * float64(r.Enhanced+inTime) / float64(r.Requests)
}

// request is one arrival of the trace. at is negative in the warm-up.
type request struct {
	at, other  time.Duration
	first      int
	keys, deep [shards]int
	neighbors  bool
}

// trace yields the requests from one time to another. A neighbor's are 0.6 times as many as the service's, which is 30% of a shard.
func (r *run) trace(stream uint64, from, to time.Duration) (all []request) {
	random := rand.New(rand.NewPCG(r.Seed, stream))
	vary := func() float64 { return math.Exp(0.3*random.NormFloat64() - 0.045) }
	for at := from; at < to; at += time.Duration(random.ExpFloat64() / (1.6 * r.Rate) * 1e9) {
		q := request{at: at, other: time.Duration(float64(r.Other) * vary()), first: random.IntN(stored / 2), neighbors: random.Float64() < 0.6/1.6}
		keys, event := r.Keys*vary(), ""
		if at >= eventAt {
			event = r.Event
		}
		for i := range shards {
			if q.keys[i] = int(keys); i == 0 && event == "hot" {
				q.keys[i] = int(1.6 * keys)
			}
			if q.deep[i] = q.keys[i]; event == "cost" {
				q.deep[i] *= 2
			}
		}
		if !q.neighbors || event == "neighbor" {
			all = append(all, q)
		}
	}
	return all
}

// service is the front end under test.
type service struct {
	// apart serves the neighbor, and a fixed rate's plans.
	store, forPlans, apart store
	client                 *ebb.Client // nil at a fixed rate
	offers                 bool
	zero                   time.Time

	mu        sync.Mutex
	seconds   [][]time.Duration
	reading   time.Duration
	baselines []time.Duration
	replies   []reply
	result
}

func (r *run) play() (result, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	addrs, wait, err := startShards(ctx, r.Core, r.Port)
	if err != nil {
		return result{}, err
	}
	defer wait()
	defer cancel()
	s := &service{offers: r.Design == "ebb", seconds: make([][]time.Duration, r.Measured/time.Second)}
	s.store, s.forPlans = dial(addrs)
	s.apart, _ = dial(addrs)
	if !r.usesEbb() {
		per100, err := strconv.ParseFloat(r.Design, 64)
		if err != nil {
			return result{}, err
		}
		return s.play(ctx, r, per100/100)
	}
	if s.client, err = ebb.New(ebb.Config{Relays: []string{r.Relay}}); err != nil {
		return result{}, err
	}
	defer s.client.Close()
	return s.play(ctx, r, 0)
}

// play sends the trace. Beside it, a share of requests start plans that nothing limits, evenly paced.
func (s *service) play(ctx context.Context, r *run, share float64) (result, error) {
	warmup, measured := r.trace(0, -r.Warmup, 0), r.trace(1, 0, r.Measured)
	s.replies = make([]reply, 0, len(measured))
	var all errgroup.Group
	var tokens float64
	last := -r.Warmup
	s.zero = time.Now().Add(r.Warmup + 20*time.Millisecond)
	all.Go(func() error { return s.watch(ctx, r.Core) })
	for _, q := range slices.Concat(warmup, measured) {
		time.Sleep(time.Until(s.zero.Add(q.at)))
		if q.neighbors {
			all.Go(func() error { return s.apart.read(ctx, q.first, q.keys) })
			continue
		}
		all.Go(func() error { return s.serve(ctx, q) })
		if tokens, last = min(tokens+(q.at-last).Seconds()*share*r.Rate, 1+3*share), q.at; tokens >= 1 {
			tokens--
			all.Go(func() error { return s.runUnlimited(ctx, q) })
		}
	}
	err := all.Wait()
	s.Read = s.reading / time.Duration(max(len(slices.Concat(s.seconds...)), 1))
	if slices.Sort(s.baselines); len(s.baselines) > 0 {
		s.Median = s.baselines[len(s.baselines)/2]
	}
	for i := 0; i+windowSeconds <= len(s.seconds) && err == nil; i++ {
		times := slices.Sorted(slices.Values(slices.Concat(s.seconds[i : i+windowSeconds]...)))
		s.P99 = append(s.P99, times[len(times)*99/100])
	}
	return s.result, errors.Join(err, r.log(s.replies))
}

// watch fills in Busy, Stolen and Preempted.
func (s *service) watch(ctx context.Context, firstCore int) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	time.Sleep(time.Until(s.zero))
	earlier, err := proc.Stat()
	if err != nil {
		return err
	}
	before, since, preempted := s.apart.cpu(ctx), time.Now(), s.apart.preempted(ctx, proc)
	defer func() { s.Preempted = s.apart.preempted(ctx, proc) - preempted }()
	for second := range s.seconds {
		time.Sleep(time.Until(s.zero.Add(time.Duration(second+1) * time.Second)))
		cpu, now := s.apart.cpu(ctx), time.Now()
		s.Busy = append(s.Busy, (cpu-before)/now.Sub(since).Seconds())
		stat, err := proc.Stat()
		if err != nil {
			return err
		}
		for i := range coresPerRun {
			core := int64(firstCore + i)
			s.Stolen = max(s.Stolen, (stat.CPU[core].Steal-earlier.CPU[core].Steal)/now.Sub(since).Seconds())
		}
		before, since, earlier = cpu, now, stat
	}
	return nil
}

func (q request) readDeep(ctx context.Context, from store) (reads int, err error) {
	for ; reads < deepReads && err == nil; reads++ {
		err = from.read(ctx, q.first+1+reads, q.deep)
	}
	return reads, err
}

func (s *service) serve(ctx context.Context, q request) error {
	due, began := s.zero.Add(q.at), time.Now()
	var read, baseline time.Duration
	var plans ebb.Plans[int]
	if s.offers {
		plans = ebb.Plans[int]{"deep": func(ctx context.Context) (int, error) { return q.readDeep(ctx, s.forPlans) }}
	}
	res, err := ebb.Do(ctx, s.client, ebb.Request{Start: due}, func(ctx context.Context) (int, error) {
		err := s.store.read(ctx, q.first, q.keys)
		read = time.Since(began)
		time.Sleep(q.other)
		baseline = time.Since(began)
		return 0, err
	}, plans)
	took := time.Since(due)
	if errors.Is(res.Err, errWrong) || (res.Label == ebb.Enhanced) != (res.Value == deepReads) {
		return errors.Join(errWrong, res.Err)
	}
	if q.at < 0 {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seconds[q.at/time.Second] = append(s.seconds[q.at/time.Second], took)
	s.replies = append(s.replies, reply{q.at, took, began.Sub(due), read, baseline - read - q.other, res.Explanation.Held, res.Explanation.Cutoff, res.Reason})
	s.reading, s.Stall = s.reading+read, max(s.Stall, began.Sub(due))
	if q.at >= eventAt {
		s.baselines = append(s.baselines, took-res.Explanation.Held)
		s.Requests, s.Enhanced = s.Requests+1, s.Enhanced+res.Value/deepReads
	}
	return err
}

func (s *service) runUnlimited(ctx context.Context, q request) error {
	_, err := q.readDeep(ctx, s.apart)
	if took := time.Since(s.zero.Add(q.at)); q.at >= eventAt {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.Plans = append(s.Plans, took)
	}
	return err
}
