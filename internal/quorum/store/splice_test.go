package store

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var spliceSeeds = flag.Uint64("splice-seeds", 20, "pairs of damaged databases to splice")

// damagedCopy writes the seed's history, with flushes and damage of its own. It returns what a sound copy would hold.
func damagedCopy(t *testing.T, cfg Config, seed, own uint64) map[string]string {
	return damagedCopyAt(t, cfg, seed, own, 600)
}

// damagedCopyAt ends at a given entry. Those after 600 change only keys from k1800 on.
func damagedCopyAt(t *testing.T, cfg Config, seed, own, last uint64) map[string]string {
	history, luck := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, own))
	s, want := must(Open(cfg)), map[string]string{}
	for index := range last {
		at := history.IntN(2000)
		if index >= 600 {
			at = 1800 + at/10
		}
		key, end, kind := fmt.Sprintf("k%04d", at), fmt.Sprintf("k%04d", at+20), history.IntN(10)
		must(0, s.Apply(index+1, func(_ pebble.Reader, batch *pebble.Batch) (*pb.QuorumApplied, error) {
			applied := &pb.QuorumApplied{Index: index + 1, Term: 1}
			if kind == 0 {
				maps.DeleteFunc(want, func(k, _ string) bool { return k >= key && k < end })
				return applied, batch.DeleteRange([]byte(key), []byte(end), nil)
			}
			want[key] = fmt.Sprint(history.Uint64(), history.Uint64())
			return applied, batch.Set([]byte(key), []byte(want[key]), nil)
		}))
		if index == last-1 || luck.IntN(150) == 0 {
			must(0, s.Flush(t.Context()))
		} else if luck.IntN(400) == 0 {
			must(0, s.Compact(t.Context(), []byte{0}, []byte("z")))
		}
	}
	tables := must(s.live.Load().tables())
	must(0, s.Close())
	table := tables[luck.IntN(len(tables))]
	data := must(raftlog.ReadFile(cfg.FS, table))
	data[luck.IntN(len(data))] ^= 1
	must(0, raftlog.WriteFile(cfg.FS, table, data))
	return want
}

// A table that cannot be read must never let an older value, or a deleted one, show through.
func TestASpliceIsExactOrFails(t *testing.T) {
	spliceCopies(t, 600, 600)
	spliceCopies(t, 650, 600)
	spliceCopies(t, 600, 650)
}

