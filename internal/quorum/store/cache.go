package store

import (
	"net/url"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Cache holds the tables that one node has sent, so that its next copy need not send them again.
// Each is a hard link named for its stamp, made only once the table is synced and checked.
// Losing any part of a cache costs only time.
type Cache struct {
	FS vfs.FS
	// Root has a folder for each lender, since no two nodes have the same tables.
	Root string
	// Lender is the address of the node that sends.
	Lender string
}

func (c Cache) dir() string { return c.FS.PathJoin(c.Root, url.QueryEscape(c.Lender)) }

// Stamps lists the tables, for the lender's Send.
func (c Cache) Stamps() []string {
	stamps, _ := c.FS.List(c.dir()) // What cannot be listed is sent again.
	return stamps
}

// Bytes returns the size of the tables.
func (c Cache) Bytes() uint64 { return raftlog.FolderBytes(c.FS, c.dir()) }

func (c Cache) add(table, stamp string) error {
	if stamp == "" {
		return nil
	}
	if err := raftlog.MakeDir(c.FS, c.dir()); err != nil {
		return err
	}
	_ = c.FS.Link(table, c.FS.PathJoin(c.dir(), stamp)) // A file system with no links can still take a whole copy.
	return raftlog.SyncDir(c.FS, c.dir())
}

// linkHeld puts in dir the tables that a copy begins by naming, drops those that the lender no
// longer has, and returns the first chunk with data.
func (c Cache) linkHeld(dir string, next func() (*pb.QuorumChunk, error)) (*pb.QuorumChunk, error) {
	for named := map[string]bool{}; ; {
		chunk, err := next()
		if err != nil {
			return nil, err
		}
		if !chunk.Held {
			return chunk, c.keepOnly(named)
		}
		named[chunk.Stamp] = true
		if err := c.FS.Link(c.FS.PathJoin(c.dir(), chunk.Stamp), c.FS.PathJoin(dir, chunk.File)); err != nil {
			return nil, err
		}
	}
}

func (c Cache) keepOnly(stamps map[string]bool) error { return removeAllBut(c.FS, c.dir(), stamps) }

// othersBytes returns the size of the other lenders' tables.
func (c Cache) othersBytes() uint64 {
	all := raftlog.FolderBytes(c.FS, c.Root)
	return all - min(all, c.Bytes())
}

func (c Cache) dropOthers() error {
	return removeAllBut(c.FS, c.Root, map[string]bool{url.QueryEscape(c.Lender): true})
}
