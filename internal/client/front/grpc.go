package front

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"google.golang.org/grpc/metadata"
)

// This converts between a unary gRPC call and the HTTP message that carries it.

// grpcPrefix is the length of a message's flag of compression and its size.
const grpcPrefix = 5

// framed returns the body that carries one message.
func framed(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// unframe returns the one message of a body, if it is within limit.
func unframe(body []byte, encoding string, limit int) ([]byte, error) {
	if len(body) < grpcPrefix || int(binary.BigEndian.Uint32(body[1:])) != len(body)-grpcPrefix {
		return nil, errors.New("the body is not one gRPC message")
	}
	if body[0] == 0 {
		return body[grpcPrefix:], nil
	}
	var plain io.Reader
	var err error
	switch packed := bytes.NewReader(body[grpcPrefix:]); encoding {
	case "gzip":
		plain, err = gzip.NewReader(packed)
	case "deflate":
		plain, err = zlib.NewReader(packed)
	default:
		err = fmt.Errorf("the body is compressed with %.32q, and not gzip or deflate", encoding)
	}
	if err != nil {
		return nil, err
	}
	message, err := io.ReadAll(io.LimitReader(plain, int64(limit)+1))
	if len(message) > limit {
		return nil, fmt.Errorf("the message is over %d bytes", limit)
	}
	return message, err
}

// isMetadata tells an application's metadata from gRPC's own headers.
func isMetadata(key string) bool {
	switch key {
	case "content-type", "user-agent", "grpc-timeout", "grpc-encoding", "grpc-accept-encoding", "grpc-message-type",
		"grpc-status", "grpc-message", "grpc-status-details-bin":
		return false
	}
	return true
}

// toMetadata returns the application's part of a header or a trailer.
func toMetadata(header http.Header) metadata.MD {
	md := metadata.MD{}
	for name, values := range header {
		key := strings.ToLower(name)
		if !isMetadata(key) {
			continue
		}
		for _, value := range values {
			if strings.HasSuffix(key, "-bin") {
				value = decodeBinary(value)
			}
			md[key] = append(md[key], value)
		}
	}
	return md
}

// decodeBinary reads base64, or the bytes after a NUL, which two ends that run gRPC's C core agree to send instead.
func decodeBinary(value string) string {
	if raw, ok := strings.CutPrefix(value, "\x00"); ok {
		return raw
	}
	raw, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(value, "=")) // To refuse a bad one is for the two ends.
	return string(raw)
}

// fromMetadata returns the application's part of metadata as headers.
func fromMetadata(md metadata.MD) http.Header {
	header := http.Header{}
	for key, values := range md {
		if !isMetadata(key) {
			continue
		}
		for _, value := range values {
			if strings.HasSuffix(key, "-bin") {
				value = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
			header.Add(key, value)
		}
	}
	return header
}
