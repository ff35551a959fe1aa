package main

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Times are in seconds. Extra work may begin at start, and a case's surprise comes at change.
const (
	start, change  = 10.0, 33.0
	tick, lagTicks = 0.5, 2 // reports twice a second; terms arrive 1 s after a report closes
	hop            = 250e-6 // client to dispatcher, one way
	deep           = 3.0    // a plan's keys over baseline's
)

var end = 60.0

// Size is a deployment. A request reads one random replica of every shard.
type Size struct {
	Name                    string
	Rate                    float64
	Cells, Shards, Replicas int
	RTT                     float64
}

// Case is a store's condition: how busy, its share of baseline's mean time, and the surprise.
type Case struct {
	Busy, Share float64
	Event       string
}

// Result is one run. Done and Early are plans read by the cutoff, as a share of
// requests, after the change and in the first 10 s.
type Result struct {
	P99                []float64 // each 5 s window, in steps of 1 s
	Done, Early, Store float64
	Fair               float64 // the least served cell over the most served
	Failed             int     // baselines that got an error
}

type rng uint64

func (r *rng) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}
func (r *rng) unit() float64 { return (float64(r.next()>>11) + .5) / (1 << 53) }
func (r *rng) exp() float64  { return -math.Log(r.unit()) }
func (r *rng) vary() float64 { return lognormal[r.next()&4095] }

// lognormal has mean 1 and sigma 0.3.
var lognormal = func() (t [4096]float64) {
	for i := range t {
		t[i] = math.Exp(.3*math.Sqrt2*math.Erfinv((float64(i)+.5)/2048-1) - .045)
	}
	return
}()

// hist has 128 buckets per doubling, from 61 µs to 64 s.
type hist struct {
	n int
	b [20 * 128]int32
}

const histBase = (1023 - 14) << 7

func (h *hist) add(v float64) {
	h.n++
	h.b[min(max(int(math.Float64bits(v)>>45)-histBase, 0), len(h.b)-1)]++
}

func quantile(q float64, hs ...*hist) float64 {
	left := 0.0
	for _, h := range hs {
		left += q * float64(h.n)
	}
	for i := range hs[0].b {
		c := 0.0
		for _, h := range hs {
			c += float64(h.b[i])
		}
		if c > 0 && c >= left {
			lo, hi := math.Float64frombits(uint64(i+histBase)<<45), math.Float64frombits(uint64(i+1+histBase)<<45)
			return lo + (hi-lo)*left/c
		}
		left -= c
	}
	return math.Inf(1)
}

// Terms is what the leader knows from one round of reports.
type Terms struct {
	Floor, P99      float64 // the store's quick time; baseline's calmest p99 of the last minute
	Mean, QuietMean float64 // baseline's store time outside and inside a quiet period (0 if none)
	TailShare       float64 // the store's part of the slowest requests' time
	Util, Admitted  float64 // the busiest shard; plans per request
}

type kind uint8

const (
	sendExtra kind = iota
	wantTurn
	baseDone
	extraDone
	told // the dispatcher hears that a plan's reads have ended
)

type call struct {
	begin, size, other float64
	sent, slowest      float64 // when a plan's latest call left; its longest call
	noise, route       rng
	client             int32
	kind               kind
	left               uint8
	failed             bool
}

type event struct {
	at float64
	id int32
}

type server struct {
	free, busy, neighborAt float64
	noise                  rng
}

type pool struct {
	used    int
	waiting []int32
}

type sim struct {
	Size
	Case
	d                    Design
	lim                  Limiter
	now, quota, quotaAt  float64
	heap                 []event
	calls                []call
	spare                []int32
	servers              []server
	pools                []pool
	secs                 []*hist
	terms                Terms
	sent                 []Terms
	lows, calm, byCell   []float64
	store, quiet         hist
	sum, quietSum        float64
	tailStore, tailTotal float64
	admitted, asked      float64
	res                  Result
	other                float64 // the mean of baseline's other time
}

func (s *sim) push(at float64, id int32) {
	s.heap = append(s.heap, event{})
	i := len(s.heap) - 1
	for ; i > 0 && s.heap[(i-1)/2].at > at; i = (i - 1) / 2 {
		s.heap[i] = s.heap[(i-1)/2]
	}
	s.heap[i] = event{at, id}
}

func (s *sim) pop() event {
	h, n := s.heap, len(s.heap)-1
	top, last, i := h[0], h[n], 0
	for c := 1; c < n; c = 2*i + 1 {
		if h[c+1].at < h[c].at {
			c++
		}
		if h[c].at >= last.at {
			break
		}
		h[i], i = h[c], c
	}
	h[i], s.heap = last, h[:n]
	return top
}

func (s *sim) newCall(c call) int32 {
	if n := len(s.spare) - 1; n >= 0 {
		id := s.spare[n]
		s.spare, s.calls[id] = s.spare[:n], c
		return id
	}
	s.calls = append(s.calls, c)
	return int32(len(s.calls) - 1)
}

