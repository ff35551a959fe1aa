package front

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// grpcPrefix is the length of a gRPC message's flag of compression and its size.
const grpcPrefix = 5

// maxGRPCAnswer is the largest message that gRPC's libraries take by default. Nothing shows that a caller has raised its limit.
const maxGRPCAnswer = 4 << 20

// run sends a copy of the call to the plan's pool. It may outlive the call, and only reads it.
func (p plan) run(ctx context.Context, c *call) (*answer, error) {
	target := url.URL{Scheme: "http", Host: c.host, Path: c.url.Path, RawPath: c.url.RawPath, RawQuery: c.url.RawQuery}
	if p.path != "" {
		target.Path, _ = url.PathUnescape(p.path) // checked with the route
		target.RawPath = p.path
	}
	sent, err := c.sentBody()
	if err != nil {
		return nil, err
	}
	if c.isGRPC() {
		return p.runGRPC(ctx, c, target.Path, sent)
	}
	r := &http.Request{
		Method: c.method, URL: &target, Header: endToEnd(c.header), Trailer: endToEnd(c.trailer),
		Body: io.NopCloser(bytes.NewReader(sent)), ContentLength: int64(len(sent)),
	}
	for _, name := range []string{"User-Agent", "Accept-Encoding"} {
		r.Header[name] = r.Header.Values(name) // Even if nil, or Stage would add its own.
	}
	resp, err := ebbhttp.Stage(p.pool).RoundTrip(r.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusNoContent { // A caller takes it to end with its head.
		body, resp.Trailer = nil, nil
	}
	return &answer{status: resp.StatusCode, header: endToEnd(resp.Header), trailer: endToEnd(resp.Trailer), body: body}, nil
}

func (p plan) runGRPC(ctx context.Context, c *call, method string, sent []byte) (*answer, error) {
	message, err := unframe(sent, c.header.Get("Grpc-Encoding"))
	if err != nil {
		return nil, err
	}
	var reply []byte
	codec := lanewire.RawCodec(lanewire.CodecOf(metadata.MD{"content-type": c.header["Content-Type"]}))
	var header, trailer metadata.MD
	ctx = metadata.NewOutgoingContext(ctx, toMetadata(c.header))
	if err := ebb.Stage(ctx, p.pool).Invoke(ctx, method, &message, &reply, grpc.ForceCodec(codec), grpc.Header(&header), grpc.Trailer(&trailer)); err != nil {
		return nil, err
	}
	if len(reply) > maxGRPCAnswer {
		return nil, fmt.Errorf("the answer has %d bytes, and gRPC's callers take %d by default", len(reply), maxGRPCAnswer)
	}
	a := &answer{status: http.StatusOK, header: fromMetadata(header), trailer: fromMetadata(trailer)}
	a.body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(reply))), reply...)
	a.header.Set("Content-Type", c.header.Get("Content-Type"))
	a.trailer.Set("Grpc-Status", "0")
	return a, nil
}

// unframe returns the one message of a gRPC request.
func unframe(body []byte, encoding string) ([]byte, error) {
	if len(body) < grpcPrefix || int(binary.BigEndian.Uint32(body[1:])) != len(body)-grpcPrefix {
		return nil, errors.New("the request is not one gRPC message")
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
		err = fmt.Errorf("the request is compressed with %.32q, and not gzip or deflate", encoding)
	}
	if err != nil {
		return nil, err
	}
	message, err := io.ReadAll(io.LimitReader(plain, maxBody+1))
	if len(message) > maxBody {
		return nil, errTooLarge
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

func toMetadata(header http.Header) metadata.MD {
	md := metadata.MD{}
	for name, values := range endToEnd(header) {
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
	raw, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(value, "=")) // Baseline refuses a bad one.
	return string(raw)
}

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
	return endToEnd(header)
}
