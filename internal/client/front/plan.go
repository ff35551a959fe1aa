package front

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// maxGRPCAnswer is the largest message that gRPC's libraries take by default. Only an answer of baseline's shows that a caller needs more.
const maxGRPCAnswer = 4 << 20

// run sends a copy of the call to the plan's pool. It may outlive the call, and only reads it.
func (p plan) run(ctx context.Context, c *call) (*answer, error) {
	target := url.URL{Scheme: "http", Host: c.host, Path: c.url.Path, RawPath: c.url.RawPath, RawQuery: c.url.RawQuery, ForceQuery: c.url.ForceQuery}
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
	message, err := unframe(sent, c.header.Get("Grpc-Encoding"), maxBody)
	if err != nil {
		return nil, err
	}
	var reply []byte
	codec := lanewire.CodecOf(c.header.Get("Content-Type"))
	var header, trailer metadata.MD
	ctx = metadata.NewOutgoingContext(ctx, toMetadata(endToEnd(c.header)))
	caller := lanewire.OnBehalf{Authority: c.host, UserAgent: c.header.Get("User-Agent")}
	if err := ebb.Stage(ctx, p.pool).Invoke(ctx, method, &message, &reply, caller, grpc.ForceCodec(codec), grpc.Header(&header), grpc.Trailer(&trailer)); err != nil {
		return nil, err
	}
	if len(reply) > maxGRPCAnswer && grpcPrefix+len(reply) > c.baselineSize(ctx).body {
		return nil, fmt.Errorf("the answer has %d bytes, and gRPC's callers take %d by default", len(reply), maxGRPCAnswer)
	}
	a := &answer{status: http.StatusOK, header: endToEnd(fromMetadata(header)), trailer: endToEnd(fromMetadata(trailer)), body: framed(reply)}
	a.header.Set("Content-Type", c.header.Get("Content-Type"))
	a.trailer.Set("Grpc-Status", "0")
	return a, nil
}
