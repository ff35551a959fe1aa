package server_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// hangingPilot returns a pilot, and a function that hangs its disk's writes until they are mended or the test ends.
func hangingPilot(t *testing.T) (s *node, hangDisk func() (mend func())) {
	var hang wait.Turn
	s = pilot(t, plain)
	s.Close()
	s.cfg.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			hang.Lock()
			defer hang.Unlock()
		}
		return nil
	}))
	s.restart(t)
	return s, func() func() {
		hang.Lock()
		mend := sync.OnceFunc(hang.Unlock)
		t.Cleanup(mend)
		return mend
	}
}

func TestAChangeThatIsSentAgainWaitsForNoDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, hangDisk := hangingPilot(t)
		must(dial(t, plain, s.Addr()).Status(within(t)))(t)
		conn := must(plain.GRPCClient(s.Addr(), transport.Server))(t)
		defer conn.Close()
		req := &ebbv1.ChangeRequest{Id: 7, Kind: ebbv1.ChangeKind_CHANGE_KIND_CONFIG, Config: []byte("pools: {}")}
		first := must(ebbv1.NewAdminClient(conn).Change(within(t), req))(t)
		hangDisk()
		if again := must(ebbv1.NewAdminClient(conn).Change(within(t), req))(t); !proto.Equal(again, first) {
			t.Errorf("got %v, and then %v", first, again)
		}
	})
}

func TestAStopBindsWhileAHungDiskKeepsItFromBeingSaved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, hangDisk := hangingPilot(t)
		g, operator := startGate(t, plain, "ranker", s.RelayAddr()), dial(t, plain, s.Addr())
		await(t, "the gate works", g.working)

		mend := hangDisk()
		await(t, "status says that the stop binds unsaved", func() bool {
			brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			if _, err := operator.Stop(brief, by); err == nil {
				t.Fatal("a stop was saved on a hung disk")
			}
			return strings.Contains(must(operator.Status(within(t)))(t).GetPolicy().String(), "yet to write")
		})
		await(t, "the gate stops", func() bool { return g.held().Stopped })

		mend()
		must(operator.Resume(within(t), by))(t)
		await(t, "the gate works again", g.working)
	})
}

func TestTheHistoryLeavesOutNoChangeThatMayYetTakeEffect(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, change := range map[string]func(*admin.Client, context.Context, admin.Author) (*ebbv1.ChangeResponse, error){
		"resume": (*admin.Client).Resume,
		"stop":   (*admin.Client).Stop,
		"apply": func(c *admin.Client, ctx context.Context, by admin.Author) (*ebbv1.ChangeResponse, error) {
			return c.Apply(ctx, by, []byte("pools: {}"))
		},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			s, hangDisk := hangingPilot(t)
			operator := dial(t, plain, s.Addr())
			must(operator.Stop(within(t), admin.Author{}))(t)

			mend := hangDisk()
			await(t, "the history says that a change is unsaved", func() bool {
				brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				if _, err := change(operator, brief, admin.Author{Why: "unsaved"}); err == nil {
					t.Fatal("a change was saved on a hung disk")
				}
				_, err := operator.History(within(t), 0, 1)
				return err != nil && strings.Contains(err.Error(), "yet to be saved")
			})

			mend()
			await(t, "the history has the change", func() bool {
				changes, err := operator.History(within(t), 0, 1)
				if err == nil && changes[0].GetWhy() != "unsaved" {
					t.Fatalf("the history ends with %v", changes[0])
				}
				return err == nil
			})
		})
	}
}
