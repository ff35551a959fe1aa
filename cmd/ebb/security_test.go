//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

var everyRole = []transport.Role{transport.Client, transport.Gate, transport.Recorder, transport.Viewer, transport.Operator, transport.Server}

func everyRoleBut(kept ...transport.Role) []transport.Role {
	return slices.DeleteFunc(slices.Clone(everyRole), func(r transport.Role) bool { return slices.Contains(kept, r) })
}

// mayCall is the most that each method may allow. One that is not listed must be for servers alone.
func mayCall(method string) []transport.Role {
	switch strings.TrimPrefix(method, "/ebb.v1.") {
	case "Admin/Locate", "Admin/Status", "Admin/Explain", "Admin/Confirm", "Admin/GetConfig", "Admin/GetControls", "Admin/History",
		"Ledger/Estimate", "Ledger/Scan", "Ledger/Report", "Ledger/Describe", "Quorum/Probe":
		return []transport.Role{transport.Viewer, transport.Operator, transport.Server}
	case "Admin/Change", "Ledger/Restore", "Ledger/Prune", "Ledger/Keys", "Admin/Bequeath", "Admin/Inherit", "Quorum/Retire":
		return []transport.Role{transport.Operator}
	case "Quorum/Bootstrap", "Quorum/Replace", "Quorum/Override", "Quorum/Rebuild":
		return []transport.Role{transport.Operator, transport.Server}
	case "Ledger/Append":
		return []transport.Role{transport.Recorder, transport.Server}
	default:
		return []transport.Role{transport.Server}
	}
}

// protocolMethods lists every method of the wire protocol, so that a new one is checked unasked.
func protocolMethods() (methods []string) {
	protoregistry.GlobalFiles.RangeFilesByPackage("ebb.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				methods = append(methods, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()))
			}
		}
		return true
	})
	return methods
}

// callOnce sends one message to a method, unary or streaming, and returns how it answers.
func callOnce(ctx context.Context, as transport.Config, addr, method string, message any, opts ...grpc.CallOption) codes.Code {
	conn := must(as.GRPCClient(addr))
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, opts...)
	if err == nil {
		_, _ = stream.SendMsg(message), stream.CloseSend() // RecvMsg has the reason for any failure
		err = stream.RecvMsg(new(emptypb.Empty))
	}
	return status.Code(err)
}

