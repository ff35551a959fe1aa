package difftest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

type message = wrapperspb.BytesValue

// fields prints whole, where metadata.MD hides most of its values.
type fields map[string][]string

// model echoes each message. A stream of Watch then stays open, and Fail tells what it was sent.
func model(_ any, s grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(s)
	for m := new(message); s.RecvMsg(m) == nil; {
		if name == "/m/Fail" {
			md, _ := metadata.FromIncomingContext(s.Context())
			_, limited := s.Context().Deadline()
			_ = s.SetHeader(metadata.Pairs("version", "7"))
			s.SetTrailer(metadata.Pairs("cost-bin", "\x00\xff"))
			return must(status.New(codes.NotFound, fmt.Sprintf("%q %t", fields(md), limited)).WithDetails(m)).Err()
		}
		time.Sleep(time.Millisecond)
		_ = s.SendMsg(m)
	}
	if name == "/m/Watch" {
		<-s.Context().Done()
	}
	return nil
}

type channel struct {
	*grpc.ClientConn
	ctx    context.Context
	server *grpc.Server
}

func (c channel) echo(size int) string {
	out := new(message)
	err := c.Invoke(c.ctx, "/m/Echo", &message{Value: make([]byte, size)}, out)
	return fmt.Sprint(len(out.Value), err)
}

// watch opens a stream, and returns once it has had its first answer.
func (c channel) watch(ctx context.Context) (grpc.ClientStream, error) {
	s, err := c.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/m/Watch")
	if err != nil {
		return nil, err
	}
	_ = s.SendMsg(new(message))
	return s, s.RecvMsg(new(message))
}

func over(talk func(channel) string, options ...grpc.ServerOption) scenario {
	return func(t *testing.T, via Via) string {
		l, server := listen(t), grpc.NewServer(append([]grpc.ServerOption{grpc.UnknownServiceHandler(model)}, options...)...)
		go func() { _ = server.Serve(l) }()
		defer server.Stop()
		conn := must(grpc.NewClient("passthrough:///"+via(t, l.Addr().String(), true), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
		defer conn.Close()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		return talk(channel{conn, ctx, server})
	}
}

func rush(c channel) string { return crowd(32, 40, func() string { return c.echo(1024) }) }

var grpcCases = map[string]scenario{
	"metadata, compression and a status with details": over(func(c channel) string {
		var header, trailer metadata.MD
		err := c.Invoke(metadata.AppendToOutgoingContext(c.ctx, "trace-bin", "\x01\xfe"), "/m/Fail", &message{Value: []byte("why")}, new(message),
			grpc.Header(&header), grpc.Trailer(&trailer), grpc.UseCompressor(gzip.Name))
		return fmt.Sprintf("%q %q %v %v", fields(header), fields(trailer), err, status.Convert(err).Details())
	}),
	"large messages at once":            over(func(c channel) string { return crowd(4, 2, func() string { return c.echo(3 << 20) }) }),
	"a backend that limits its streams": over(rush, grpc.MaxConcurrentStreams(8)),
	"a backend that retires its connections": over(func(c channel) string {
		return crowd(32, 20, func() string { time.Sleep(30 * time.Millisecond); return c.echo(1024) })
	}, grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: 200 * time.Millisecond})),
	"a call after many cancelled streams": over(func(c channel) string {
		return crowd(1, 300, func() string {
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			s, err := c.watch(ctx)
			if err == nil {
				err = s.CloseSend()
			}
			return fmt.Sprint(err)
		}) + c.echo(1)
	}),
	"a call beside many open streams": over(func(c channel) string {
		return crowd(30, 10, func() string { _, err := c.watch(c.ctx); return fmt.Sprint(err) }) + c.echo(1)
	}),
	"a backend that dies under a stream": over(func(c channel) string {
		s, err := c.watch(c.ctx)
		if err != nil {
			return err.Error()
		}
		c.server.Stop()
		return status.Code(s.RecvMsg(new(message))).String()
	}),
	"a backend that drains under a stream": over(func(c channel) string {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		s, err := c.watch(ctx)
		if err != nil {
			return err.Error()
		}
		var stopping sync.WaitGroup
		defer stopping.Wait()
		defer cancel()
		ready := c.GetState()
		stopping.Go(c.server.GracefulStop)
		return fmt.Sprint("told: ", c.WaitForStateChange(ctx, ready), s.SendMsg(new(message)), s.RecvMsg(new(message)))
	}),
}
