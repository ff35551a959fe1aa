package gate

import (
	"context"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

// Track runs one of the handler's calls. It implements extra.Work.
func (j *job) Track(ctx context.Context, call func() error) (err error) {
	j.wait(func() {
		err = j.calls.Track(ctx, func() error {
			j.straggle(ctx)
			return call()
		})
	})
	return err
}

// wait runs f, which does not compute, between two slices.
func (j *job) wait(f func()) {
	j.waits.Add(1)
	if slice := j.endSlice(mono.Now()); sched.LongSlice(slice) {
		j.g.step(func(mono.Time) { j.g.sched.Slice(slice) })
	}
	defer func() {
		if j.waits.Add(-1) == 0 {
			j.beginSlice()
		}
	}()
	f()
}
