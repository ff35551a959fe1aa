package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When a block's checksum is wrong, pebble sums the whole block again for each bit of its first 40 KiB, to say which one flipped.
// For a block of a megabyte that takes many seconds at each read, and nothing can interrupt it. So large blocks are checked before pebble sees them.

// largeBlock is far more than a table's footer, which is all that pebble reads besides whole blocks.
const largeBlock = 16 << 10

var errBadBlock = fmt.Errorf("%w: a block has a bad checksum", pebble.ErrCorruption)

// openChecked opens a file for pebble.
func openChecked(fs vfs.FS, path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.Open(path, opts...)
	if err != nil || !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	return checkedTable{file}, nil
}

type checkedTable struct{ vfs.File }

func (t checkedTable) ReadAt(block []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(block, offset)
	if n < max(len(block), largeBlock) {
		return n, err
	}
	const mask = 0xa282ead8 // LevelDB's
	if body := block[:n-crc32.Size]; bits.RotateLeft32(crc32.Checksum(body, castagnoli), -15)+mask != binary.LittleEndian.Uint32(block[len(body):]) {
		return 0, fmt.Errorf("%w, at byte %d", errBadBlock, offset)
	}
	return n, err
}
