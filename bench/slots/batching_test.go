package main

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

const (
	batchSize   = 8
	batchTime   = 10 * time.Millisecond
	batchWindow = time.Millisecond // how long a batch waits to fill
	refill      = 3 * time.Millisecond
)

// meanBatch models a server that runs one batch at a time, behind slots that are each refilled up to
// refill after their answer. It runs on virtual time.
func meanBatch(t *testing.T, slots int) (mean float64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		queue := make(chan wait.Signal, slots)
		for slot := range slots {
			go func() {
				for r, answered := rand.New(rand.NewPCG(1, uint64(slot))), wait.NewSignal(); wait.Sleep(ctx, time.Duration(r.Int64N(int64(refill)))); {
					queue <- answered
					select {
					case <-answered:
					case <-ctx.Done():
					}
				}
			}()
		}
		const batches = 1000
		for range batches {
			batch := []wait.Signal{<-queue}
			for window, open := time.After(batchWindow), true; open && len(batch) < batchSize; {
				select {
				case call := <-queue:
					batch = append(batch, call)
				case <-window:
					open = false
				}
			}
			time.Sleep(batchTime)
			for _, answered := range batch {
				answered.Raise()
			}
			mean += float64(len(batch)) / batches
		}
	})
	return mean
}

// TestBatchesFillAtTwiceTheirSize backs the advice for --slots.
func TestBatchesFillAtTwiceTheirSize(t *testing.T) {
	for _, slots := range []int{batchSize, batchSize * 3 / 2, batchSize * 2, batchSize * 3} {
		mean := meanBatch(t, slots)
		if t.Logf("%d slots: batches of %.1f", slots, mean); (mean > 0.99*batchSize) != (slots >= 2*batchSize) {
			t.Fail()
		}
	}
}
