package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const testSegment = 10 << 10

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// entry's data depends on its position, so that a mix-up shows.
func entry(term, index uint64) *raftpb.Entry {
	data := bytes.Repeat(fmt.Append(nil, term, "/", index), int(index%7*100))
	return &raftpb.Entry{Term: &term, Index: &index, Data: data}
}

// model is what a log should hold.
type model struct {
	terms     []uint64 // by index, from 0
	term      uint64
	committed uint64 // never overwritten, and all that may be compacted
}

func (m model) differs(l *Log) error {
	last := uint64(len(m.terms) - 1)
	if got := l.Last(); got != (Position{m.terms[last], last}) || l.Base() > m.committed || l.HardState().Term != m.term {
		return fmt.Errorf("log is %d to %v in term %d, want %+v", l.Base(), got, l.HardState().Term, m)
	}
	if _, err := l.Entries(l.Base(), last+1, 1); !errors.Is(err, raft.ErrCompacted) {
		return fmt.Errorf("reading below the base: %w", err)
	}
	entries := must(l.Entries(l.Base()+1, last+1, math.MaxUint64))
	for index := l.Base() + 1; index <= last; index++ {
		got, want := entries[index-l.Base()-1], entry(m.terms[index], index)
		if got.GetIndex() != index || got.GetTerm() != want.GetTerm() || !bytes.Equal(got.Data, want.Data) || must(l.Term(index)) != want.GetTerm() {
			return fmt.Errorf("entry %d is wrong", index)
		}
	}
	return nil
}

// step does one random thing to l, and returns what l holds if that succeeds.
func (m model) step(l *Log, rng *rand.Rand) (model, error) {
	m.terms = slices.Clone(m.terms)
	uncommitted := func() uint64 { return m.committed + rng.Uint64N(uint64(len(m.terms))-m.committed) }
	switch rng.IntN(12) {
	case 0:
		m.term++
		m.terms = append(m.terms, m.term, m.term, m.term)
		m.committed = uint64(len(m.terms) - 1)
		return m, l.Restart(HardState{Term: m.term}, Position{m.term, m.committed})
	case 1, 2:
		m.committed = uncommitted()
		return m, l.Compact(m.committed, 0)
	case 3:
		m.term++
		return m, l.Append(HardState{Term: m.term}, nil)
	case 4, 5:
		m.term++
		m.terms = m.terms[:uncommitted()+1]
	}
	var entries []*raftpb.Entry
	for range 1 + rng.IntN(6) {
		entries = append(entries, entry(m.term, uint64(len(m.terms))))
		m.terms = append(m.terms, m.term)
	}
	return m, l.Append(HardState{Term: m.term}, entries)
}

func TestEachWriteIsAtomicAndDurableThroughFailuresAndPowerLoss(t *testing.T) {
	for seed := range uint64(30) {
		rng, mem, failIn := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), 0
		open := func() *Log {
			failIn = 0
			l, err := Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					if failIn--; failIn == 0 {
						return syscall.EIO
					}
				}
				return nil
			})), "/log", testSegment)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			failIn = 1 + rng.IntN(60)
			return l
		}
		l, before := open(), model{terms: []uint64{0}}
		for range 150 {
			after, err := before.step(l, rng)
			if err != nil {
				if rng.IntN(2) == 0 {
					mem = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: rng})
				}
				if l = open(); after.differs(l) != nil {
					after = before
				}
				// What was read back after a failure must now be durable too.
				mem = mem.CrashClone(vfs.CrashCloneCfg{})
				l = open()
			}
			if err := after.differs(l); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			before = after
		}
	}
}

