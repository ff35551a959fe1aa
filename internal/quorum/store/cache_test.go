package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// withTables returns a store with one key in each table.
func withTables(t *testing.T, fs vfs.FS, tables int) *Store {
	s := must(openTuned(fs, func(o *pebble.Options) { o.DisableAutomaticCompactions = true }))
	t.Cleanup(func() { must(0, s.Close()) })
	for range tables {
		must(0, grow(s))
	}
	return s
}

// lacking returns what from sends to a store with to's cache, and the places of the tables that come with data.
func lacking(t *testing.T, from, to *Store) (chunks []*pb.QuorumChunk, tables []int) {
	held := map[string]bool{}
	for _, stamp := range cacheOf(to).Stamps() {
		held[stamp] = true
	}
	must(0, from.Send(t.Context(), held, func(c *pb.QuorumChunk) error {
		if c.Stamp != "" && !c.Held {
			tables = append(tables, len(chunks))
		}
		chunks = append(chunks, c)
		return nil
	}))
	return chunks, tables
}

func TestACopyThatWasCutShortSendsOnlyTheRest(t *testing.T) {
	from, to := withTables(t, vfs.NewMem(), 5), withTables(t, vfs.NewMem(), 0)
	chunks, tables := lacking(t, from, to)
	if _, err := receive(to, chunks[:tables[3]+1]); err == nil {
		t.Fatal("half a copy was accepted")
	}
	must(0, grow(from))
	if chunks, tables = lacking(t, from, to); len(tables) != 3 {
		t.Errorf("%d tables were sent, want the one that was cut short, the last and the new one", len(tables))
	}
	if must(0, to.Install(must(receive(to, chunks)).Index)); keys(to) != 6 {
		t.Errorf("%d of 6 keys arrived", keys(to))
	}
}

func TestTablesOfALendersFormerDiskAreNotTakenForItsNewOnes(t *testing.T) {
	to := withTables(t, vfs.NewMem(), 0)
	for range 2 { // Both databases number their tables alike.
		chunks, tables := lacking(t, withTables(t, vfs.NewMem(), 5), to)
		must(receive(to, chunks))
		if kept := cacheOf(to).Stamps(); len(tables) != 5 || len(kept) != 5 {
			t.Errorf("%d of 5 tables were sent, and %d are cached", len(tables), len(kept))
		}
	}
}

// smallDisk counts only the caches against its size.
type smallDisk struct {
	vfs.FS
	size uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.size - raftlog.FolderBytes(d.FS, "/cache")}, nil
}

func TestAnotherLendersTablesGoOnlyWhenThatMakesRoom(t *testing.T) {
	disk := &smallDisk{FS: vfs.NewMem()}
	from, to := withTables(t, vfs.NewMem(), 5), withTables(t, disk, 0)
	chunks, _ := lacking(t, from, to)
	size := chunks[0].TotalBytes
	other := Cache{FS: disk, Root: "/cache", Lender: "b:1"}
	must(0, raftlog.WriteFile(disk, "/table", make([]byte, size/2)))
	for _, c := range []struct {
		disk         uint64
		copied, kept bool
	}{{size * 3 / 4, false, true}, {size * 5 / 4, true, false}, {size * 4, true, true}} {
		disk.size = c.disk
		must(0, errors.Join(disk.RemoveAll("/cache"), other.add("/table", "00")))
		_, err := receive(to, chunks)
		if refused := errors.As(err, new(*NoRoomError)); refused == c.copied || err == nil != c.copied || other.Bytes() > 0 != c.kept {
			t.Errorf("%+v: error %v, with %d bytes of the other's left", c, err, other.Bytes())
		}
	}
}
