package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/user"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// adminFlags are for commands that ask the controller something.
type adminFlags struct {
	clusterFlags
	Timeout time.Duration `default:"10s" help:"How long to keep trying (default ${default})."`
}

// withAdmin runs do against the cluster, within the timeout.
func (f adminFlags) withAdmin(ctx context.Context, out *console, do func(context.Context, *admin.Client) error) error {
	client, err := admin.Dial(f.transport(), f.Servers)
	if err != nil {
		return badInput(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	defer out.whenSlow("waiting for the cluster, for at most %v", f.Timeout)()
	err = do(ctx, client)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w\n%s", err, f.hint())
	}
	return err
}

// hint is what to try when no answer came. A server under TLS just hangs up on plain text.
func (f adminFlags) hint() string {
	if f.Certs == "" {
		return "Check --server, and give --certs if the cluster uses TLS. `ebb members` works without a leader."
	}
	return "Check --server. `ebb members` works without a leader."
}

// changeFlags are for commands that change something, which is logged.
type changeFlags struct {
	adminFlags
	Reason string `help:"Why, for the log of changes."`
	Who    string `help:"Who, for the log of changes (default: your login). Under TLS it is your certificate's name."`
}

func (f changeFlags) author() admin.Author {
	login := "unknown"
	if me, err := user.Current(); err == nil {
		login = me.Username
	}
	return admin.Author{Who: cmp.Or(f.Who, login), Why: f.Reason}
}

// change makes one change, then prints it and whatever still holds extra work back.
func (f changeFlags) change(ctx context.Context, out *console, send func(*admin.Client, context.Context, admin.Author) (*pb.ChangeResponse, error)) error {
	return f.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		done, err := send(cluster, ctx, f.author())
		if err != nil {
			return whyUnsaved(ctx, cluster, err)
		}
		return out.print(done, func(w io.Writer) {
			change, controls := done.GetChange(), done.GetControls()
			fmt.Fprintf(w, "Change %d: %s.\n", change.GetNumber(), describeChange(change))
			if kind := change.GetKind(); kind == pb.ChangeKind_CHANGE_KIND_CONFIG || kind == pb.ChangeKind_CHANGE_KIND_ROLLBACK {
				writeDifferences(w, done.GetDifferences())
			}
			if controls.GetStop() != nil {
				fmt.Fprintln(w, "Extra work is still stopped: `ebb resume` ends the stop.")
			}
			if controls.GetLimit() < 1 && change.GetKind() != pb.ChangeKind_CHANGE_KIND_LIMIT {
				fmt.Fprintf(w, "The limit of %s still holds: `ebb limit 100%%` lifts it.\n", statusview.Percent(controls.GetLimit()))
			}
			for _, c := range controls.GetScoped() {
				if c.GetNumber() != change.GetNumber() {
					fmt.Fprintln(w, statusview.InForce(c))
				}
			}
		})
	})
}

// lastAsk is how long past its timeout a change may take to learn why it failed.
const lastAsk = 400 * time.Millisecond

// whyUnsaved returns a change's error, or a truer one if the change timed out though a leader answers. That needs no disk.
func whyUnsaved(ctx context.Context, cluster *admin.Client, err error) error {
	if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, admin.ErrNotFound) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastAsk)
	defer cancel()
	status, silent := cluster.Status(ctx)
	meanwhile := "The change may still take effect, so see `ebb config history` before you repeat it."
	if silent != nil {
		return fmt.Errorf("%w\n%s", err, meanwhile)
	}
	if status.GetPolicy().GetStopped() && status.GetControls().GetStop() == nil {
		meanwhile = "That leader obeys the unsaved stop, but the next may not, so repeat it."
	}
	return fmt.Errorf("%s leads, but the change was not saved in time. %s\nCheck the controllers' disks, or give a longer --timeout", statusview.Printable(status.GetLeader()), meanwhile)
}

func describeChange(c *pb.LoggedChange) string {
	switch c.GetKind() {
	case pb.ChangeKind_CHANGE_KIND_CONFIG:
		return "new configuration"
	case pb.ChangeKind_CHANGE_KIND_ROLLBACK:
		return fmt.Sprintf("back to the configuration of change %d", c.GetRestored())
	case pb.ChangeKind_CHANGE_KIND_STOP:
		return "stopped"
	case pb.ChangeKind_CHANGE_KIND_RESUME:
		return "resumed"
	case pb.ChangeKind_CHANGE_KIND_LIMIT:
		return "limit set to " + statusview.Percent(c.GetLimit())
	case pb.ChangeKind_CHANGE_KIND_SCOPED_STOP:
		return statusview.Scope(c) + " stopped"
	case pb.ChangeKind_CHANGE_KIND_SCOPED_RESUME:
		return statusview.Scope(c) + " resumed"
	case pb.ChangeKind_CHANGE_KIND_SCOPED_LIMIT:
		return "limit of " + statusview.Scope(c) + " set to " + statusview.Percent(c.GetLimit())
	default:
		return c.GetKind().String()
	}
}
