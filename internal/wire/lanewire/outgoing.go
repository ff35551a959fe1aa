package lanewire

import (
	"context"
	"sync"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// spent holds used calls for their payloads' memory, which would otherwise be a quarter of a client's garbage.
var spent = sync.Pool{New: func() any { return new(pb.LaneCall) }}

func recycle(call *pb.LaneCall) {
	const most = 64 << 10 // Or small calls in flight could each hold the memory of the largest.
	if cap(call.Payload) <= most {
		spent.Put(call)
	}
}

// Outgoing is a call that has passed its interceptors, and not yet ended.
type Outgoing struct {
	// Encoded is what to send. It is valid until End.
	Encoded *pb.LaneCall

	ctx       context.Context
	request   Request
	opts      options
	observers observers
}

// Begin encodes a call, past any interceptor. End must follow, even an error.
func (c *Caller) Begin(ctx context.Context, r Request) (Outgoing, error) {
	call := Outgoing{Encoded: spent.Get().(*pb.LaneCall), request: r}
	call.observers, call.ctx = observe(ctx, c.hooks.Stats, r.Method, true)
	call.observers.begin()
	err := call.encode(c.secure)
	return call, err
}

func (c *Outgoing) encode(secure bool) (err error) {
	r, call := c.request, c.Encoded
	if c.opts, err = readOptions(r); err != nil {
		return err
	}
	opts := c.opts
	md, _ := metadata.FromOutgoingContext(c.ctx)
	if md, err = opts.withCredentials(c.ctx, md, r.Method, secure); err != nil {
		return err
	}
	plain, err := opts.codec.marshal(c.ctx, call.Payload, r.In)
	if err != nil {
		return err
	}
	*call = pb.LaneCall{Method: r.Method, Metadata: pack(md), Codec: opts.codec.name, Compressor: opts.compressor, Authority: opts.authority}
	if opts.userAgent != nil {
		call.Metadata = append(call.Metadata, []byte("user-agent"), []byte(*opts.userAgent))
	}
	if call.Payload, err = compress(c.ctx, plain, opts.compressor); err != nil {
		return err
	}
	if err := within(call.Payload, opts.maxSend); err != nil {
		return err
	}
	c.observers.tell(func() stats.RPCStats {
		return &stats.OutHeader{Client: true, FullMethod: r.Method, Header: md, Compression: opts.compressor, RemoteAddr: name(r.Authority), LocalAddr: name("")}
	})
	c.observers.sent(r.In, plain, call.Payload)
	return nil
}

// End decodes the reply, unless err says why there is none, and returns how the call ended.
func (c *Outgoing) End(reply *pb.LaneReply, err error) error {
	if err == nil {
		err = read(c.ctx, reply, c.request.Out, c.opts, c.observers)
	}
	recycle(c.Encoded)
	c.observers.end(err)
	finish(c.request, reply, err)
	return err
}

func read(ctx context.Context, reply *pb.LaneReply, out any, opts options, o observers) error {
	o.tell(func() stats.RPCStats {
		return &stats.InHeader{Client: true, Header: unpack(reply.Header), Compression: reply.Compressor}
	})
	o.tell(func() stats.RPCStats { return &stats.InTrailer{Client: true, Trailer: unpack(reply.Trailer)} })
	if err := ErrorOf(reply); err != nil {
		return err
	}
	plain, err := decompress(ctx, reply.Payload, reply.Compressor, opts.maxReceive)
	if err == nil {
		err = opts.codec.unmarshal(ctx, plain, out)
	}
	if err == nil {
		o.received(out, plain, reply.Payload)
	}
	return err
}
