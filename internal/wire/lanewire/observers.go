package lanewire

import (
	"context"
	"time"

	"google.golang.org/grpc/stats"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// hooked reports whether gRPC's interceptors and stats handlers apply to a method. HTTP in its
// envelope is none of their business.
func hooked(method string) bool { return method != pb.Tunnel_RoundTrip_FullMethodName }

// observers tells stats handlers, such as OpenTelemetry's, of one call. The zero value tells nobody.
type observers struct {
	handlers []stats.Handler
	ctx      context.Context
	client   bool
	began    time.Time
}

// observe returns the context for the rest of the call too.
func observe(ctx context.Context, handlers []stats.Handler, method string, client bool) (observers, context.Context) {
	if len(handlers) == 0 || !hooked(method) {
		return observers{}, ctx
	}
	for _, h := range handlers {
		ctx = h.TagRPC(ctx, &stats.RPCTagInfo{FullMethodName: method})
	}
	return observers{handlers, ctx, client, time.Now()}, ctx
}

// tell makes the event only if somebody wants it.
func (o observers) tell(event func() stats.RPCStats) {
	if len(o.handlers) == 0 {
		return
	}
	e := event()
	for _, h := range o.handlers {
		h.HandleRPC(o.ctx, e)
	}
}

func (o observers) begin() {
	o.tell(func() stats.RPCStats { return &stats.Begin{Client: o.client, BeginTime: o.began} })
}

func (o observers) sent(message any, plain, packed []byte) {
	o.tell(func() stats.RPCStats {
		return &stats.OutPayload{Client: o.client, Payload: message, Length: len(plain), CompressedLength: len(packed), WireLength: len(packed), SentTime: time.Now()}
	})
}

func (o observers) received(message any, plain, packed []byte) {
	o.tell(func() stats.RPCStats {
		return &stats.InPayload{Client: o.client, Payload: message, Length: len(plain), CompressedLength: len(packed), WireLength: len(packed), RecvTime: time.Now()}
	})
}

func (o observers) end(err error) {
	o.tell(func() stats.RPCStats {
		return &stats.End{Client: o.client, BeginTime: o.began, EndTime: time.Now(), Error: err}
	})
}
