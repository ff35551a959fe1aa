package extra

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/status"
)

// Work is a plan, a part of one, or a gate's job. Its result counts only if all of its calls have ended well.
type Work interface {
	// Track runs a call, which has the given context, and returns its error.
	Track(ctx context.Context, call func() error) error
	// Fail notes an error that the work was given outside any call. It does nothing once the work has ended.
	Fail(err error)
	// Spoil keeps the work's result from counting, but does not end its context.
	Spoil(why error)
}

// Spoil is that of the work that ctx belongs to, if any. It is for work that must go on, as when baseline may share it.
func Spoil(ctx context.Context, why error) {
	if m, _ := From(ctx); m.Work != nil {
		m.Work.Spoil(why)
	}
}

// Track runs a call for the work that ctx belongs to, if any.
func Track(ctx context.Context, call func() error) error {
	if m, _ := From(ctx); m.Work != nil {
		return m.Work.Track(ctx, call)
	}
	return call()
}

// Refuse returns err as the end of a call that was not made, which fails the work that ctx belongs to.
func Refuse(ctx context.Context, err error) error {
	_ = Track(ctx, func() error { return err })
	return err
}

// Interrupted returns ctx's error, if any, for Ebb to give to the work that ctx belongs to. That fails the work, which may stop short for it.
func Interrupted(ctx context.Context) error {
	err := ctx.Err()
	if err == nil {
		return nil
	}
	if m, _ := From(ctx); m.Work != nil {
		m.Work.Fail(err)
	}
	return err
}

// NoRoom is the error of a call that a further tier had no capacity or time for, which says nothing of the gate that made it.
type NoRoom struct{ error }

// NoRoomFor marks err as a NoRoom.
func NoRoomFor(err error) error { return NoRoom{err} }

// GRPCStatus is that of the error that was marked.
func (n NoRoom) GRPCStatus() *status.Status { return status.Convert(n.error) }

var errUnfinished = errors.New("ebb: the handler returned while one of its calls was still in progress")

// Calls is the Work of a gate's job. The zero value is ready.
type Calls struct {
	fanout Fanout

	mu   sync.Mutex
	open int
	err  error // the first
}

// Track implements Work. A call that panics stays in progress.
func (c *Calls) Track(ctx context.Context, call func() error) error {
	c.note(1, c.fanout.MoveOn(1))
	began := time.Now()
	err := call()
	c.fanout.Ended(ctx, began, time.Time{})
	c.note(-1, cmp.Or(err, ctx.Err()))
	return err
}

// Fail implements Work.
func (c *Calls) Fail(err error) { c.note(0, err) }

// Spoil implements Work.
func (c *Calls) Spoil(why error) { c.note(0, why) }

func (c *Calls) note(opened int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open, c.err = c.open+opened, cmp.Or(c.err, err)
}

// Err is nil if every call so far has ended well.
func (c *Calls) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil && c.open > 0 {
		return errUnfinished
	}
	return cmp.Or(c.err, c.fanout.MoveOn(0))
}