// poolOf is the call's pool of two connections per shard, if the case has pools.
func (s *sim) poolOf(c *call) *pool {
	switch {
	case s.pools == nil:
		return nil
	case s.Event == "ownpool" && c.kind == extraDone:
		return &s.pools[2*c.client+1]
	}
	return &s.pools[2*c.client]
}

func (s *sim) send(id int32) {
	if p := s.poolOf(&s.calls[id]); p != nil {
		if p.used == 2 {
			p.waiting = append(p.waiting, id)
			return
		}
		p.used++
	}
	s.multiGet(id)
}

// multiGet queues a call on every shard, and schedules the slowest answer.
func (s *sim) multiGet(id int32) {
	c := &s.calls[id]
	ev, rtt, size := "", s.RTT*c.noise.vary(), c.size
	if s.now >= change {
		ev = s.Event
	}
	if ev == "rtt" {
		rtt += 1e-3
	}
	if s.Event == "far" { // a store in another zone, from the start
		rtt += .3 * s.other
	}
	if ev == "jitter" && c.noise.unit() < .05 { // delay that is not queueing
		rtt += 2 * s.res.Store
	}
	if ev == "cost" && c.kind == extraDone {
		size *= 2
	}
	if s.Event == "quota" { // 1.3 times baseline's keys, with a second's burst
		s.quota, s.quotaAt = min(s.quota+1.3*s.Rate*(s.now-s.quotaAt), 1.3*s.Rate), s.now
		if c.failed = s.quota <= 0; c.failed {
			s.push(s.now+rtt, id)
			return
		}
		s.quota -= size
	}
	unit, last, route := s.Busy*float64(s.Replicas)/s.Rate, 0.0, c.route
	for i := range s.Shards {
		v := &s.servers[i*s.Replicas+int(route.next()>>32*uint64(s.Replicas)>>32)]
		work := unit * size * c.noise.vary()
		if i == 0 && ev == "hot" {
			work *= 1.6
		}
		for ev == "neighbor" && v.neighborAt < s.now {
			w := unit * v.noise.vary()
			v.free, v.busy = max(v.free, v.neighborAt)+w, v.busy+w
			v.neighborAt += v.noise.exp() * unit / .3
		}
		if s.Event == "quota" { // it never queues, and looks idle
			last = max(last, s.now+work)
			continue
		}
		v.free, v.busy = max(v.free, s.now)+work, v.busy+work
		last = max(last, v.free)
	}
	s.push(last+rtt, id)
}

// intoQuiet is how far through a fleet-wide quiet period t is; under 0 outside one.
func (s *sim) intoQuiet(t float64) float64 {
	if s.d.QuietEvery == 0 {
		return -1
	}
	return 1 - (math.Ceil(t/s.d.QuietEvery)*s.d.QuietEvery-t)/s.d.QuietFor
}

func (s *sim) report() {
	s.lows = append(s.lows, min(quantile(s.d.Low, &s.store), quantile(s.d.Low, &s.quiet)))
	if n := len(s.lows); n%10 == 0 {
		s.calm = append(s.calm, quantile(.99, s.secs[n/2-5:n/2]...))
	}
	t := Terms{
		Floor: slices.Min(s.lows[max(0, len(s.lows)-20):]),
		Mean:  s.sum / float64(max(s.store.n, 1)), QuietMean: s.quietSum / float64(max(s.quiet.n, 1)),
		TailShare: s.tailStore / max(s.tailTotal, 1e-9), Admitted: s.admitted / s.asked,
	}
	if len(s.calm) > 0 {
		t.P99 = slices.Min(s.calm[max(0, len(s.calm)-12):])
	}
	for i := range s.Shards {
		busy := 0.0
		for j := range s.Replicas {
			v := &s.servers[i*s.Replicas+j]
			ahead := max(v.free-s.now, 0)
			busy, v.busy = busy+v.busy-ahead, ahead
		}
		t.Util = max(t.Util, busy/tick/float64(s.Replicas))
	}
	if s.now <= start {
		s.res.Store += t.Mean * tick / start
	}
	s.store, s.quiet, s.sum, s.quietSum, s.admitted, s.asked = hist{}, hist{}, 0, 0, 0, 0
	s.tailStore, s.tailTotal = s.tailStore*.8, s.tailTotal*.8
	if s.sent = append(s.sent, t); len(s.sent) > lagTicks {
		s.terms = s.sent[len(s.sent)-1-lagTicks]
		s.lim.Terms()
	}
}

func (s *sim) attempt(c call, delay float64) {
	if s.now >= start && s.intoQuiet(s.now) < 0 && s.lim.Admit(int(c.client)) {
		s.admitted++
		c.kind, c.left, c.noise = sendExtra, uint8(s.d.Pieces), c.noise^0x5555555555
		c.size *= deep / float64(s.d.Pieces)
		if _, ok := s.lim.(*shipped); ok {
			c.kind, delay = wantTurn, hop
		}
		s.push(s.now+delay, s.newCall(c))
	}
}

