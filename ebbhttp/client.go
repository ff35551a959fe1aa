package ebbhttp

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/extra"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Stage is an http.RoundTripper that sends each request to a gate of the named stage. The request
// must carry the context that ebb.Do gave the plan. Ebb picks the replica, so the URL's host is
// only the Host header. A refusal, and an answer of 429 or 5xx, come back as errors. Like
// http.Transport, it asks for gzip and undoes it, unless the request has an Accept-Encoding, even a nil one.
//
//	var model = &http.Client{Transport: ebbhttp.Stage("model")}
type Stage string

// RoundTrip implements http.RoundTripper.
func (s Stage) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	in, askedForGzip, err := packRequest(r)
	if err != nil {
		return nil, extra.Refuse(ctx, err)
	}
	out, err := pb.NewTunnelClient(ebb.Stage(ctx, string(s))).RoundTrip(ctx, in)
	if err != nil {
		return nil, err
	}
	resp, err := unpackResponse(out, r, askedForGzip)
	if err != nil {
		return nil, extra.Refuse(ctx, err)
	}
	return resp, nil
}

func packRequest(r *http.Request) (in *pb.TunnelRequest, askedForGzip bool, err error) {
	body, err := readBody(r.Body)
	if err != nil {
		return nil, false, err
	}
	if r.ContentLength > 0 && r.ContentLength != int64(len(body)) {
		return nil, false, fmt.Errorf("ebbhttp: ContentLength is %d, and the body has %d bytes", r.ContentLength, len(body))
	}
	in = &pb.TunnelRequest{
		Method: r.Method, Target: r.URL.RequestURI(), Host: cmp.Or(r.Host, r.URL.Host),
		Headers: packHeader(sentHeader(r.Header)), Body: body, Trailers: packHeader(r.Trailer),
	}
	if _, set := r.Header["User-Agent"]; !set {
		in.Headers = append(in.Headers, &pb.TunnelHeader{Name: "User-Agent", Value: []byte("Go-http-client/1.1")})
	}
	_, chosen := r.Header["Accept-Encoding"]
	if askedForGzip = !chosen && r.Header.Get("Range") == "" && r.Method != http.MethodHead; askedForGzip {
		in.Headers = append(in.Headers, &pb.TunnelHeader{Name: "Accept-Encoding", Value: []byte("gzip")})
	}
	return in, askedForGzip, nil
}

// sentHeader is as much of a request's header as net/http would send.
func sentHeader(header http.Header) http.Header {
	sent := maps.Clone(header)
	for _, name := range []string{"Host", "Content-Length", "Transfer-Encoding", "Trailer", "User-Agent"} {
		delete(sent, name)
	}
	if agent := header.Get("User-Agent"); agent != "" {
		sent.Set("User-Agent", agent)
	}
	return sent
}

func unpackResponse(out *pb.TunnelResponse, r *http.Request, askedForGzip bool) (*http.Response, error) {
	code, body := int(out.GetStatus()), out.GetBody()
	if code < http.StatusOK {
		return nil, fmt.Errorf("ebbhttp: the answer has the status %d", code)
	}
	resp := &http.Response{
		Status: fmt.Sprintf("%d %s", code, http.StatusText(code)), StatusCode: code,
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: unpackHeader(out.GetHeaders()), Trailer: unpackTrailer(out.GetTrailers()), ContentLength: int64(len(body)), Request: r,
	}
	if r.Method == http.MethodHead {
		resp.ContentLength = -1
		if length, err := strconv.ParseInt(resp.Header.Get("Content-Length"), 10, 64); err == nil {
			resp.ContentLength = length
		}
	}
	if askedForGzip && len(body) > 0 && strings.EqualFold(resp.Header.Get("Content-Encoding"), "gzip") {
		plain, err := gzip.NewReader(bytes.NewReader(body))
		if err == nil {
			body, err = readBody(plain)
		}
		if err != nil {
			return nil, fmt.Errorf("the answer in gzip: %w", err)
		}
		resp.Header.Del("Content-Encoding")
		resp.Header.Del("Content-Length")
		resp.ContentLength, resp.Uncompressed = -1, true
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// readBody closes body, as a RoundTripper must.
func readBody(body io.ReadCloser) ([]byte, error) {
	if body == nil {
		return nil, nil
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, MaxBody+1))
	if len(data) > MaxBody {
		return nil, ErrBodyTooLarge
	}
	return data, err
}
