package client

import (
	"context"
	"net"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ToldOfAFailedRead runs a plan that is given its turn at the store "rows", and reports whether its dispatcher heard that a read failed.
func ToldOfAFailedRead(t *testing.T, plan func(context.Context)) bool {
	a, ctx := unanswered(t, time.Hour)
	done := make(chan struct{})
	go func() {
		defer close(done)
		plan(ctx)
	}()
	for running := true; running; runtime.Gosched() {
		select {
		case <-done:
			running = false
		default:
			a.step(func(mono.Time) { a.place.Hear(&pb.ToClient{Turn: 1}) })
		}
	}
	const last = 0xff
	out := a.place.Line.Link.(*line).out
	out.Put(last, &pb.FromClient{}, 0)
	near, far := net.Pipe()
	defer far.Close()
	go out.Run(t.Context(), link.New(near, 1<<16), func() {})
	for in := link.New(far, 1<<16); ; {
		kind, body, err := in.Receive()
		var m pb.FromClient
		if err != nil || kind == last || proto.Unmarshal(body, &m) != nil {
			return false
		}
		if len(m.Reads) > 0 && m.Reads[0].Failed {
			return true
		}
	}
}
