package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// Every burstEvery, all clients send burstFactor times their rate for burstFor.
	// Prices lag a burst, so the gates must hold the cap by themselves.
	burstEvery, burstFor = 20 * time.Second, 3 * time.Second
	burstFactor          = 3
	// recordTimeout is short, so that many calls end with their fate unknown.
	recordTimeout = 2 * time.Second
	recordTries   = 15
)

type clientCmd struct {
	diary
	link
	Number uint8         `required:"" help:"A number from 0 to 255 that no other client of this history has."`
	Rate   float64       `default:"300" help:"Requests a second, between bursts."`
	For    time.Duration `default:"15m" help:"End after this long, or on SIGTERM."`
}

func (c *clientCmd) Validate() error {
	if !(c.Rate >= 1 && c.Rate <= 5000) || c.For <= 0 || c.For > time.Hour {
		return errors.New("--rate must be from 1 to 5000, and --for at most 1h")
	}
	return nil
}

func (c *clientCmd) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.For)
	defer cancel()
	return c.witness(c.diary, func(out *recorder) error {
		client, err := ebb.New(ebb.Config{Relays: c.Relays, Transport: transport.FromEnv()})
		if err != nil {
			return err
		}
		first := uint64(c.Number)<<seqBits + 1
		id := first
		var open sync.WaitGroup
		for due := time.Now(); sleep(ctx, time.Until(due)); id++ {
			id := id
			open.Go(func() { request(client, out, id) })
			if due = due.Add(c.gap(due)); time.Since(due) > time.Second {
				due = time.Now() // After a pause, the load resumes and does not catch up.
			}
		}
		// Written before the wait, so that a call that never returns shows as missing.
		out.write(event{Sent: &sent{first, id - 1}})
		open.Wait()
		return client.Close()
	})
}

func (c *clientCmd) gap(at time.Time) time.Duration {
	rate := c.Rate
	if at.Sub(at.Truncate(burstEvery)) < burstFor {
		rate *= burstFactor
	}
	return time.Duration(rand.ExpFloat64() / rate * float64(time.Second))
}

// request makes one request, and then reports its outcome.
func request(client *ebb.Client, out *recorder, id uint64) {
	r := reply{ID: id, Start: now()}
	var base ebb.Shared[uint32]
	baseline := func(context.Context) (uint32, error) {
		sum := wholeStage(id, "baseline")
		base.Publish(sum)
		if time.Sleep(5 * time.Millisecond); id%17 == 0 {
			time.Sleep(40 * time.Millisecond) // The tail, which leaves plans their time. Each shard needs its share of it.
		}
		r.BaselineDone = now()
		return sum, nil
	}
	// A third of the requests have the chained plan, and may turn to heavy if their shard is busy.
	rich := "deep"
	if id%3 == 0 {
		rich = chainedPlan
	}
	plans := ebb.Plans[uint32]{}
	for _, name := range []string{"heavy", rich} {
		plans[name] = func(ctx context.Context) (uint32, error) { return enhance(ctx, id, &base, name) }
	}
	size, woke := float64(sizeOf(id)), make(chan instant, 1)
	witness := time.AfterFunc(deadline, func() { woke <- now() })
	res, err := ebb.Do(context.Background(), client, ebb.Request{
		User: strconv.FormatUint(id%5000, 10), Shard: shardOf(id), Deadline: deadline, Size: size,
		Hints: []ebb.Hint{{Plan: "heavy", Value: size * (0.5 + rand.Float64())}, {Plan: rich, Value: size * (1.5 + rand.Float64())}},
	}, baseline, plans)
	r.End, r.Value, r.Label, r.Plan, r.Reason, r.Error = now(), res.Value, string(res.Label), res.Plan, string(res.Reason), text(err)
	if r.Woke = r.End; !witness.Stop() {
		r.Woke = <-woke
	}
	out.write(event{Reply: &r})
	if res.Token != "" {
		report(client, out, &r, res.Token)
	}
}

// enhance ignores the errors of its calls, so that only the SDK stands between a partial sum and the user.
func enhance(ctx context.Context, id uint64, base *ebb.Shared[uint32], plan string) (uint32, error) {
	total, err := base.Wait(ctx)
	if err != nil {
		return 0, err
	}
	split := func(sum func(ctx context.Context, p part) uint32) {
		sums, _ := ebb.Split(ctx, maxParts, func(ctx context.Context, n, of int) (uint32, error) {
			return sum(ctx, part{ID: id, Low: items * n / of, High: items * (n + 1) / of}), nil
		})
		for _, sum := range sums {
			total += sum
		}
	}
	if plan == chainedPlan {
		split(chain)
		return total, nil
	}
	for _, stage := range stagesOf[plan] {
		split(func(ctx context.Context, p part) uint32 {
			var sum wrapperspb.BytesValue
			p.Stage = stage
			_ = ebb.Stage(ctx, stage).Invoke(ctx, method, p.call(), &sum)
			return sumIn(sum.Value)
		})
	}
	return total, nil
}

// chain reads only the last answer, which is right only if each earlier one was carried into it.
func chain(ctx context.Context, p part) uint32 {
	var steps []ebb.Step
	var last *wrapperspb.BytesValue
	var carry []string
	for _, p.Stage = range stagesOf[chainedPlan] {
		last = new(wrapperspb.BytesValue)
		steps, carry = append(steps, ebb.Step{Stage: p.Stage, Method: method, In: p.call(), Out: last, Carry: carry}), []string{carried}
	}
	_ = ebb.Chain(ctx, steps...)
	return sumIn(last.Value)
}

// report records a reply's outcome. Some callers give up after one try, and
// some follow an acknowledgement with a different outcome, which must not stand.
func report(client *ebb.Client, out *recorder, r *reply, token string) {
	try := func(gain float64) bool {
		ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
		defer cancel()
		outcome := outcomeOf(r.ID, gain)
		err := client.Record(ctx, token, outcome)
		out.write(event{Record: &record{r.ID, outcome, now(), text(err)}})
		if err != nil {
			<-ctx.Done()
		}
		return err == nil
	}
	gain := float64(rand.N(3))
	if r.Label == string(ebb.Enhanced) {
		gain += float64(len(stagesOf[r.Plan]))
	}
	for tries := 1; !try(gain); tries++ {
		if tries == recordTries || givesUp(r.ID) {
			return
		}
	}
	if r.ID%10 == 2 {
		time.Sleep(rand.N(recordTimeout))
		try(gain + 0.5)
	}
}

// givesUp reports whether a request's caller tries only once to record its outcome.
func givesUp(id uint64) bool { return id%10 == 1 }

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
