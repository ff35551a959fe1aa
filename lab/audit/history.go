package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	historyFormat = 1
	historyEnding = ".history"
)

// instant is wall-clock time in microseconds. The machines' clocks must agree to within clockSkew.
type instant int64

const clockSkew = 50 * time.Millisecond

func now() instant                            { return instant(time.Now().UnixMicro()) }
func (t instant) add(d time.Duration) instant { return t + instant(d.Microseconds()) }
func (t instant) sub(u instant) time.Duration { return time.Duration(t-u) * time.Microsecond }
func (t instant) String() string              { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// event is one line of a history file. One field is set.
type event struct {
	Format int `json:",omitzero"`
	// Contact is a moment at which a controller had a majority and could reach this process.
	Contact instant `json:",omitzero"`
	// Lost is when a relay's beacon last brought a new contact, before it fell silent or lost the controllers.
	Lost     instant   `json:",omitzero"`
	Stall    *span     `json:",omitzero"`
	Reply    *reply    `json:",omitzero"`
	Record   *record   `json:",omitzero"`
	Sent     *sent     `json:",omitzero"`
	Run      *run      `json:",omitzero"`
	Stop     *span     `json:",omitzero"`
	Count    *count    `json:",omitzero"`
	Leader   *leader   `json:",omitzero"`
	Readback *readback `json:",omitzero"`
}

type span struct{ From, To instant }

// reply is one call of ebb.Do.
type reply struct {
	ID                       uint64
	Start, BaselineDone, End instant
	// Woke is when a timer set for the deadline ran, or End if it had not. It shows how late the machine was.
	Woke          instant
	Value         uint32
	Label, Reason string
	Plan, Error   string `json:",omitzero"`
}

// record is one call of Client.Record. It was acknowledged if it has no error.
type record struct {
	ID      uint64
	Outcome float64
	End     instant
	Error   string `json:",omitzero"`
}

// sent closes a client's history: it made the requests First to Last.
type sent struct{ First, Last uint64 }

// run is a part that a gate let compute, at From and again at To.
type run struct {
	part
	span
	Finished bool `json:",omitzero"`
}

// count is how many outcomes one ledger node returned to a read that began at Began.
type count struct {
	Node     string
	Began    instant
	Outcomes int
}

type leader struct {
	Group, Node string
	Term        uint64
	At          instant
}

// readback is all the outcomes on one ledger node.
type readback struct {
	Node string
	Rows []row
}

type row struct {
	Assignment string
	Delivered  bool
	Outcome    float64
}

// diary is where one process writes its part of the history. A restarted process carries on in the same file.
type diary struct {
	History string `required:"" type:"path" placeholder:"FILE.history" help:"Append what happens to this file."`
}

// recorder writes each event at once, so that a killed process loses none. It is safe for concurrent use.
type recorder struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

func (d diary) open() (*recorder, error) {
	if filepath.Ext(d.History) != historyEnding {
		return nil, fmt.Errorf("--history: %s must end in %s", d.History, historyEnding)
	}
	file, err := os.OpenFile(d.History, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	r := &recorder{file: file}
	r.write(event{Format: historyFormat})
	return r, nil
}

func (r *recorder) write(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil && r.file != nil {
		r.err = json.NewEncoder(r.file).Encode(e)
	}
}

// close reports the first write that failed. Later events are dropped.
func (r *recorder) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := errors.Join(r.err, r.file.Close())
	r.file = nil
	return err
}

// noteStalls records the times for which this process did not run, until ctx ends.
func (r *recorder) noteStalls(ctx context.Context) {
	for last := now(); sleep(ctx, 10*time.Millisecond); {
		t := now()
		if t.sub(last) > 100*time.Millisecond {
			r.write(event{Stall: &span{last, t}})
		}
		last = t
	}
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// process is what one file holds.
type process struct {
	name      string
	contacts  []instant
	losses    []instant
	stalls    []span
	replies   []reply
	records   []record
	sent      []sent
	runs      []run
	stops     []span
	counts    []count
	leaders   []leader
	readbacks []readback
}

type history []*process

// all joins one kind of event from every process.
func all[T any](h history, of func(*process) []T) (joined []T) {
	for _, p := range h {
		joined = append(joined, of(p)...)
	}
	return joined
}

// load reads every history file under dir.
func load(dir string) (h history, err error) {
	err = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != historyEnding {
			return err
		}
		p, err := loadProcess(path)
		h = append(h, p)
		return err
	})
	return h, err
}

func loadProcess(path string) (*process, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	p, lines := &process{name: filepath.Base(path)}, json.NewDecoder(file)
	lines.DisallowUnknownFields()
	for line := 1; ; line++ {
		var e event
		if err := lines.Decode(&e); errors.Is(err, io.EOF) {
			return p, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, line, err)
		}
		if (line == 1 || e.Format != 0) && e.Format != historyFormat {
			return nil, fmt.Errorf("%s:%d: not a history in format %d", path, line, historyFormat)
		}
		if e.Contact != 0 {
			p.contacts = append(p.contacts, e.Contact)
		}
		if e.Lost != 0 {
			p.losses = append(p.losses, e.Lost)
		}
		keep(&p.stalls, e.Stall)
		keep(&p.replies, e.Reply)
		keep(&p.records, e.Record)
		keep(&p.sent, e.Sent)
		keep(&p.runs, e.Run)
		keep(&p.stops, e.Stop)
		keep(&p.counts, e.Count)
		keep(&p.leaders, e.Leader)
		keep(&p.readbacks, e.Readback)
	}
}

func keep[T any](list *[]T, item *T) {
	if item != nil {
		*list = append(*list, *item)
	}
}
