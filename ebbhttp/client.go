package ebbhttp

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"

	"github.com/lanternfeed/ebb"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Stage is an http.RoundTripper that sends each request to a gate of the named stage. The request
// must carry the context that ebb.Do gave the plan. Ebb picks the replica, so the URL's host is
// only the Host header. A refusal, and an answer of 429 or 5xx, come back as errors.
//
//	var model = &http.Client{Transport: ebbhttp.Stage("model")}
type Stage string

// RoundTrip implements http.RoundTripper.
func (s Stage) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := readBody(r.Body)
	if err != nil {
		return nil, err
	}
	ctx := r.Context()
	out, err := pb.NewTunnelClient(ebb.Stage(ctx, string(s))).RoundTrip(ctx, &pb.TunnelRequest{
		Method:  r.Method,
		Target:  r.URL.RequestURI(),
		Host:    cmp.Or(r.Host, r.URL.Host),
		Headers: packHeader(r.Header),
		Body:    body,
	})
	if err != nil {
		return nil, err
	}
	code := int(out.GetStatus())
	return &http.Response{
		Status:        fmt.Sprintf("%d %s", code, http.StatusText(code)),
		StatusCode:    code,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Header:        unpackHeader(out.GetHeaders()),
		Body:          io.NopCloser(bytes.NewReader(out.GetBody())),
		ContentLength: int64(len(out.GetBody())),
		Request:       r,
	}, nil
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
