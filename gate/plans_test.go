package gate

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/lease"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAServerWithOneWorkerThatManyPlansShareIsNotCountedByItsSlots(t *testing.T) {
	slowtest.Sweep(t)
	const slots, plans = 8, 40
	g, err := New(Config{Pool: "p", NoInterceptors: true, Slots: slots, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	worker := make(chan struct{}, 1)
	g.HandleOpaque(func(_ context.Context, _ string, in []byte) ([]byte, error) {
		worker <- struct{}{}
		time.Sleep(10 * time.Millisecond)
		<-worker
		return in, nil
	})
	g.granted(lease.Grant{Expires: mono.Now().Add(time.Hour), Share: 1})
	c, open := connect(t, g), 0
	for id := 1; g.Stats().Cores != 1; id++ {
		if id > 5000 {
			t.Fatalf("after %d calls, it is shown as %d cores", id, g.Stats().Cores)
		}
		job := testJob(uint64(id))
		job.Plan = fmt.Sprint("plan", id%plans)
		c.send(job)
		time.Sleep(time.Millisecond) // Calls mostly queue in the order sent, as in a real server.
		// Only a queue whose length varies tells one quick worker from several slow ones.
		for open++; open > id/4%slots; open-- {
			c.await(func(m *pb.FromGate) bool { return m.Job != 0 })
		}
	}
}