func TestWrongCallersChangeNothing(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	issue, foreign := catest.New(t), catest.New(t)
	viewer := issue(transport.Viewer)
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), issue(transport.Server))
	model := startReplica(t, issue(transport.Gate), pilot.Relay)
	front := startService(t, issue(transport.Client), callOverHTTP, pilot.Relay)

	// Each of these has every role but the one that it needs, or a certificate from elsewhere, or none.
	lacking := func(roles ...transport.Role) []transport.Config {
		return []transport.Config{issue(everyRoleBut(roles...)...), foreign(everyRole...), {}}
	}
	var intruders []*replica
	for _, as := range lacking(transport.Gate) {
		intruders = append(intruders, startReplica(t, as, pilot.Relay))
	}
	var unleased []*ebb.Client
	for _, as := range lacking(transport.Client) {
		unleased = append(unleased, must(ebb.New(ebb.Config{Relays: []string{pilot.Relay}, Transport: as, Logger: quiet})))
		defer unleased[len(unleased)-1].Close()
	}
	awaitMore(t, "enhanced replies", &front.enhanced, 20)
	token := *front.token.Load()

	t.Run("each gRPC method", func(t *testing.T) {
		for _, method := range protocolMethods() {
			if strings.Contains(method, "Tunnel") { // served by gates
				continue
			}
			want := []codes.Code{codes.PermissionDenied, codes.Unavailable, codes.Unavailable}
			for i, as := range lacking(mayCall(method)...) {
				connects := grpc.WaitForReady(want[i] != codes.Unavailable) // A first handshake can time out on busy cores.
				if got := callOnce(t.Context(), as, pilot.Server, method, new(emptypb.Empty), connects); got != want[i] {
					t.Errorf("%s with certificates %q: %v, want %v", method, as.CertDir, got, want[i])
				}
			}
		}
		expect(t, exitFailed, "has none of the roles [operator]", "stop", "--server", pilot.Server, "--certs", viewer.CertDir)
	})

	t.Run("outcomes", func(t *testing.T) {
		post := func(as transport.Config, token string) (int, string) {
			return fetch(webClient(viewer, as), http.MethodPost, pilot.HTTP+"/v1/outcomes", strings.NewReader(`{"outcomes":[{"token":"`+token+`","outcome":1}]}`))
		}
		for _, as := range lacking(transport.Recorder) {
			if code, body := post(as, token); code == http.StatusOK {
				t.Errorf("certificates %q recorded over HTTP: %s", as.CertDir, body)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if front.Record(ctx, token, 1) == nil {
			t.Error("a client without the role recorder recorded through the relay")
		}
		recorder := issue(transport.Recorder)
		forged := []byte(token)
		forged[len(forged)-4] = map[bool]byte{true: 'B', false: 'A'}[forged[len(forged)-4] == 'A']
		eventually(t, "a verdict on an altered token", func() bool {
			code, body := post(recorder, string(forged))
			if code != http.StatusServiceUnavailable && !strings.Contains(body, `"recorded":0`) {
				t.Errorf("an altered token: %s", body)
			}
			return code != http.StatusServiceUnavailable
		})
		// It would be a duplicate had any of the above got through.
		if _, body := post(recorder, token); !strings.Contains(body, `"recorded":1`) {
			t.Errorf("the rightful record: %s", body)
		}
	})

	t.Run("a relay that is no server", func(t *testing.T) {
		for _, as := range lacking(transport.Server)[:2] {
			l := must(as.Listen(""))
			defer l.Close()
			victim := must(ebb.New(ebb.Config{Relays: []string{l.Addr().String()}, Transport: issue(transport.Client), Logger: quiet}))
			defer victim.Close()
			conn := must(l.Accept())
			defer conn.Close()
			if n, err := conn.Read(make([]byte, 1)); n > 0 || err == nil {
				t.Errorf("a client asked certificates %q for a lease", as.CertDir)
			}
		}
	})

	t.Run("oversized and malformed messages", func(t *testing.T) {
		anybody := issue(everyRole...)
		announcesGigabytes := []byte{0xff, 0xff, 0xff, 0xff, 1}
		notProtobuf := append([]byte{3, 0, 0, 0, 1}, 0xff, 0xff, 0xff)
		for _, addr := range []string{pilot.Relay, model.Addr()} {
			for _, frame := range [][]byte{announcesGigabytes, notProtobuf} {
				conn := must(anybody.Dial(t.Context(), addr))
				_, _ = conn.Write(frame)
				_ = conn.SetReadDeadline(time.Now().Add(patience))
				if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("%s kept the connection after % x", addr, frame)
				}
				conn.Close()
			}
		}
		huge := bytes.Repeat([]byte(" "), 5<<20)
		if got := callOnce(t.Context(), anybody, pilot.Server, pb.Admin_Change_FullMethodName, wrapperspb.Bytes(huge), grpc.WaitForReady(true)); got != codes.ResourceExhausted {
			t.Errorf("5 MiB over gRPC: %v", got)
		}
		for want, body := range map[int][]byte{http.StatusRequestEntityTooLarge: huge[:4<<20+1], http.StatusBadRequest: []byte(`{"outcomes":[[`)} {
			if got, said := fetch(webClient(viewer, anybody), http.MethodPost, pilot.HTTP+"/v1/outcomes", bytes.NewReader(body)); got != want {
				t.Errorf("%.20q over HTTP: %d %s, want %d", body, got, said, want)
			}
		}
	})

	for _, intruder := range intruders {
		intruder.Reclaim(0)
		intruder.Resume()
	}
	awaitMore(t, "enhanced replies after all that", &front.enhanced, 20)
	awaitStatus(t, viewer, []string{pilot.Server}, "one gate, one client and one change", func(s *pb.ClusterStatus) bool {
		return s.GetGates() == 1 && s.GetClients() == 1 && s.GetControls().GetLastChange() == 1
	})
	for i := range intruders {
		if intruders[i].calls.Load() > 0 || intruders[i].Stats().LeaseLeft > 0 || unleased[i].Stats().LeaseLeft > 0 {
			t.Errorf("intruder %d got work or a lease", i)
		}
	}
}
