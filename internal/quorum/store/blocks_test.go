package store

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestALargeBlockIsFoundDamagedWithoutASearchForTheBit(t *testing.T) {
	cfg := Config{FS: vfs.NewMem(), Dir: "own", Load: func(pebble.Reader) error { return nil }, Failed: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
	cfg.Tune = func(o *pebble.Options) { o.DisableAutomaticCompactions = true }
	s, value := must(Open(cfg)), make([]byte, 1<<20)
	must(rand.NewChaCha8([32]byte{}).Read(value))
	for index := range uint64(2) { // Two, so that the compaction must read them.
		must(0, s.Apply(index+1, func(_ pebble.Reader, batch *pebble.Batch) (*pb.QuorumApplied, error) {
			return &pb.QuorumApplied{Index: index + 1, Term: 1}, errors.Join(batch.Set([]byte("a"), value[:8<<10], nil), batch.Set([]byte("large"), value, nil))
		}))
		must(0, s.Flush(t.Context()))
	}
	read := func(db pebble.Reader) error {
		got, closer, err := db.Get([]byte("large"))
		if err != nil {
			return err
		}
		if !bytes.Equal(got, value) {
			t.Error("another value was read")
		}
		return closer.Close()
	}
	must(0, errors.Join(s.Compact(t.Context(), []byte{0}, []byte("z")), s.Scan(t.Context()), s.ViewDamaged(t.Context(), read)))
	tables := must(s.live.Load().tables())
	must(0, s.Close())
	table := tables[slices.IndexFunc(tables, func(path string) bool { return must(cfg.FS.Stat(path)).Size() > 1<<20 })]
	data := must(raftlog.ReadFile(cfg.FS, table))
	data[len(data)/2] ^= 1
	must(0, raftlog.WriteFile(cfg.FS, table, data))

	s = must(Open(cfg))
	defer s.Close()
	for i, err := range []error{s.Scan(t.Context()), s.ViewDamaged(t.Context(), read), read(s.live.Load().DB), s.live.Load().guard.err()} {
		if !errors.Is(err, errBadBlock) || !errors.Is(markDamage(err), ErrDamaged) {
			t.Errorf("way %d gives %v", i, err)
		}
	}
}
