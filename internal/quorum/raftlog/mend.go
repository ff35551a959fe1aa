package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"math/bits"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Mend repairs each frame in dir that has one flipped bit, which its checksum pins down, and
// reports a last write that Open is about to drop. Call it before Open.
func Mend(fs vfs.FS, dir string, log *slog.Logger) error {
	names, err := MakeAndList(fs, dir)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		data, err := ReadFile(fs, path)
		if err != nil {
			return err
		}
		mended, sound := mendFrames(data)
		if mended > 0 {
			if err := ReplaceFile(fs, fs.PathJoin(fs.PathDir(dir), scratchFile), path, data); err != nil {
				return err
			}
			log.Warn("mended a flipped bit in the log: check this disk", "file", path, "frames", mended)
		}
		if sound < len(data) && name == slices.Max(names) {
			log.Warn("the log's last write cannot be read: a crash cut it short, or it is damaged", "file", path, "bytes", len(data)-sound)
		}
	}
	return nil
}

// mendFrames returns how many frames it changed, and how many bytes are then whole frames.
func mendFrames(data []byte) (mended, sound int) {
	for sound < len(data) {
		body, whole := frameBody(data[sound:])
		if whole {
			sound += headerSize + len(body)
		} else if mendBit(data[sound:]) {
			mended++
		} else {
			break
		}
	}
	return mended, sound
}

// mendBit makes the frame at the start of data whole by flipping one bit, if that can be done.
func mendBit(data []byte) bool {
	if len(data) < headerSize {
		return false
	}
	for _, bit := range suspects(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if body, whole := frameBody(data); whole && confirmed(body) {
			return true
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// suspects returns the bits of a frame whose flipping could explain its bad checksum.
func suspects(frame []byte) (found []int) {
	const lengthBits = 32
	body, _ := frameBody(frame)
	difference := checksum(body) ^ binary.LittleEndian.Uint32(frame[4:])
	if bits.OnesCount32(difference) == 1 {
		found = append(found, lengthBits+bits.TrailingZeros32(difference))
	}
	// A CRC is linear: what a bit changes in it depends only on how many bits follow.
	for bit, change := 8*len(body)-1, uint32(crc32.Castagnoli); bit >= 0; bit-- {
		if change == difference {
			found = append(found, 8*headerSize+bit)
		}
		change = change>>1 ^ crc32.Castagnoli*(change&1)
	}
	for bit := range lengthBits {
		found = append(found, bit)
	}
	return found
}

// confirmed says whether a mended body is as it was written. A torn write, or worse damage, passes
// for one flipped bit once in 2^32 times for each bit of the frame, which is too often for a large one.
func confirmed(body []byte) bool {
	frame := new(pb.QuorumFrame)
	if proto.Unmarshal(body, frame) != nil {
		return false
	}
	return frame.SecondChecksum == nil || bytes.HasSuffix(body, trailerOf(body[:len(body)-trailerSize]))
}

// scratchFile lies beside the log's folder while a mended segment is written.
const scratchFile = "mended"

// WriteFile creates a file and syncs its contents.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// ReplaceFile gives path new contents, atomically and durably, by way of scratch.
func ReplaceFile(fs vfs.FS, scratch, path string, data []byte) error {
	if err := WriteFile(fs, scratch, data); err != nil {
		return err
	}
	if err := fs.Rename(scratch, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}
