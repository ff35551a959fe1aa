package raftlog

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A readAhead reads neighboring frames together. A quiet log has thousands to the megabyte.
type readAhead struct {
	fs   vfs.FS
	most uint64 // bytes at a time, unless one frame is larger

	path   string
	offset int64
	data   []byte
}

// read returns the bytes of the first of the places that are wanted.
func (a *readAhead) read(wanted []*place) ([]byte, error) {
	p := wanted[0]
	if p.path != a.path || p.offset < a.offset || p.end() > a.offset+int64(len(a.data)) {
		if err := a.fill(wanted); err != nil {
			return nil, err
		}
	}
	return a.data[p.offset-a.offset:][:p.size], nil
}

func (a *readAhead) fill(wanted []*place) error {
	first, end := wanted[0], wanted[0].end()
	for _, p := range wanted {
		if p.path != first.path || uint64(p.end()-first.offset) > a.most {
			break
		}
		end = p.end()
	}
	file, err := a.fs.Open(first.path)
	if err != nil {
		return err
	}
	defer file.Close()
	data := make([]byte, end-first.offset)
	if n, err := file.ReadAt(data, first.offset); n < len(data) {
		return fmt.Errorf("read %s: %w", first.path, err)
	}
	a.path, a.offset, a.data = first.path, first.offset, data
	return nil
}

func (p *place) end() int64 { return p.offset + int64(p.size) }
