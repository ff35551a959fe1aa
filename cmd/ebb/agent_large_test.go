//go:build linux

package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/transport"
)

func TestAPlansCallOf12MBPassesEveryClientAndTheFront(t *testing.T) {
	slowtest.Alone(t)
	const config = `
pools: {model: {kind: opportunistic}}
plans: {grpc: {uses: {model: 1ms}, mode: live}, better: {uses: {model: 1ms}, mode: live}}
endpoints: {grpc: {cutoff: 3s, allow_slower_p99: true}, home: {cutoff: 3s, allow_slower_p99: true}}
`
	at, agent := startPilot(t, writeFile(t, "ebb.yaml", config), transport.Config{}), freeAddr()
	g := must(gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 8, Relays: []string{at.Relay}, Logger: quiet}))
	defer g.Close()
	g.HandleOpaque(func(_ context.Context, _ string, request []byte) ([]byte, error) { return request, nil })
	ebbhttp.Register(g, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write(must(io.ReadAll(r.Body))) }))
	spawnEbb(t, "agent", "--max-held", "4096", "--relay", at.Relay, "--listen", agent, "--http", freeAddr())

	const user = "u:5000:12000000"
	large := string(loadOf(user).message)
	web := modelWires["http"]
	_, front := spawnFront(t, "http://"+web.serve(t, func(string) string { return "" }), at.Relay)
	score, drivers := web.dial(t, front.Listen), startDrivers(t, at.Relay, func() string { return agent })
	eventually(t, "plans for both endpoints", func() bool {
		return must(score("", "u")).label+drivers["go"]("grpc", "u:1000:0").label == "enhancedenhanced"
	})
	for name, drive := range drivers {
		eventually(t, "an echo through "+name, func() bool { return drive("grpc", user).value == large })
	}
	eventually(t, "an echo over HTTP", func() bool { return must(score(large, "u")).text == large })

	l, light := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer(grpc.MaxRecvMsgSize(2*len(large)), grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		if err := s.RecvMsg(new(wrapperspb.StringValue)); err != nil {
			return err
		}
		return s.SendMsg(wrapperspb.String(large + "light"))
	}))
	go func() { _ = light.Serve(l) }()
	defer light.Stop()
	_, front = spawnFront(t, "grpc://"+l.Addr().String(), at.Relay)
	conn := must(grpc.NewClient("passthrough:///"+front.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
	defer conn.Close()
	eventually(t, "an echo over gRPC", func() bool {
		var out wrapperspb.StringValue
		if err := conn.Invoke(t.Context(), scorePath, wrapperspb.String(large), &out, grpc.MaxCallRecvMsgSize(2*len(large))); err != nil {
			t.Fatal(err)
		}
		return out.GetValue() == large
	})
}
