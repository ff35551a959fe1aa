package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// open returns a store that compacts and starts a new manifest as often as it can.
func open(fs vfs.FS) (*Store, error) {
	return openTuned(fs, func(o *pebble.Options) { o.L0CompactionThreshold, o.MaxManifestFileSize = 1, 1 })
}

func openTuned(fs vfs.FS, tune func(*pebble.Options)) (*Store, error) {
	return Open(Config{
		FS: fs, Dir: "/state", Logger: slog.New(slog.DiscardHandler), Tune: tune,
		Load: func(pebble.Reader) error { return nil }, Failed: func(error) {},
	})
}

// grow applies one more entry, which adds one key, and flushes it.
func grow(s *Store) error {
	index := s.Applied().Index + 1
	err := s.Apply(index, func(_ pebble.Reader, b *pebble.Batch) (*pb.QuorumApplied, error) {
		return &pb.QuorumApplied{Index: index}, b.Set(fmt.Append(nil, "key", index), fmt.Append(nil, rand.Uint64()), nil)
	})
	return errors.Join(err, s.Flush(context.Background()))
}

func keys(s *Store) (count uint64) {
	must(0, s.View(context.Background(), func(_ context.Context, db pebble.Reader) error {
		iter := must(db.NewIter(&pebble.IterOptions{LowerBound: []byte("key")}))
		for iter.First(); iter.Valid(); iter.Next() {
			count++
		}
		return iter.Close()
	}))
	return count
}

func snapshot(s *Store) (chunks []*pb.QuorumChunk, err error) {
	err = s.Send(context.Background(), nil, func(c *pb.QuorumChunk) error {
		chunks = append(chunks, c)
		return nil
	})
	return chunks, err
}

func cacheOf(s *Store) Cache { return Cache{FS: s.cfg.FS, Root: "/cache", Lender: "a:1"} }

// receive clones the chunks, since MemFS may scribble on what it is given.
func receive(s *Store, chunks []*pb.QuorumChunk) (*pb.QuorumApplied, error) {
	return s.cfg.Receive(context.Background(), s.Incoming(), cacheOf(s), func() (*pb.QuorumChunk, error) {
		if len(chunks) == 0 {
			return nil, io.EOF
		}
		chunk := proto.CloneOf(chunks[0])
		chunks = chunks[1:]
		return chunk, nil
	})
}

// life takes a store through all that it can do, and returns the last index that was said to be durable.
func life(fs vfs.FS) (durable uint64, err error) {
	s, err := open(fs)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	for round := range 6 {
		if err := grow(s); err != nil {
			return durable, err
		}
		if durable = s.Applied().Index; round != 3 {
			continue
		}
		chunks, err := snapshot(s)
		if err != nil {
			return durable, err
		}
		if _, err := receive(s, chunks); err != nil {
			return durable, err
		}
		if err := s.Install(durable); err != nil {
			return durable, err
		}
	}
	return durable, nil
}

func TestDiskMayFailAtAnyWrite(t *testing.T) {
	slowtest.Sweep(t)
	for n, reached := int64(1), true; reached; n++ {
		for _, lasting := range []bool{true, false} {
			mem := vfs.NewCrashableMem()
			var writes atomic.Int64
			durable, _ := life(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					if count := writes.Add(1); count == n || lasting && count > n {
						return syscall.EIO
					}
				}
				return nil
			})))
			reached = writes.Load() >= n
			s, err := open(mem.CrashClone(vfs.CrashCloneCfg{}))
			if err != nil {
				t.Fatalf("write %d failed: %v", n, err)
			}
			if index := s.Applied().Index; index < durable || keys(s) != index || !reached && durable != 6 {
				t.Fatalf("write %d failed: %d keys at index %d, after %d was durable", n, keys(s), index, durable)
			}
			must(0, s.Close())
		}
	}
}

func TestDamagedSnapshotsAreRefused(t *testing.T) {
	fs := vfs.NewMem()
	from, to := must(open(fs)), must(open(vfs.NewMem()))
	defer from.Close()
	defer to.Close()
	must(0, grow(from))
	must(0, from.Compact(t.Context(), []byte{0}, []byte("z")))
	good := must(snapshot(from))
	table := slices.IndexFunc(good, func(c *pb.QuorumChunk) bool { return strings.HasSuffix(c.File, tableSuffix) })
	with := func(change func(*pb.QuorumChunk)) []*pb.QuorumChunk {
		chunks := slices.Clone(good)
		chunks[table] = proto.CloneOf(good[table])
		change(chunks[table])
		return chunks
	}
	rot := must(fs.OpenReadWrite(fs.PathJoin(from.live.Load().dir, good[table].File), ""))
	must(rot.WriteAt([]byte{^good[table].Data[10]}, 10))

	for name, chunks := range map[string][]*pb.QuorumChunk{
		"cut short":               good[:len(good)-1],
		"missing a file":          slices.Delete(slices.Clone(good), table, table+1),
		"changed on the way":      with(func(c *pb.QuorumChunk) { c.Data[0]++ }),
		"outside its folder":      with(func(c *pb.QuorumChunk) { c.File = "../" + c.File }),
		"rotten on sender's disk": must(snapshot(from)),
	} {
		if _, err := receive(to, chunks); err == nil {
			t.Errorf("a snapshot that is %s was accepted", name)
		}
	}
	must(0, to.Install(must(receive(to, good)).Index))
	if keys(to) != 1 {
		t.Error("the sound snapshot was not installed")
	}
}

