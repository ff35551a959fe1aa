package quorum

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
)

// This is expected to fail: journal/bugs/bug-full-folder-imports-nothing.md.
func TestAFolderOnAFullDiskIsReadForAnImport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write(5)
	h := c.hosts[0]
	kill(h)
	cfg := h.config(new(process))
	cfg.FS = overflowingDisk{cfg.FS}
	retire := func() (read bool, err error) {
		err = RetireFolder(t.Context(), cfg, successor, func(pebble.Reader, [][]byte) error { read = true; return nil })
		return read, err
	}
	must(0, raftlog.WriteFile(h.disk, filler, nil))
	readWhileFull, why := retire()
	must(0, h.disk.Remove(filler))
	if read, err := retire(); !read || err != nil {
		t.Fatalf("with room, read is %v, with %v", read, err)
	}
	knownbug.Shows(t, !readWhileFull && errors.Is(why, syscall.ENOSPC), fmt.Sprint("nothing is read: ", why))
}
