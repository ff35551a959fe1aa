package sim

import (
	"errors"

	"github.com/lanternfeed/ebb/lab/raw"
)

// rows collects one loop's rows of a table until the run takes them.
type rows[T any] struct {
	kept  []T
	added int // ever
	_     cacheLine
}

func (r *rows[T]) add(row T) { r.kept, r.added = append(r.kept, row), r.added+1 }

// table gathers the rows of all loops in a fixed order, so that one seed gives the
// same files however the loops were scheduled. They go to a file, beside the run, or else to memory.
type table[T any] struct {
	sources []*rows[T]
	chunks  [][]T
	writing chan [][]T
	written chan error
	// emptied holds chunks that have been written.
	emptied chan []T
}

// source returns a new place for one loop to add rows.
func (t *table[T]) source() *rows[T] {
	t.sources = append(t.sources, new(rows[T]))
	return t.sources[len(t.sources)-1]
}

// open sends the rows to a run's folder. With no folder they stay in memory.
func (t *table[T]) open(file *raw.Table[T], dir string) {
	if dir == "" {
		return
	}
	t.writing, t.written = make(chan [][]T, 2), make(chan error, 1)
	t.emptied = make(chan []T, 4*len(t.sources))
	go func() {
		err := raw.Save(file, dir, func(each func(*T)) error {
			for chunks := range t.writing {
				_ = raw.Slice(chunks...).Each(each) // Rows in memory cannot fail.
				for _, chunk := range chunks {
					select {
					case t.emptied <- chunk[:0]:
					default:
					}
				}
			}
			return nil
		})
		for range t.writing { // After an error the run still finishes, and then reports it.
		}
		t.written <- err
	}()
}

// collect takes the rows so far. No loop may be running.
func (t *table[T]) collect() {
	for _, source := range t.sources {
		if n := len(source.kept); n > 0 {
			t.chunks = append(t.chunks, source.kept)
			select {
			case source.kept = <-t.emptied:
			default:
				source.kept = make([]T, 0, n+n/4)
			}
		}
	}
	if t.writing != nil && len(t.chunks) > 0 {
		t.writing <- t.chunks
		t.chunks = nil
	}
}

// close sets inMemory to the rows that went to no file.
func (t *table[T]) close(inMemory *raw.Rows[T]) error {
	t.collect()
	*inMemory = raw.Slice(t.chunks...)
	if t.writing == nil {
		return nil
	}
	close(t.writing)
	return <-t.written
}

type tables struct {
	requests    table[raw.Request]
	works       table[raw.Work]
	firings     table[raw.Firing]
	gateChanges table[raw.GateChange]
	records     table[raw.Record]
	readBacks   table[raw.ReadBack]
	resources   table[raw.Resource]
	samples     table[raw.NodeSample]
	traffic     table[raw.Traffic]
	roundTrips  table[raw.RoundTrip]
	helds       table[raw.Held]
	others      table[raw.Other]
	payloads    table[raw.Payload]
	guards      table[raw.Guard]
	calls       table[raw.Call]
}

func (t *tables) open(dir string) {
	t.requests.open(raw.Requests, dir)
	t.works.open(raw.Works, dir)
	t.firings.open(raw.Firings, dir)
	t.gateChanges.open(raw.GateChanges, dir)
	t.records.open(raw.Records, dir)
	t.readBacks.open(raw.ReadBacks, dir)
	t.resources.open(raw.Resources, dir)
	t.samples.open(raw.NodeSamples, dir)
	t.traffic.open(raw.Traffics, dir)
	t.roundTrips.open(raw.RoundTrips, dir)
	t.helds.open(raw.Helds, dir)
	t.others.open(raw.Others, dir)
	t.payloads.open(raw.Payloads, dir)
	t.guards.open(raw.Guards, dir)
	t.calls.open(raw.Calls, dir)
}

// collect passes on the tables that grow with the load. The others wait for close.
func (t *tables) collect() {
	t.requests.collect()
	t.works.collect()
	t.records.collect()
	t.readBacks.collect()
	t.others.collect()
	t.payloads.collect()
	t.calls.collect()
}

func (t *tables) close(r *raw.Recording) error {
	return errors.Join(
		t.requests.close(&r.Requests), t.works.close(&r.Works), t.firings.close(&r.Firings), t.gateChanges.close(&r.GateChanges),
		t.records.close(&r.Records), t.readBacks.close(&r.ReadBacks), t.resources.close(&r.Resources),
		t.samples.close(&r.NodeSamples), t.traffic.close(&r.Traffics), t.roundTrips.close(&r.RoundTrips), t.helds.close(&r.Helds),
		t.others.close(&r.Others), t.payloads.close(&r.Payloads), t.guards.close(&r.Guards), t.calls.close(&r.Calls))
}
