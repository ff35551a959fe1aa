package quorum

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// list is a state machine that appends each proposal and answers with its place,
// so that a lost, repeated or reordered proposal shows.
type list struct{ length uint64 }

var listKeys = &pebble.IterOptions{LowerBound: []byte("l"), UpperBound: []byte("m")}

func lengthOf(db pebble.Reader) (uint64, error) {
	iter, err := db.NewIter(listKeys)
	if err != nil {
		return 0, err
	}
	var length uint64
	if iter.Last() {
		length = binary.BigEndian.Uint64(iter.Key()[1:])
	}
	return length, iter.Close()
}

func (l *list) Load(db pebble.Reader) (err error) {
	l.length, err = lengthOf(db)
	return err
}

func (l *list) Apply(_ pebble.Reader, batch *pebble.Batch, data []byte) ([]byte, error) {
	l.length++
	key := binary.BigEndian.AppendUint64([]byte("l"), l.length)
	return key[1:], batch.Set(key, data, nil)
}

// history is what clients were told. Whatever can be checked at once is.
type history struct {
	mu        sync.Mutex
	lastValue uint64
	places    map[uint64]uint64 // of acknowledged values
	refused   map[uint64]bool   // values that were said to have had no effect
	seen      uint64            // the longest list that any finished call showed
	leaders   map[uint64]string // by confirmed term
	term      uint64            // the highest confirmed
	faults    []error
}

func (h *history) locked(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.places == nil {
		h.places, h.refused, h.leaders = map[uint64]uint64{}, map[uint64]bool{}, map[uint64]string{}
	}
	f()
}

func (h *history) acknowledged() (count int) {
	h.locked(func() { count = len(h.places) })
	return count
}

func (h *history) write(ctx context.Context, n *Node) error {
	var value, before uint64
	h.locked(func() { h.lastValue++; value, before = h.lastValue, h.seen })
	result, err := n.Propose(ctx, append(binary.BigEndian.AppendUint64(nil, value), make([]byte, 200)...))
	h.locked(func() {
		if errors.Is(err, ErrNotLeader) {
			h.refused[value] = true
		} else if err == nil {
			place := binary.BigEndian.Uint64(result)
			if place <= before {
				h.faults = append(h.faults, fmt.Errorf("a write got place %d after place %d had been shown", place, before))
			}
			h.places[value], h.seen = place, max(h.seen, place)
		}
	})
	return err
}

func (h *history) read(ctx context.Context, n *Node) error {
	var before uint64
	h.locked(func() { before = h.seen })
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	return n.View(ctx, func(_ context.Context, db pebble.Reader) error {
		length, err := lengthOf(db)
		h.locked(func() {
			if err == nil && length < before {
				h.faults = append(h.faults, fmt.Errorf("%s showed %d values after %d had been shown", n.cfg.Addr, length, before))
			}
			h.seen = max(h.seen, length)
		})
		return err
	})
}

func (h *history) confirm(ctx context.Context, n *Node) error {
	var before uint64
	h.locked(func() { before = h.term })
	term, err := n.ConfirmLeader(ctx)
	if err != nil {
		return err
	}
	h.locked(func() {
		if other, ok := h.leaders[term]; term < before || ok && other != n.cfg.Addr {
			h.faults = append(h.faults, fmt.Errorf("%s confirmed term %d, led by %q, after term %d", n.cfg.Addr, term, other, before))
		}
		h.leaders[term], h.term = n.cfg.Addr, max(h.term, term)
	})
	return nil
}

// check compares a node's final list with what clients were told.
func (h *history) check(values []uint64) (err error) {
	h.locked(func() {
		found, lost := map[uint64]bool{}, 0
		err = errors.Join(h.faults...)
		for _, value := range values {
			if found[value] || h.refused[value] || value > h.lastValue {
				err = errors.Join(err, fmt.Errorf("value %d is there twice, or was refused, or was never sent", value))
			}
			found[value] = true
		}
		for value, place := range h.places {
			if place > uint64(len(values)) || values[place-1] != value {
				lost++
			}
		}
		if lost > 0 {
			err = errors.Join(err, fmt.Errorf("%d of %d acknowledged values are lost", lost, len(h.places)))
		}
	})
	return err
}

// values reads a node's whole list, once it has caught up.
func (h *host) values() (values []uint64) {
	ctx := h.c.ctx()
	h.c.eventually(h.addr+" can be read", func() bool {
		values = nil
		return h.node().CatchUp(ctx) == nil && nil == h.node().View(ctx, func(_ context.Context, db pebble.Reader) error {
			iter := must(db.NewIter(listKeys))
			for iter.First(); iter.Valid(); iter.Next() {
				values = append(values, binary.BigEndian.Uint64(iter.Value()))
			}
			return iter.Close()
		})
	})
	return values
}

// write returns once count more values have been acknowledged.
func (c *cluster) write(count int) {
	c.Helper()
	ctx := c.ctx()
	for goal := c.history.acknowledged() + count; c.history.acknowledged() < goal; {
		if err := c.history.write(ctx, c.leader().node()); ctx.Err() != nil {
			c.Fatalf("write: %v\n%v", err, c)
		}
	}
}

// verify checks the history against every running node, and the nodes against each other.
func (c *cluster) verify() {
	c.Helper()
	c.heal()
	c.write(1) // which settles any proposal that was left uncertain
	var first []uint64
	for _, h := range c.hosts {
		if h.process.Load() == nil {
			continue
		}
		values := h.values()
		if err := c.history.check(values); err != nil {
			c.Fatalf("%s: %v", h.addr, err)
		}
		if first == nil {
			first = values
		}
		if n := min(len(first), len(values)); !slices.Equal(first[:n], values[:n]) {
			c.Fatalf("%s disagrees with another node", h.addr)
		}
	}
}

// load writes, reads and confirms at every node, leader or not, until stop is called.
func (c *cluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	for _, h := range c.hosts {
		for _, call := range []func(context.Context, *Node) error{c.history.write, c.history.write, c.history.write, c.history.read, c.history.confirm} {
			clients.Go(func() {
				for wait.Sleep(ctx, 2*testTick) {
					if p := h.process.Load(); p != nil {
						ctx, cancel := context.WithTimeout(ctx, time.Second)
						_ = call(ctx, p.Node)
						cancel()
					}
				}
			})
		}
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	c.Cleanup(stop)
	return stop
}
