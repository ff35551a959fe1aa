package raw

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// A work log is a file of fixed entries, of which unused ones are zero:
// request (8 bytes), start in ns (8), CPU in µs (4), candidates (4), host (4),
// plan, stage, and the format version, which is written last.
const (
	workEntryBytes = 32
	workGrowBytes  = 64 << 10
	workLogSuffix  = ".worklog"
)

var le = binary.LittleEndian

// WorkLog records a host's extra work in a shared mapping of a file. Adding an
// entry makes no system call, and what was added survives SIGKILL. It is safe
// for concurrent use.
type WorkLog struct {
	mu   sync.Mutex
	file *os.File
	maps [][]byte
	free []byte
	err  error
}

// CreateWorkLog starts a new log in a run's folder. Seal turns it into rows of
// Works, whether or not it was closed.
func CreateWorkLog(dir string) (*WorkLog, error) {
	file, err := createPart(dir, "*"+workLogSuffix)
	if err != nil {
		return nil, err
	}
	l := &WorkLog{file: file}
	if l.growLocked(); l.err != nil {
		return nil, l.Close()
	}
	return l, nil
}

// growLocked writes the new part before mapping it, so that a full disk is an
// error here and not a SIGBUS later.
func (l *WorkLog) growLocked() {
	if _, l.err = l.file.Write(make([]byte, workGrowBytes)); l.err != nil {
		return
	}
	offset := int64(len(l.maps)) * workGrowBytes
	if l.free, l.err = unix.Mmap(int(l.file.Fd()), offset, workGrowBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); l.err == nil {
		l.maps = append(l.maps, l.free)
	}
}

// WorkEntry is an entry that has been added to a WorkLog.
type WorkEntry struct {
	log   *WorkLog
	bytes []byte
}

// Add records w. Call it as the work starts, so that work cut short by a kill is
// seen, and then SetCPU. Errors wait for Close.
func (l *WorkLog) Add(w Work) WorkEntry {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.free) == 0 && l.err == nil {
		l.growLocked()
	}
	if l.err != nil {
		return WorkEntry{log: l}
	}
	b := l.free[:workEntryBytes]
	l.free = l.free[workEntryBytes:]
	le.PutUint64(b, w.Request)
	le.PutUint64(b[8:], uint64(w.Start))
	le.PutUint32(b[16:], uint32(w.CPU.Microseconds()))
	le.PutUint32(b[20:], uint32(w.Candidates))
	le.PutUint32(b[24:], uint32(w.Host))
	b[28], b[29] = byte(w.Plan), byte(w.Stage)
	b[30] = Format
	return WorkEntry{l, b}
}

// SetCPU replaces the entry's CPU.
func (e WorkEntry) SetCPU(cpu time.Duration) {
	e.log.mu.Lock()
	defer e.log.mu.Unlock()
	if e.log.err == nil {
		le.PutUint32(e.bytes[16:], uint32(cpu.Microseconds()))
	}
}

// Close returns the first error of any Add. Later calls record nothing.
func (l *WorkLog) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.err
	for _, m := range l.maps {
		err = errors.Join(err, unix.Munmap(m))
	}
	l.maps, l.free, l.err = nil, nil, os.ErrClosed
	return errors.Join(err, l.file.Close())
}

func readWorkLog(path string) Rows[Work] {
	return func(each func(*Work)) error {
		log, err := os.ReadFile(path)
		for ; len(log) >= workEntryBytes && log[30] != 0; log = log[workEntryBytes:] {
			if log[30] != Format || log[28] >= scenario.NumPlans || log[29] >= scenario.NumStages {
				return fmt.Errorf("%s is not a work log of format %d", path, Format)
			}
			each(&Work{
				Request:    le.Uint64(log),
				Start:      time.Duration(le.Uint64(log[8:])),
				CPU:        time.Duration(le.Uint32(log[16:])) * time.Microsecond,
				Candidates: int(le.Uint32(log[20:])),
				Host:       int(le.Uint32(log[24:])),
				Plan:       scenario.Plan(log[28]),
				Stage:      scenario.Stage(log[29]),
			})
		}
		return err
	}
}