func (s *sim) askTurn(id int32) {
	const poll = 100e-6
	switch given, waits := s.lim.(*shipped).takeTurn(&s.calls[id]); {
	case given:
		s.calls[id].kind = sendExtra
		s.push(s.now+hop, id)
	case waits:
		s.push(s.now+poll, id)
	default:
		s.spare = append(s.spare, id)
	}
}

func (s *sim) handle(id int32) {
	c := s.calls[id]
	if c.kind == wantTurn {
		s.askTurn(id)
		return
	}
	if c.kind == sendExtra {
		s.calls[id].kind, s.calls[id].sent = extraDone, s.now
		s.send(id)
		return
	}
	if c.kind == told {
		s.spare = append(s.spare, id)
		s.lim.Extra(int(c.client), c.slowest, c.failed)
		return
	}
	if p := s.poolOf(&c); p != nil {
		if len(p.waiting) > 0 {
			s.multiGet(p.waiting[0])
			p.waiting = p.waiting[1:]
		} else {
			p.used--
		}
	}
	took := s.now - c.begin
	if c.kind == extraDone {
		good := !c.failed && took <= .8*s.terms.P99
		s.calls[id].slowest = max(c.slowest, s.now-c.sent)
		if l, ok := s.lim.(*shipped); ok && c.left > 1 {
			good = good && l.mayGoOn(s.calls[id].slowest)
		}
		if good && c.left > 1 {
			s.calls[id].left--
			s.calls[id].kind = sendExtra
			s.push(max(s.now, c.sent+s.d.Spread*s.terms.P99/float64(s.d.Pieces)), id)
			return
		}
		s.calls[id].kind = told
		s.push(s.now+hop, id)
		if good && c.begin >= change {
			s.byCell[int(c.client)%s.Cells]++
		}
		if good && c.begin >= change {
			s.res.Done += 1 / (s.Rate * (end - change))
		} else if good && c.begin < start+10 {
			s.res.Early += 1 / (s.Rate * 10)
		}
		return
	}
	s.spare = append(s.spare, id)
	s.lim.Base(int(c.client), took, c.failed)
	if c.failed {
		s.res.Failed++
		return
	}
	total := took + c.other
	s.secs[int(c.begin)].add(total)
	if total > .9*s.terms.P99 {
		s.tailStore, s.tailTotal = s.tailStore+took/total, s.tailTotal+1
	}
	if q := s.intoQuiet(c.begin); q < 0 {
		s.store.add(took)
		s.sum += took
	} else if q > .25 && s.intoQuiet(s.now) > 0 {
		s.quiet.add(took)
		s.quietSum += took
	}
	if s.d.After {
		s.attempt(c, 0)
	}
}

// run plays one trace until stop. Baseline's arrivals and costs depend on the seed alone.
func run(z Size, k Case, d Design, seed uint64, other, stop float64) Result {
	seeds := rand.New(rand.NewPCG(seed, 1))
	s := &sim{Size: z, Case: k, d: d, other: other, servers: make([]server, z.Shards*z.Replicas), quota: z.Rate, byCell: make([]float64, z.Cells)}
	for i := range s.servers {
		s.servers[i] = server{neighborAt: change, noise: rng(seeds.Uint64())}
	}
	for range int(stop) {
		s.secs = append(s.secs, new(hist))
	}
	clients := int(z.Rate / 18)
	if k.Event == "pool" || k.Event == "ownpool" { // few busy front ends, so that pools bind
		clients = 4 * z.Cells
		s.pools = make([]pool, 2*clients)
	}
	s.lim = d.New(s)
	trace, nextTick := rng(seeds.Uint64()), tick
	for at := 0.0; at < stop || len(s.heap) > 0; {
		switch {
		case len(s.heap) > 0 && (at >= stop || s.heap[0].at <= min(at, nextTick)):
			e := s.pop()
			s.now = e.at
			s.handle(e.id)
		case nextTick <= at:
			s.now = nextTick
			nextTick += tick
			s.report()
		default:
			s.now = at
			c := call{begin: at, size: trace.vary(), other: other * trace.vary(), noise: rng(trace.next()),
				route: rng(trace.next()), client: int32(trace.unit() * float64(clients)), kind: baseDone}
			s.asked++
			s.send(s.newCall(c))
			if !d.After {
				s.attempt(c, 2*hop)
			}
			at += trace.exp() / z.Rate
		}
	}
	for i := int(start) - 4; i+5 <= int(stop); i++ {
		s.res.P99 = append(s.res.P99, quantile(.99, s.secs[i:i+5]...))
	}
	s.res.Fair = slices.Min(s.byCell) / max(slices.Max(s.byCell), 1)
	return s.res
}