func TestDamageThatNoCrashExplainsIsReported(t *testing.T) {
	for name, damage := range map[string]func(fs vfs.FS, segments []*segment){
		"flipped byte": func(fs vfs.FS, segments []*segment) {
			must(must(fs.OpenReadWrite(segments[1].path, "")).WriteAt([]byte{0xff}, 100))
		},
		"missing segment": func(fs vfs.FS, segments []*segment) { _ = fs.Remove(segments[1].path) },
	} {
		fs := vfs.NewMem()
		l := must(Open(fs, "/log", testSegment))
		for index := range uint64(50) {
			if err := l.Append(HardState{Term: 1}, []*raftpb.Entry{entry(1, index+1)}); err != nil {
				t.Fatal(err)
			}
		}
		damage(fs, l.segments)
		if _, err := Open(fs, "/log", testSegment); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// newestSegment returns a log of one segment with six entries, and where each entry's frame starts.
func newestSegment(t *testing.T, data []byte) (segment []byte, starts []int) {
	fs := vfs.NewMem()
	l := must(Open(fs, "/log", 1<<30))
	for index := range uint64(6) {
		starts = append(starts, int(l.newest().size))
		e := entry(1, index+1)
		e.Data = data
		if err := l.Append(HardState{Term: 1, Vote: 9, Commit: index}, []*raftpb.Entry{e}); err != nil {
			t.Fatal(err)
		}
	}
	return must(ReadFile(fs, l.newest().path)), starts
}

func openSegment(data []byte) (*Log, error) {
	fs := vfs.NewMem()
	must(must(fs.Create("/"+fmt.Sprintf(segmentName, 1), "")).Write(slices.Clone(data)))
	return Open(fs, "/", testSegment)
}

func TestAnyDamageBeforeTheLastFrameIsReported(t *testing.T) {
	sound, starts := newestSegment(t, []byte("some data"))
	for bit := range 8 * starts[5] {
		damaged := slices.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := openSegment(damaged); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit %d of byte %d flipped: %v", bit%8, bit/8, err)
		}
	}
	clear(sound[starts[1]:starts[4]])
	if _, err := openSegment(sound); !errors.Is(err, ErrCorrupt) {
		t.Errorf("three frames zeroed: %v", err)
	}
}

func TestATornLastFrameIsDroppedWhereverItIsCut(t *testing.T) {
	emptyFrame := must(AppendFrame(nil, &pb.QuorumFrame{}))
	sound, starts := newestSegment(t, bytes.Repeat(emptyFrame, 4))
	for cut := starts[5]; cut < len(sound)-1; cut++ {
		noHead := slices.Clone(sound)
		clear(noHead[starts[5] : cut+1])
		for _, torn := range [][]byte{sound[:cut], noHead} {
			if l, err := openSegment(torn); err != nil || l.Last().Index != 5 {
				t.Fatalf("torn at byte %d: %v", cut, err)
			}
		}
	}
}

func TestReopeningDoesNotGrowTheLog(t *testing.T) {
	fs, want := vfs.NewCrashableMem(), model{terms: []uint64{0, 1, 1}, term: 1}
	l := must(Open(fs, "/log", testSegment))
	if err := l.Append(HardState{Term: 1}, []*raftpb.Entry{entry(1, 1), entry(1, 2)}); err != nil {
		t.Fatal(err)
	}
	for range 20 {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		if err := want.differs(must(Open(fs, "/log", testSegment))); err != nil {
			t.Fatal(err)
		}
	}
	if names := must(fs.List("/log")); len(names) > 2 {
		t.Errorf("the log has %d segments after 20 starts that appended nothing", len(names))
	}
}

func FuzzOpen(f *testing.F) {
	first := must(AppendFrame(nil, &pb.QuorumFrame{Restart: true}))
	f.Add(must(AppendFrame(first, &pb.QuorumFrame{Term: 1, Entries: []*pb.QuorumEntry{{Term: 1, Data: []byte("x")}}})))
	f.Add(make([]byte, 64))
	f.Fuzz(func(t *testing.T, data []byte) {
		l, err := openSegment(data)
		if err == nil {
			_, err = l.Entries(l.Base()+1, l.Last().Index+1, math.MaxUint64)
		}
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

func TestMendRestoresAnyOneBitAndLeavesATornWriteAlone(t *testing.T) {
	sound, starts := newestSegment(t, []byte("some data"))
	for bit := range 8 * len(sound) {
		damaged := slices.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		if mended, _ := mendFrames(damaged); mended != 1 || !bytes.Equal(damaged, sound) {
			t.Fatalf("bit %d of byte %d was not put back", bit%8, bit/8)
		}
	}
	for cut := starts[5]; cut < len(sound); cut++ {
		if mended, whole := mendFrames(slices.Clone(sound[:cut])); mended != 0 || whole != starts[5] {
			t.Fatalf("torn at byte %d: %d frames mended, %d bytes whole", cut, mended, whole)
		}
	}
}
