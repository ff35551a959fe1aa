package e2e_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/server"
)

// replica is a gate that notes how long after its start it had its first call.
type replica struct {
	*gate.Gate
	firstCall atomic.Int64
}

func startReplica(t *testing.T, s *server.Server, slots int) *replica {
	g, err := gate.New(gate.Config{Pool: "model", Slots: slots, NoInterceptors: true, Relays: []string{s.RelayAddr()}, Logger: silent})
	fatalOnError(t)(nil, err)
	t.Cleanup(func() { _ = g.Close() })
	r, began := &replica{Gate: g}, time.Now()
	g.HandleOpaque(func(context.Context, string, []byte) ([]byte, error) {
		r.firstCall.CompareAndSwap(0, int64(time.Since(began)))
		return nil, nil
	})
	return r
}

func TestANewReplicaHasItsFirstCallAtOnce(t *testing.T) {
	slowtest.Sweep(t)
	for _, stay := range []int{0, 1} {
		bubble.Run(t, fmt.Sprint(stay, " stay"), func(t *testing.T) {
			s := startServer(t, clusterConfig)
			for range stay {
				startReplica(t, s, 32)
			}
			r, n := startReplica(t, s, 32), startTenant(t, s, "", "", "better")
			awaitRise(t, "enhanced replies", &n.enhanced, 1000)
			var waits []time.Duration
			for i := range 8 {
				_ = r.Close()
				time.Sleep(3*time.Second + time.Duration(i)*67*time.Millisecond)
				r = startReplica(t, s, 32)
				awaitRise(t, "the first call", &r.firstCall, 1)
				waits = append(waits, time.Duration(r.firstCall.Load()).Round(time.Millisecond))
				time.Sleep(time.Second)
			}
			// Some may come while extra work is off for a test of harm.
			if slices.Sort(waits); waits[len(waits)/2] > 150*time.Millisecond {
				t.Errorf("new replicas waited %v", waits)
			}
		})
	}
}

func TestManyReplicasAtNewAddressesMayWorkAtOnce(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		const replicas = 400
		s := startServer(t, clusterConfig)
		var all []*replica
		for round := range 2 {
			for _, r := range all {
				_ = r.Close()
			}
			time.Sleep(2 * time.Second)
			all = nil
			for range replicas {
				all = append(all, startReplica(t, s, 1))
			}
			time.Sleep(150 * time.Millisecond)
			if idle := len(slices.DeleteFunc(slices.Clone(all), func(r *replica) bool { return r.Stats().Share > 0 })); idle > 0 {
				t.Errorf("in round %d, %d of them may not work yet", round, idle)
			}
		}
	})
}