func TestCloseEndsALongRead(t *testing.T) {
	s := must(open(vfs.NewMem()))
	reading, result := make(chan struct{}), make(chan error)
	go func() {
		result <- s.View(t.Context(), func(ctx context.Context, _ pebble.Reader) error {
			close(reading)
			<-ctx.Done()
			return context.Cause(ctx)
		})
	}()
	<-reading
	must(0, s.Close())
	if err := <-result; !errors.Is(err, ErrReplaced) || !errors.Is(s.View(t.Context(), nil), ErrReplaced) {
		t.Errorf("the read ended with %v", err)
	}
}

// forgetfulFS fails one sync of a manifest as Linux does: what it should have saved
// can still be read, later syncs succeed, and it never reaches the disk.
type forgetfulFS struct {
	vfs.FS
	failIn  atomic.Int64
	spoiled sync.Map // by path
}

type forgetfulFile struct {
	vfs.File
	fs   *forgetfulFS
	path string
}

func (fs *forgetfulFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, c)
	return forgetfulFile{file, fs, path}, err
}

func (fs *forgetfulFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, c, opts...)
	return forgetfulFile{file, fs, path}, err
}

func (f forgetfulFile) Sync() error {
	if _, spoiled := f.fs.spoiled.Load(f.path); spoiled {
		return nil
	}
	if strings.Contains(f.path, "/MANIFEST-") && f.fs.failIn.Add(-1) == 0 {
		f.fs.spoiled.Store(f.path, true)
		return syscall.EIO
	}
	return f.File.Sync()
}

func TestWhatIsReadBackAfterAFailedSyncSurvivesPowerLoss(t *testing.T) {
	for n := range int64(12) {
		mem := vfs.NewCrashableMem()
		fs := &forgetfulFS{FS: mem}
		s := must(openTuned(fs, nil))
		for fs.failIn.Store(n + 1); grow(s) == nil; {
		}
		_ = s.Close() // It has failed.
		s = must(openTuned(fs, nil))
		found := s.Applied().Index
		must(0, s.Close())

		s, err := open(mem.CrashClone(vfs.CrashCloneCfg{}))
		if err != nil {
			t.Fatalf("sync %d: %v", n, err)
		}
		if got := keys(s); got != found {
			t.Errorf("sync %d: %d entries were found after the failure, and %d after the power loss", n, found, got)
		}
		must(0, s.Close())
	}
}

func TestATransferThatOutlastsItsStoreLeavesTheNextOnesAlone(t *testing.T) {
	fs := vfs.NewMem()
	first := must(open(fs))
	must(0, grow(first))
	// transfer returns once it has sent a chunk, and goes on when finish is called.
	transfer := func(s *Store) (finish func() error) {
		begun, resume, result := make(chan struct{}), make(chan struct{}), make(chan error)
		pause := sync.OnceValue(func() error { close(begun); <-resume; return nil })
		go func() { result <- s.Send(t.Context(), nil, func(*pb.QuorumChunk) error { return pause() }) }()
		<-begun
		return func() error { close(resume); return <-result }
	}
	finishOld := transfer(first)
	must(0, first.Close())
	second := must(open(fs))
	defer second.Close()
	finishNew := transfer(second)
	if err := finishOld(); errors.Is(err, ErrDamaged) {
		t.Errorf("a sound database is blamed: %v", err)
	}
	if err := finishNew(); err != nil {
		t.Error(err)
	}
}

func TestTablesThatAViewHeldThroughACompactionGoWithNoFurtherWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := must(openTuned(fs, func(o *pebble.Options) { o.DisableAutomaticCompactions = true }))
		defer s.Close()
		must(0, errors.Join(grow(s), grow(s)))
		held := must(s.live.Load().tables())
		must(0, s.View(t.Context(), func(ctx context.Context, _ pebble.Reader) error {
			defer synctest.Wait()
			return s.Compact(ctx, []byte{0}, []byte{0xff})
		}))
		synctest.Wait()
		for _, path := range held {
			if _, err := fs.Stat(path); err == nil {
				t.Errorf("%s still takes room", path)
			}
		}
	})
}
