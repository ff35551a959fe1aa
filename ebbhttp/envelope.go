package ebbhttp

import (
	"errors"
	"net/http"
	"net/textproto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// MaxBody is the largest body of a request or response that is extra work.
const MaxBody = 16 << 20

// ErrBodyTooLarge is the error for a body over MaxBody.
var ErrBodyTooLarge = errors.New("ebbhttp: the body is over the limit of 16 MiB")

func packHeader(header http.Header) []*pb.TunnelHeader {
	packed := make([]*pb.TunnelHeader, 0, len(header))
	for name, values := range header {
		for _, value := range values {
			packed = append(packed, &pb.TunnelHeader{Name: name, Value: []byte(textproto.TrimString(value))})
		}
	}
	return packed
}

func unpackHeader(packed []*pb.TunnelHeader) http.Header {
	header := make(http.Header, len(packed))
	for _, h := range packed {
		header.Add(h.GetName(), string(h.GetValue()))
	}
	return header
}

// unpackTrailer is nil for none, as in net/http.
func unpackTrailer(packed []*pb.TunnelHeader) http.Header {
	if len(packed) == 0 {
		return nil
	}
	return unpackHeader(packed)
}
