package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

// load sends Poisson arrivals, times each from when it was due, and checks each feed against its label.
type load struct {
	Rate    float64 `required:"" help:"Requests a second."`
	Seconds int     `required:""`
	Seed    uint64  `help:"The same seed gives the same requests at the same times."`
	Turns   int     `default:"2" help:"Seconds take so many turns. The first has no extra work."`
	Ledger  string  `help:"Where to post outcomes."`
	Out     string  `required:"" help:"The file for the record."`

	mu       sync.Mutex
	records  []record
	outcomes []outcome
}

const (
	// window is the seconds that latency is judged in.
	window       = 5
	outcomeNoise = 0.5
)

// record is one request. Its plan is empty if it failed.
type record struct {
	At         float64 `json:"at"`
	Turn       int     `json:"turn"`
	Ms         float64 `json:"ms"`
	Size       float64 `json:"size"`
	Plan       string  `json:"plan"`
	Reason     string  `json:"reason"`
	Right      bool    `json:"right"`
	Gain       float64 `json:"gain"`
	InModel    int64   `json:"in_model"`
	CutoffMs   float64 `json:"cutoff_ms"`
	BaselineMs float64 `json:"baseline_ms"`
	QueuedMs   float64 `json:"queued_ms"`
}

type outcome struct {
	Token   string  `json:"token"`
	Outcome float64 `json:"outcome"`
}

func (l *load) Run(s *site) error {
	if l.Turns%window == 0 {
		return fmt.Errorf("with %d turns, each would get the same second of every window", l.Turns)
	}
	var sending sync.WaitGroup
	start := time.Now()
	for second := range l.Seconds {
		// Each turn gets the same requests, a window apart.
		same := second/(window*l.Turns)*window + second%window
		random := rand.New(rand.NewPCG(l.Seed, uint64(same)))
		for into := random.ExpFloat64() / l.Rate; into < 1; into += random.ExpFloat64() / l.Rate {
			at := time.Duration((float64(second) + into) * float64(time.Second))
			time.Sleep(time.Until(start.Add(at)))
			r := request{User: random.IntN(len(s.users)), Side: math.Exp(random.NormFloat64() / 2), Turn: second % l.Turns}
			sending.Go(func() { l.send(s, r, start, at) })
		}
		sending.Go(l.postOutcomes)
	}
	sending.Wait()

	var lines bytes.Buffer
	for _, r := range l.records {
		if err := json.NewEncoder(&lines).Encode(r); err != nil {
			return err
		}
	}
	return os.WriteFile(l.Out, lines.Bytes(), 0o644)
}

func (l *load) send(s *site, r request, start time.Time, at time.Duration) {
	var got reply
	if err := (backend{direct, s.Address}).post(context.Background(), "/", r, &got); err != nil {
		log.Print(err)
	}
	took, u := time.Since(start)-at, s.users[r.User]
	right, gain := got.Plan != "" && slices.Equal(got.IDs, u.Feed[got.Plan]), 0.0
	if right {
		gain = u.Quality[got.Plan] - u.Quality["baseline"]
	}
	ms := func(d time.Duration) float64 { return d.Seconds() * 1e3 }

	l.mu.Lock()
	defer l.mu.Unlock()
	l.records = append(l.records, record{
		At: at.Seconds(), Turn: r.Turn, Ms: ms(took), Size: u.Size, Plan: got.Plan, Reason: got.Reason, Right: right, Gain: gain,
		InModel: got.InModel, CutoffMs: ms(got.Cutoff), BaselineMs: ms(got.Baseline), QueuedMs: ms(got.Queued),
	})
	if got.Token != "" {
		l.outcomes = append(l.outcomes, outcome{got.Token, u.Quality["baseline"] + gain + rand.NormFloat64()*outcomeNoise})
	}
}

func (l *load) postOutcomes() {
	l.mu.Lock()
	batch := l.outcomes
	l.outcomes = nil
	l.mu.Unlock()
	if len(batch) == 0 {
		return
	}
	if err := (backend{direct, l.Ledger}).post(context.Background(), "/v1/outcomes", map[string]any{"outcomes": batch}, &struct{}{}); err != nil {
		log.Print("outcomes: ", err)
	}
}
