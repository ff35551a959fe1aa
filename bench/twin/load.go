//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
)

// arm is what a spell does.
type arm int

const (
	// control calls baseline alone, past any gate.
	control arm = iota
	// gated does so through the gate.
	gated
	// withExtra offers a plan with each request.
	withExtra
)

// front makes a set-up's requests.
type front struct {
	*site
	client        *ebb.Client
	direct, model *http.Client

	mu      sync.Mutex
	tallies map[arm]*tally
}

func (s *site) measure() (string, error) {
	client, err := ebb.New(ebb.FromEnv())
	if err != nil {
		return "", err
	}
	defer client.Close()
	f := &front{
		site: s, client: client, tallies: map[arm]*tally{control: {}, gated: {}, withExtra: {}},
		direct: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}, model: &http.Client{Transport: ebbhttp.Stage("model")},
	}
	arms := []arm{control, withExtra}
	if s.Always {
		arms = []arm{withExtra}
	} else if s.design == "gate" {
		arms = append(arms, gated)
	}
	time.Sleep(2 * time.Second)
	f.calibrate()
	f.spell(withExtra, 0, s.Warmup, &tally{})
	order := rand.New(rand.NewPCG(s.Seed, 0))
	for round := range uint64(s.For/s.Spell) / uint64(len(arms)) {
		order.Shuffle(len(arms), func(i, j int) { arms[i], arms[j] = arms[j], arms[i] })
		for _, a := range arms {
			f.spell(a, round+1, s.Spell, f.tallies[a])
		}
	}
	return f.summary(), nil
}

// calibrate shortens the calls until baseline's whole cost, with its HTTP, is the set-up's load.
func (f *front) calibrate() {
	if f.work == "spin" {
		return
	}
	var t tally
	f.spell(control, 0, 2*time.Second, &t)
	f.StepsPerMilli = int(float64(f.StepsPerMilli) * t.spells[0].used / t.spells[0].ran)
}

// spell offers Poisson requests of lognormal sizes, which are the same in each arm of a round. It returns once all are answered.
func (f *front) spell(a arm, round uint64, length time.Duration, into *tally) {
	const sigma = 0.5
	var (
		r, mean  = rand.New(rand.NewPCG(f.Seed, round+1)), time.Duration(f.callMicros) * time.Microsecond
		size     = func() float64 { return math.Exp(sigma*r.NormFloat64() - sigma*sigma/2) }
		before   = f.readKernel()
		began    = time.Now()
		requests sync.WaitGroup
		got      spell
	)
	for at := time.Duration(0); at < length; at += time.Duration(r.ExpFloat64() * float64(mean) / f.load / float64(len(f.Hosts))) {
		q := request{due: began.Add(at), size: size(), extra: size(), host: f.addrs[r.IntN(len(f.addrs))]}
		q.offered = f.offer >= 1 || r.Float64() < f.offer
		// A timer of Go's may be a millisecond late.
		for wait := syscall.NsecToTimespec(int64(time.Until(q.due))); wait.Nano() > 0 && syscall.Nanosleep(&wait, &wait) != nil; {
		}
		requests.Go(func() { f.request(a, q, &got) })
	}
	requests.Wait()
	got.kernel, got.spare = f.readKernel().since(before), length.Seconds()*float64(len(f.Hosts))-got.used
	got.inOrder, got.calls = inOrder(got.calls), nil
	into.spells = append(into.spells, got)
}

type request struct {
	due         time.Time
	size, extra float64
	host        string
	offered     bool
}

func (f *front) request(a arm, q request, into *spell) {
	var (
		took time.Duration
		call trip
		job  atomic.Pointer[[3]time.Duration]
		res  ebb.Result[struct{}]
		err  error
	)
	baseline := func(ctx context.Context) (none struct{}, err error) {
		defer func() { time.Sleep(time.Until(q.due.Add(took + time.Duration(f.sideMillis)*time.Millisecond))) }()
		defer func() { took = time.Since(q.due) }()
		path := "/"
		if a == control {
			path = plainPath
		}
		call, err = f.get(ctx, f.direct, q.host+path, q.size)
		return none, err
	}
	if a == withExtra && q.offered {
		res, err = ebb.Do(context.Background(), f.client, ebb.Request{Endpoint: "home", Start: q.due, Size: q.extra}, baseline,
			ebb.Plans[struct{}]{"heavy": func(ctx context.Context) (none struct{}, err error) {
				asked := time.Duration(time.Now().UnixNano())
				t, err := f.get(ctx, f.model, "model/", q.extra)
				work := time.Duration(q.extra * float64(f.callMicros) * 1e3)
				job.Store(&[3]time.Duration{t.began - asked, t.ended - t.began - work, time.Duration(time.Now().UnixNano()) - t.ended})
				return none, err
			}})
	} else {
		_, err = baseline(context.Background())
	}
	whole, unit := time.Since(q.due), float64(f.callMicros)/1e6
	f.mu.Lock()
	defer f.mu.Unlock()
	into.baseline, into.reply, into.used = append(into.baseline, took.Seconds()*1e3), append(into.reply, whole.Seconds()*1e3), into.used+q.size*unit
	into.atHost = append(into.atHost, (call.ended-call.sent).Seconds()*1e3)
	into.calls = append(into.calls, timed{q.host, q.due, q.due.Add(took)})
	if into.reasons == nil {
		into.reasons = map[string]int{}
	}
	if into.reasons[fmt.Sprint(res.Reason)]++; err != nil {
		into.failed++
	} else if res.Label == ebb.Enhanced {
		into.served += q.extra * unit
		for phase, took := range job.Load() {
			into.phases[phase] = append(into.phases[phase], took.Seconds()*1e3)
		}
	}
}

// trip has the times at which a call was sent, and at which its handler began and ended.
type trip struct{ sent, began, ended time.Duration }

// get makes a call and checks its answer.
func (f *front) get(ctx context.Context, c *http.Client, target string, size float64) (t trip, err error) {
	var sent atomic.Int64
	steps := int(size * float64(f.callMicros*f.StepsPerMilli) / 1000)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sent.Store(time.Now().UnixNano()) }})
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s?steps=%d", target, steps), nil)
	if err != nil {
		return t, err
	}
	resp, err := c.Do(req)
	if err != nil {
		return t, err
	}
	defer resp.Body.Close()
	var done int
	body, err := io.ReadAll(resp.Body)
	if _, bad := fmt.Sscan(string(body), &done, &t.began, &t.ended); err == nil && (bad != nil || done != steps) {
		err = fmt.Errorf("asked for %d steps, and got %q", steps, body)
	}
	t.sent = time.Duration(sent.Load())
	return t, err
}
