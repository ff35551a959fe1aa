package link

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/proto"
)

// A large frame travels as a run of pieces, so that small frames can pass between them. The pieces'
// bodies, joined, are the frame with its header. An empty piece says that its sender can read pieces.

const (
	// kindPiece is a kind that version 0.3 skips.
	kindPiece byte = 255
	// LargeFrame is the most payload that is sent as one frame.
	LargeFrame = 128 << 10
	// pieceSize takes about 0.1 ms to write, and 0.2 ms to cross a link of 10 Gbit/s.
	pieceSize = 256 << 10
)

var errBadPiece = errors.New("a piece does not fit the frame that it is part of")

func appendHeader(b []byte, kind byte, size int) []byte {
	return append(binary.LittleEndian.AppendUint32(b, uint32(size)), kind)
}

// Size adds up the lengths of some parts.
func Size(parts [][]byte) (size int) {
	for _, p := range parts {
		size += len(p)
	}
	return size
}

// departing is what is left to send of a large frame.
type departing struct {
	parts    [][]byte
	inPieces bool
}

func (c *Conn) depart(kind byte, m proto.Message, inPieces bool) (departing, error) {
	parts, err := marshalInPlace(m.ProtoReflect())
	size := Size(parts)
	if size > c.max {
		return departing{}, c.tooLarge(uint64(size))
	}
	return departing{append([][]byte{appendHeader(nil, kind, size)}, parts...), inPieces}, err
}

// next takes what goes in the next write. The last piece may be a little longer, so that no write is for a few bytes.
func (d *departing) next() (write [][]byte) {
	if !d.inPieces {
		write, d.parts = d.parts, nil
		return write
	}
	size := Size(d.parts)
	if size > pieceSize+pieceSize/8 {
		size = pieceSize
	}
	for write = append(write, appendHeader(nil, kindPiece, size)); len(d.parts) > 0; d.parts = d.parts[1:] {
		if len(d.parts[0]) > size {
			write, d.parts[0] = append(write, d.parts[0][:size]), d.parts[0][size:]
			break
		}
		write, size = append(write, d.parts[0]), size-len(d.parts[0])
	}
	return write
}
