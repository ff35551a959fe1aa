//go:build ignore

// A service with four clients and a gate. Baseline (0.1 ms) and the plan (1 ms) query one store that has no gate.
// Its arguments are the relay and each second's rate. It prints each 6 s.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	w "google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
)

var store struct {
	sync.Mutex
	free time.Time
}

// query waits its turn at a store that serves one query at a time.
func query(takes time.Duration) {
	store.Lock()
	if now := time.Now(); store.free.Before(now) {
		store.free = now
	}
	store.free = store.free.Add(takes)
	done := store.free
	store.Unlock()
	time.Sleep(time.Until(done))
}

func main() {
	relays := []string{os.Args[1]}
	g, _ := gate.New(gate.Config{Pool: "model", Relays: relays, Slots: 256})
	g.HandleOpaque(func(_ context.Context, _ string, in []byte) ([]byte, error) {
		query(time.Millisecond)
		return in, nil
	})
	var clients []*ebb.Client
	for range 4 {
		c, _ := ebb.New(ebb.Config{Relays: relays})
		clients = append(clients, c)
		time.Sleep(130 * time.Millisecond)
	}
	var mu sync.Mutex
	var took []float64
	enhanced := 0
	for second, text := range strings.Split(os.Args[2], ",") {
		rate, _ := strconv.Atoi(text)
		began := time.Now()
		for i := range rate {
			time.Sleep(time.Until(began.Add(time.Duration(i+1) * time.Second / time.Duration(rate))))
			go func() {
				t := time.Now()
				res, _ := ebb.Do(context.Background(), clients[i%4], ebb.Request{User: fmt.Sprint(rand.Int())}, func(context.Context) (int, error) {
					time.Sleep(100*time.Millisecond + rand.N(50*time.Millisecond))
					query(100 * time.Microsecond)
					return 0, nil
				}, ebb.Plans[int]{"heavy": func(ctx context.Context) (int, error) {
					return 1, ebb.Stage(ctx, "model").Invoke(ctx, "/t.S/Score", w.String("x"), new(w.StringValue))
				}})
				mu.Lock()
				defer mu.Unlock()
				took, enhanced = append(took, time.Since(t).Seconds()*1e3), enhanced+res.Value
			}()
		}
		if second%6 == 5 {
			mu.Lock()
			slices.Sort(took)
			json.NewEncoder(os.Stdout).Encode(map[string]any{"p99": took[len(took)*99/100], "enhanced": float64(enhanced) / float64(len(took))})
			took, enhanced = nil, 0
			mu.Unlock()
		}
	}
}