func spliceCopies(t *testing.T, ownLast, otherLast uint64) {
	unchanged := func(pebble.Reader, *pb.QuorumApplied, *pb.QuorumApplied) ([]pebble.KeyRange, error) {
		return []pebble.KeyRange{{Start: []byte("k"), End: []byte("k0500")}, {Start: []byte("k0520"), End: []byte("k1800")}}, nil
	}
	var spliced uint64
	for seed := range *spliceSeeds {
		own := Config{FS: vfs.NewMem(), Dir: "own", Load: func(pebble.Reader) error { return nil }, Failed: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
		own.Tune = func(o *pebble.Options) { o.DisableAutomaticCompactions, o.Levels[0].BlockSize = true, 256 }
		other := own
		other.Dir = "other"
		want := damagedCopyAt(t, own, seed, 1, ownLast)
		if theirs := damagedCopyAt(t, other, seed, 2, otherLast); otherLast > ownLast {
			want = theirs
		}
		if own.Splice(t.Context(), "other/"+fmt.Sprintf(liveName, 0), "spliced", unchanged) != nil {
			continue
		}
		spliced++
		must(0, own.Replace("spliced"))
		s, got := must(Open(own)), map[string]string{}
		iter := must(s.live.Load().DB.NewIter(&pebble.IterOptions{LowerBound: []byte("k")}))
		for iter.First(); iter.Valid(); iter.Next() {
			got[string(iter.Key())] = string(iter.Value())
		}
		if err := errors.Join(iter.Close(), s.Scan(t.Context()), s.Close()); err != nil || !maps.Equal(got, want) || s.Applied().Index != max(ownLast, otherLast) {
			t.Errorf("seed %d: %v, with the keys %v", seed, err, slices.Sorted(maps.Keys(got)))
		}
	}
	if t.Logf("%d of %d pairs were spliced", spliced, *spliceSeeds); spliced == 0 {
		t.Fail()
	}
}

func TestAViewOfADamagedDatabaseGoesOnPastTheDamage(t *testing.T) {
	cfg := Config{FS: vfs.NewMem(), Dir: "own", Load: func(pebble.Reader) error { return nil }, Failed: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
	cfg.Tune = func(o *pebble.Options) { o.DisableAutomaticCompactions, o.Levels[0].BlockSize = true, 256 }
	want, unread := damagedCopy(t, cfg, 0, 1), 0
	s := must(Open(cfg))
	defer s.Close()
	must(0, s.ViewDamaged(t.Context(), func(db pebble.Reader) error {
		for key := range want {
			value, closer, err := db.Get([]byte(key))
			if err != nil {
				unread++
				continue
			}
			if string(value) != want[key] {
				t.Errorf("%s is %s", key, value)
			}
			must(0, closer.Close())
		}
		return nil
	}))
	if err := s.Flush(t.Context()); err != nil || unread == 0 || unread > len(want)/2 {
		t.Errorf("%d of %d keys were not read, and the database says %v", unread, len(want), err)
	}
}

// A read opens the next table of every level, however far ahead its keys are.
func TestDamageInALaterTableHidesNoEarlierKeyFromASplice(t *testing.T) {
	own := Config{FS: vfs.NewMem(), Dir: "own", Load: func(pebble.Reader) error { return nil }, Failed: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
	own.Tune = tableForEachByte
	other := own
	other.Dir = "other"
	for damaged, cfg := range map[string]Config{"b": own, "j2": other} {
		s := must(Open(cfg))
		for i, keys := range [][]string{{"b", "j1", "j3"}, {"j2"}} {
			must(0, s.Apply(uint64(i+1), func(_ pebble.Reader, batch *pebble.Batch) (*pb.QuorumApplied, error) {
				for _, key := range keys {
					must(0, batch.Set([]byte(key), []byte(key), nil))
				}
				return &pb.QuorumApplied{Index: uint64(i + 1), Term: 1}, nil
			}))
			must(0, s.Flush(t.Context()))
		}
		path := closeAtTable(s, damaged)
		data := must(raftlog.ReadFile(cfg.FS, path))
		data[0] ^= 1
		must(0, raftlog.WriteFile(cfg.FS, path, data))
	}
	if err := own.Splice(t.Context(), "other/"+fmt.Sprintf(liveName, 0), "spliced", nil); err != nil {
		t.Fatal(err)
	}
	must(0, own.Replace("spliced"))
	s := must(Open(own))
	defer s.Close()
	for _, key := range []string{"b", "j1", "j2", "j3"} {
		value, closer, err := s.live.Load().DB.Get([]byte(key))
		if err != nil || string(value) != key {
			t.Fatalf("%s is %q: %v", key, value, err)
		}
		must(0, closer.Close())
	}
}

// The table holds a newer value and a deletion, and what it covers must not show through.
func TestATableThatIsShortOrMissingHidesOnlyItsOwnKeys(t *testing.T) {
	for name, damage := range map[string]func(vfs.FS, string) error{
		"missing": vfs.FS.Remove,
		"empty":   func(fs vfs.FS, path string) error { return raftlog.WriteFile(fs, path, nil) },
		"short": func(fs vfs.FS, path string) error {
			data := must(raftlog.ReadFile(fs, path))
			return raftlog.WriteFile(fs, path, data[:len(data)-8])
		},
	} {
		own := Config{FS: vfs.NewMem(), Dir: "own", Load: func(pebble.Reader) error { return nil }, Failed: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
		own.Tune = tableForEachByte
		other := own
		other.Dir = "other"
		for damaged, cfg := range map[string]Config{"j2": own, "b": other} {
			s := must(Open(cfg))
			for i, keys := range [][]string{{"b", "j1", "j2", "j3"}, {"j2"}} {
				must(0, s.Apply(uint64(i+1), func(_ pebble.Reader, batch *pebble.Batch) (*pb.QuorumApplied, error) {
					for _, key := range keys {
						must(0, batch.Set([]byte(key), fmt.Append(nil, i), nil))
					}
					if i > 0 {
						must(0, batch.Delete([]byte("j3"), nil))
					}
					return &pb.QuorumApplied{Index: uint64(i + 1), Term: 1}, nil
				}))
				must(0, s.Flush(t.Context()))
			}
			must(0, damage(cfg.FS, closeAtTable(s, damaged)))
		}
		read := func(db pebble.Reader) (got string) {
			for _, key := range []string{"b", "j1", "j2", "j3"} {
				switch value, closer, err := db.Get([]byte(key)); {
				case err == nil:
					got += string(value)
					must(0, closer.Close())
				case errors.Is(err, pebble.ErrNotFound):
					got += "-"
				default:
					got += "?"
				}
			}
			return got
		}
		var wreck string
		if err := ViewWreck(own, func(db pebble.Reader, _ uint64) error { wreck = read(db); return nil }); err != nil || wreck != "00??" {
			t.Errorf("%s: the wreck gives %q, %v", name, wreck, err)
		}
		if err := own.Splice(t.Context(), "other/"+fmt.Sprintf(liveName, 0), "spliced", nil); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		must(0, own.Replace("spliced"))
		s := must(Open(own))
		if got := read(s.live.Load().DB); got != "001-" {
			t.Errorf("%s: the splice gives %q", name, got)
		}
		must(0, s.Close())
	}
}

// This test is expected to fail: journal/bugs/bug-damaged-position-stops-splice.md.
func TestADatabaseWhosePositionIsDamagedCanBeSpliced(t *testing.T) {
	own := Config{FS: vfs.NewMem(), Dir: "own", Load: func(pebble.Reader) error { return nil }, Failed: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
	own.Tune = tableForEachByte
	other := own
	other.Dir = "other"
	for damaged, cfg := range map[string]Config{string(appliedKey): own, "m": other} {
		s := must(Open(cfg))
		must(0, s.Apply(1, func(_ pebble.Reader, batch *pebble.Batch) (*pb.QuorumApplied, error) {
			return &pb.QuorumApplied{Index: 1, Term: 1}, batch.Set([]byte("m"), nil, nil)
		}))
		must(0, s.Flush(t.Context()))
		path := closeAtTable(s, damaged)
		data := must(raftlog.ReadFile(cfg.FS, path))
		data[0] ^= 1
		must(0, raftlog.WriteFile(cfg.FS, path, data))
	}
	knownbug.Shows(t, own.Splice(t.Context(), "other/"+fmt.Sprintf(liveName, 0), "spliced", nil) != nil, "nothing else says at which entry the database ends")
}

func tableForEachByte(o *pebble.Options) {
	o.DisableAutomaticCompactions = true
	o.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, []byte{start[0] + 1}, nil
	}
}

// closeAtTable closes s, and returns the path of its table that begins with a key.
func closeAtTable(s *Store, key string) string {
	db := s.live.Load()
	tables := slices.Concat(must(db.DB.SSTables())...)
	must(0, s.Close())
	table := tables[slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return string(table.Smallest.UserKey) == key })]
	return s.cfg.FS.PathJoin(db.dir, table.BackingSSTNum.String()+".sst")
}
