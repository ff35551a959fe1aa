package grpchttp

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const connectTimeout = 2 * time.Second

// Client makes unary calls in plain text, on a connection of its own. grpc-go's cannot pass a call on
// unchanged, since it states its own user agent.
type Client struct {
	addr string
	via  *http.Transport
}

// NewClient returns a Client that connects at its first call.
func NewClient(addr string, dial func(ctx context.Context, network, addr string) (net.Conn, error)) *Client {
	via := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true}
	via.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		return dial(ctx, network, addr)
	}
	via.Protocols.SetUnencryptedHTTP2(true)
	return &Client{addr: addr, via: via}
}

// HangUp closes the connection unless it has a call. The next call makes another.
func (c *Client) HangUp() { c.via.CloseIdleConnections() }

// Call is a unary call. An empty Authority is the server's address, and an empty UserAgent is none.
type Call struct {
	Method, Authority, UserAgent, ContentType string
	Metadata                                  metadata.MD
	Message                                   []byte
}

// Answer is what a server has said. It may have metadata even beside an error.
type Answer struct {
	Header, Trailer metadata.MD
	Message         []byte
}

// Invoke makes a call whose answer may have limit bytes. Its error is a gRPC status.
func (c *Client) Invoke(ctx context.Context, call Call, limit int) (Answer, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.addr, bytes.NewReader(Frame(call.Message)))
	if err != nil {
		return Answer{}, status.Error(codes.Internal, err.Error())
	}
	r.URL.Path, r.Host, r.Header = "/"+strings.TrimPrefix(call.Method, "/"), call.Authority, FromMetadata(call.Metadata)
	r.Header.Set("Content-Type", call.ContentType)
	r.Header.Set("User-Agent", call.UserAgent)
	r.Header.Set("Te", "trailers")
	r.Header.Set("Grpc-Accept-Encoding", "gzip")
	resp, err := c.via.RoundTrip(r)
	if err != nil {
		return Answer{}, status.Error(codes.Unavailable, err.Error())
	}
	defer resp.Body.Close()
	return readAnswer(resp, limit)
}

// readAnswer reads to the end even past the limit, since the server is at work until then.
func readAnswer(resp *http.Response, limit int) (a Answer, _ error) {
	body, err := io.ReadAll(io.LimitReader(resp.Body, int64(Prefix+limit)))
	var over int64
	if err == nil {
		over, err = io.Copy(io.Discard, resp.Body)
	}
	if err != nil {
		return a, status.Error(codes.Unavailable, err.Error())
	}
	header, trailer := resp.Header, resp.Trailer
	if len(body) == 0 && len(trailer) == 0 { // An error may come as one block.
		header, trailer = nil, header
	}
	a.Header, a.Trailer = ToMetadata(header), ToMetadata(trailer)
	if err := errorOf(trailer, resp.StatusCode); err != nil {
		return a, err
	}
	if over > 0 {
		return a, status.Errorf(codes.ResourceExhausted, "the answer is over the limit of %d bytes", limit)
	}
	if a.Message, err = Unframe(body, header.Get("Grpc-Encoding"), limit); err != nil {
		return a, status.Error(codes.Internal, err.Error())
	}
	return a, nil
}

// errorOf is nil only for a trailer that states success.
func errorOf(trailer http.Header, httpStatus int) error {
	code, err := strconv.ParseUint(trailer.Get("Grpc-Status"), 10, 31)
	switch {
	case err != nil && httpStatus == http.StatusNotFound:
		return status.Error(codes.Unimplemented, "the server answered with the HTTP status 404")
	case err != nil || code == 0 && httpStatus != http.StatusOK:
		return status.Errorf(codes.Unknown, "the server's answer, with the HTTP status %d, is not gRPC", httpStatus)
	case code == 0:
		return nil
	}
	message := trailer.Get("Grpc-Message")
	if plain, err := url.PathUnescape(message); err == nil {
		message = plain
	}
	stated := status.New(codes.Code(code), message)
	if detailed := stated.Proto(); proto.Unmarshal([]byte(decodeBinary(trailer.Get("Grpc-Status-Details-Bin"))), detailed) == nil && detailed.GetCode() == int32(code) {
		return status.ErrorProto(detailed)
	}
	return stated.Err()
}
