package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ErrCorrupt marks damage that no crash can explain.
var ErrCorrupt = errors.New("data is corrupt")

// A frame is its body's length, its body's CRC-32C, and its body.
const headerSize = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// AppendFrame appends m to buf with its length and checksum.
func AppendFrame(buf []byte, m proto.Message) ([]byte, error) {
	start := len(buf)
	buf, err := proto.MarshalOptions{}.MarshalAppend(append(buf, make([]byte, headerSize)...), m)
	if err != nil {
		return nil, err
	}
	if _, ofLog := m.(*pb.QuorumFrame); ofLog {
		buf = append(buf, trailerOf(buf[start+headerSize:])...)
	}
	body := buf[start+headerSize:]
	binary.LittleEndian.PutUint32(buf[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(buf[start+4:], checksum(body))
	return buf, nil
}

const trailerSize = 5

// trailerOf returns the encoded SecondChecksum that follows a QuorumFrame's other fields.
func trailerOf(fields []byte) []byte {
	const secondChecksumField = 8
	return protowire.AppendFixed32(protowire.AppendTag(nil, secondChecksumField, protowire.Fixed32Type), crc32.ChecksumIEEE(fields))
}

// checksum is inverted so that a run of zeros is not a valid empty frame.
func checksum(body []byte) uint32 { return ^crc32.Checksum(body, castagnoli) }

// ReadFrame decodes the frame at the start of data into m, and returns its size if it is whole.
func ReadFrame(data []byte, m proto.Message) (size int, whole bool) {
	body, whole := frameBody(data)
	return headerSize + len(body), whole && proto.Unmarshal(body, m) == nil
}

// frameBody returns the body of the frame at the start of data, unless that is cut short, and whether its checksum fits.
func frameBody(data []byte) (body []byte, whole bool) {
	if len(data) < headerSize {
		return nil, false
	}
	length := int64(binary.LittleEndian.Uint32(data))
	if length > int64(len(data)-headerSize) {
		return nil, false
	}
	body = data[headerSize : headerSize+length]
	return body, checksum(body) == binary.LittleEndian.Uint32(data[4:])
}

// scanFrames calls visit for each frame of a segment. A damaged last frame is a
// write that a crash cut short. Each frame is synced before the next is written,
// so a damaged frame that a whole one follows is corruption.
func scanFrames(data []byte, visit func(f *pb.QuorumFrame, offset int64, size int) error) error {
	for offset := 0; offset < len(data); {
		frame := new(pb.QuorumFrame)
		size, whole := ReadFrame(data[offset:], frame)
		if !whole {
			if holdsFrame(data[offset+1:]) {
				return fmt.Errorf("%w: bad frame at byte %d", ErrCorrupt, offset)
			}
			return nil
		}
		if err := visit(frame, int64(offset), size); err != nil {
			return err
		}
		offset += size
	}
	return nil
}

// holdsFrame looks for a whole frame at every offset, since a damaged header does
// not say where the next one starts.
func holdsFrame(data []byte) bool {
	for ; len(data) > headerSize; data = data[1:] {
		length := int64(binary.LittleEndian.Uint32(data))
		if length <= int64(len(data)-headerSize) && shapedLikeBody(data[headerSize:headerSize+length]) {
			if _, whole := ReadFrame(data, new(pb.QuorumFrame)); whole {
				return true
			}
		}
	}
	return false
}

// shapedLikeBody spares holdsFrame nearly all checksums, which would make it
// quadratic. Every frame but a log's first starts with its term.
func shapedLikeBody(body []byte) bool {
	const termField, entriesField = 1, 7
	var last protowire.Number
	for len(body) > 0 {
		field, _, size := protowire.ConsumeField(body)
		if size < 0 || last == 0 && field != termField || field <= last && field != entriesField {
			return false
		}
		last, body = field, body[size:]
	}
	return last != 0
}

func entryOf(f *pb.QuorumFrame, index uint64) *raftpb.Entry {
	e := f.Entries[index-f.PrevIndex-1]
	return &raftpb.Entry{Term: &e.Term, Index: &index, Type: raftpb.EntryType(e.Type).Enum(), Data: e.Data}
}
