package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const uplinkQueue = 1024

// uplink is the stream to one controller. The relay keeps one to each, and every
// controller says whether it leads, so a failover costs no search and no dial.
type uplink struct {
	addr  string
	close context.CancelFunc

	mu    sync.Mutex
	out   chan *ebbv1.FromRelay // nil while there is no stream
	end   func(error)           // ends the stream
	epoch uint64                // zero unless the controller says that it leads
}

// send never blocks. News is sent only once, so a stream that has no room is ended, and begun again.
func (u *uplink) send(m *ebbv1.FromRelay) {
	u.mu.Lock()
	defer u.mu.Unlock()
	select {
	case u.out <- m:
	default:
		if u.out != nil {
			u.end(errBehind)
		}
	}
}

func (u *uplink) set(out chan *ebbv1.FromRelay, end func(error), epoch uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.out, u.end, u.epoch = out, end, epoch
}

// uplinks follows the controllers' group as its seats are added and moved.
type uplinks struct {
	open  func(addr string) *uplink
	guard *identity.Guard

	mu   sync.Mutex
	list []*uplink
}

func (s *uplinks) all() []*uplink {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.list)
}

func (s *uplinks) add(addrs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, addr := range addrs {
		if !slices.ContainsFunc(s.list, func(u *uplink) bool { return u.addr == addr }) {
			s.list = append(s.list, s.open(addr))
		}
	}
}

func (s *uplinks) keepOnly(addrs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list = slices.DeleteFunc(s.list, func(u *uplink) bool {
		gone := !slices.Contains(addrs, u.addr)
		if gone {
			u.close()
		}
		return gone
	})
}

// ask sends a request to the controller that claims the latest epoch, if any.
func (r *Relay) ask(request *ebbv1.RelayRequest) {
	var leader *uplink
	var latest uint64
	for _, u := range r.uplinks.all() {
		u.mu.Lock()
		if u.epoch > latest {
			leader, latest = u, u.epoch
		}
		u.mu.Unlock()
	}
	if leader != nil {
		request.SteadyUnixMs = r.born.Add(mono.Now().Sub(r.bornAt)).UnixMilli()
		leader.send(&ebbv1.FromRelay{Request: request})
	}
}

func (r *Relay) keepAttached(ctx context.Context, u *uplink) {
	for complained, wasStranger := false, false; ; {
		heard, err := r.attach(ctx, u)
		if stranger := errors.Is(err, identity.ErrStranger) || errors.Is(err, identity.ErrAmbiguous); ctx.Err() == nil && (heard || !complained || stranger != wasStranger) {
			complained, wasStranger = true, stranger
			r.cfg.Logger.Warn("no stream to a controller; trying again", "controller", u.addr, "error", err)
		}
		if !wait.Sleep(ctx, fanout.ReattachAfter) {
			return
		}
	}
}

var (
	errSilent = errors.New("the controller is silent")
	errBehind = errors.New("the controller has stopped reading")
)

func (r *Relay) dialServer(addr string) (*grpc.ClientConn, error) {
	return r.cfg.Transport.GRPCClient(addr, transport.Server)
}

// attach serves one stream to its end, and reports whether it ever worked.
func (r *Relay) attach(ctx context.Context, u *uplink) (heard bool, err error) {
	conn, err := r.dialServer(u.addr)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	admit := func() (context.Context, error) {
		return r.uplinks.guard.Admit(ctx, r.cfg.Controllers, u.addr, conn, fanout.ControllerSilence)
	}
	defer r.uplinks.guard.Doubt(u.addr)
	admitted, err := admit()
	if err != nil {
		return false, err
	}
	watchdog := time.AfterFunc(fanout.ControllerSilence, func() { end(errSilent) })
	defer watchdog.Stop()

	stream, err := ebbv1.NewControlClient(conn).Attach(admitted, grpc.MaxCallRecvMsgSize(fanout.MaxMessage))
	if err != nil {
		return false, errors.Join(context.Cause(ctx), err)
	}
	out := make(chan *ebbv1.FromRelay, uplinkQueue)
	defer u.set(nil, nil, 0)

	var standing *ebbv1.Standing
	var source *directory.Source
	var greeting *ebbv1.FromController
	for ; ; heard = true {
		m, err := stream.Recv()
		if err != nil {
			return heard, errors.Join(context.Cause(ctx), err)
		}
		watchdog.Reset(fanout.ControllerSilence)
		if m.GetSelf() != u.addr && slices.Contains(m.GetControllers(), u.addr) {
			return false, fmt.Errorf("the controller that answers there is %s", m.GetSelf())
		}
		if m.GetSelf() != "" && (m.GetGroup() != greeting.GetGroup() || m.GetLeader() != greeting.GetLeader()) {
			greeting = m
			r.uplinks.guard.Doubt(u.addr) // It may have joined a group, or begun a new generation.
		}
		if _, err := admit(); err != nil {
			return false, err
		}
		if !heard {
			u.set(out, end, 0)
			sender.Go(func() { r.sendAll(ctx, stream, out, m.GetChangesOnly()) })
			if m.GetChangesOnly() {
				r.update(func(mono.Time) { source = r.core.Attach() })
			}
		}
		var news ebbv1.GateNews
		if err := proto.Unmarshal(m.GetNews(), &news); err != nil {
			return heard, fmt.Errorf("news: %w", err)
		}
		changed := m.GetStanding() != nil && !proto.Equal(m.GetStanding(), standing)
		if changed {
			standing = m.GetStanding()
			u.set(out, end, standing.GetEpoch())
		}
		if r.uplinks.add(m.GetControllers()); len(m.GetControllers()) > 0 && standing.GetEpoch() != 0 {
			r.uplinks.keepOnly(slices.Concat(r.cfg.Controllers, m.GetControllers()))
		}
		r.update(func(now mono.Time) {
			r.core.Hear(source, &news)
			if changed {
				r.core.Hurry(standing.GetEpoch())
			}
			if m.GetGrant() != nil {
				r.core.Granted(now, m.GetGrant())
			}
		})
	}
}

// sendAll sends the relay's records, and then what is queued. A controller of 0.3 gets the records
// again and again. It stops at the first error, which Recv then reports.
func (r *Relay) sendAll(ctx context.Context, stream ebbv1.Control_AttachClient, out <-chan *ebbv1.FromRelay, changesOnly bool) {
	keepAlive := time.NewTicker(directory.RefreshEvery)
	defer keepAlive.Stop()
	for err := r.sendRecords(stream); err == nil; err = cmp.Or(err, ctx.Err()) {
		select {
		case m := <-out:
			err = stream.Send(m)
		case <-keepAlive.C:
			if changesOnly {
				err = stream.Send(&ebbv1.FromRelay{})
			} else {
				err = r.sendRecords(stream)
			}
		case <-ctx.Done():
		}
	}
}

func (r *Relay) sendRecords(stream ebbv1.Control_AttachClient) error {
	var records []*ebbv1.GateRecord
	r.update(func(mono.Time) { records = r.core.Records() })
	err := stream.Send(&ebbv1.FromRelay{ChangesOnly: true})
	for _, part := range directory.Encode(&ebbv1.GateNews{Gates: records}) {
		err = cmp.Or(err, stream.Send(&ebbv1.FromRelay{News: part}))
	}
	return err
}
