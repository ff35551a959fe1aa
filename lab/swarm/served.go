package swarm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
)

// The service that is really served has a cell, a pool and a gate of its own, all of one name. Its baseline and its plans sleep.
const (
	servedName = "served"
	servedCost = 5 * time.Millisecond
)

type servedSpec struct {
	Relays []string
	Shape
	Rate float64
}

// servedTally counts the requests since the last one was asked for.
type servedTally struct{ Requests, Enhanced, Unleased int }

func servedPlans(s Shape) (names []string) {
	for i := range s.services()[0].plans {
		names = append(names, fmt.Sprint(servedName, i))
	}
	return names
}

// serve answers each order with a tally, until they end.
func serve(s servedSpec, orders *json.Decoder, out *json.Encoder) error {
	silent := slog.New(slog.DiscardHandler)
	g, err := gate.New(gate.Config{Pool: servedName, Cell: servedName, Slots: 32, NoInterceptors: true, Relays: s.Relays, Logger: silent})
	if err != nil {
		return err
	}
	defer g.Close()
	g.HandleOpaque(func(context.Context, string, []byte) ([]byte, error) { time.Sleep(servedCost); return nil, nil })
	client, err := ebb.New(ebb.Config{Relays: s.Relays, Service: servedName, Cell: servedName, Logger: silent})
	if err != nil {
		return err
	}
	defer client.Close()

	var mu sync.Mutex
	var tally servedTally
	go load(s, client, func(r ebb.Result[bool]) {
		mu.Lock()
		defer mu.Unlock()
		if tally.Requests++; r.Value {
			tally.Enhanced++
		} else if r.Reason == "no_lease" {
			tally.Unleased++
		}
	})
	for err == nil {
		if err = orders.Decode(new(order)); err == nil {
			mu.Lock()
			err, tally = out.Encode(tally), servedTally{}
			mu.Unlock()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// load is open loop, and never ends.
func load(s servedSpec, client *ebb.Client, done func(ebb.Result[bool])) {
	like, plans := s.services()[0], ebb.Plans[bool]{}
	like.plans = servedPlans(s.Shape)
	for _, name := range like.plans {
		plans[name] = func(ctx context.Context) (bool, error) {
			_, err := health.NewHealthClient(ebb.Stage(ctx, servedName)).Check(ctx, &health.HealthCheckRequest{})
			return true, err
		}
	}
	rnd, began, sent := rand.New(rand.NewPCG(1, 4)), time.Now(), 0
	for range time.Tick(time.Millisecond) {
		for ; sent < int(time.Since(began).Seconds()*s.Rate); sent++ {
			in, took := like.request(rnd, 1, new(hints))
			request := ebb.Request{Endpoint: in.Endpoint, Segment: in.Segment, User: in.User, Hints: in.Hints}
			go func() {
				r, _ := ebb.Do(context.Background(), client, request, func(context.Context) (bool, error) { time.Sleep(took); return false, nil }, plans)
				done(r)
			}()
		}
	}
}

// askServed returns the zero tally if no service is served.
func (c *cluster) askServed() (t servedTally, err error) {
	for _, m := range c.served {
		if err = json.NewEncoder(m.Input).Encode(order{}); err == nil {
			err = m.replies.Decode(&t)
		}
	}
	return t, err
}
