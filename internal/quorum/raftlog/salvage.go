package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Salvage returns, in order, each entry after an index that is in a whole frame of a log which may be damaged.
// The error is for segments that could not be read at all.
func Salvage(fs vfs.FS, dir string, after uint64) (entries []*pb.QuorumEntry, unread error) {
	names, unread := fs.List(dir)
	found := map[uint64]*pb.QuorumEntry{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if _, err := fmt.Sscanf(name, segmentName, new(uint64)); err != nil {
			continue
		}
		data, err := ReadFile(fs, fs.PathJoin(dir, name))
		for unread = errors.Join(unread, err); len(data) > 0; {
			frame := new(pb.QuorumFrame)
			size, whole := ReadFrame(data, frame)
			if !whole {
				data = data[1:]
				continue
			}
			for i, entry := range frame.Entries {
				if index := frame.PrevIndex + 1 + uint64(i); index > after {
					found[index] = entry
				}
			}
			data = data[size:]
		}
	}
	for _, index := range slices.Sorted(maps.Keys(found)) {
		entries = append(entries, found[index])
	}
	return entries, unread
}
