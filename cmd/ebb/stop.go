package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// scopeFlags narrow a change. They are pointers so that an empty name, as from an unset variable, does not mean everything.
type scopeFlags struct {
	Plan   *string `xor:"scope" placeholder:"NAME" help:"Only this plan."`
	Zone   *string `xor:"scope" placeholder:"NAME" help:"Only the clients and gates that state this zone."`
	Unseen bool    `help:"Accept a zone that the cluster does not see now, because it is down or cut off."`
}

func (f scopeFlags) Validate() error {
	if in := f.scope(); (f.Plan != nil || f.Zone != nil) && in.Plan+in.Zone == "" {
		return errors.New("--plan or --zone needs a name")
	}
	if f.Unseen && f.Zone == nil {
		return errors.New("--unseen needs --zone")
	}
	return nil
}

func (f scopeFlags) scope() admin.Scope {
	return admin.Scope{Plan: strings.TrimSpace(*cmp.Or(f.Plan, new(""))), Zone: strings.TrimSpace(*cmp.Or(f.Zone, new(""))), Unseen: f.Unseen}
}

type stopCmd struct {
	Wait bool `help:"Return only once every gate has ended its extra work, or has lost its lease."`
	scopeFlags
	changeFlags
}

type stopResult struct {
	Change    uint64  `json:"change"`
	Confirmed bool    `json:"confirmed"`
	Gates     uint32  `json:"gates"`
	Unheard   uint32  `json:"unheard"`
	TookMs    float64 `json:"took_ms"`
}

func (c *stopCmd) Run(ctx context.Context, out *console) error {
	began := time.Now()
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		stopped, err := cluster.StopIn(ctx, c.author(), c.scope())
		if err != nil {
			return whyUnsaved(ctx, cluster, err)
		}
		number := stopped.GetChange().GetNumber()
		var reached *pb.Confirmation
		if c.Wait {
			if reached, err = cluster.AwaitStopIn(ctx, c.scope(), stopProgress(out)); err != nil {
				return fmt.Errorf("the stop is saved as change %d, but not confirmed: %w", number, err)
			}
		}
		took := time.Since(began)
		result := stopResult{number, reached.GetConfirmed(), reached.GetGates(), reached.GetUnheard(), took.Seconds() * 1000}
		return out.print(result, func(w io.Writer) {
			if c.scope() == (admin.Scope{}) {
				fmt.Fprintf(w, "Change %d: extra work is stopped until `ebb resume`.\n", number)
			} else {
				fmt.Fprintf(w, "Change %d: the %[2]s is stopped until `ebb resume --%[2]s`.\n", number, statusview.Scope(stopped.GetChange()))
			}
			if result.Unheard > 0 {
				fmt.Fprintf(w, "Confirmed at %d of %d gates after %v. The rest are gone or cannot be heard: their leases have ended, so they start nothing, "+
					"but a handler that ignores cancellation may still run there.\n", result.Gates-result.Unheard, result.Gates, took.Round(time.Millisecond))
			} else if result.Confirmed {
				fmt.Fprintf(w, "Confirmed at every gate (%d) after %v.\n", result.Gates, took.Round(time.Millisecond))
			}
		})
	})
}

// stopProgress says what a stop still awaits, when that changes and at most twice a second.
func stopProgress(out *console) func(*pb.Confirmation) {
	said, saidAt := "", time.Now()
	return func(c *pb.Confirmation) {
		if news := admin.Awaited(c); news != said && time.Since(saidAt) >= time.Second/2 {
			said, saidAt = news, time.Now()
			out.progress("%s", news)
		}
	}
}

type resumeCmd struct {
	scopeFlags
	changeFlags
}

func (c *resumeCmd) Run(ctx context.Context, out *console) error {
	return c.change(ctx, out, func(cluster *admin.Client, ctx context.Context, by admin.Author) (*pb.ChangeResponse, error) {
		return cluster.ResumeIn(ctx, by, c.scope())
	})
}

type limitCmd struct {
	Share percentage `arg:"" help:"The share of spare capacity that extra work may use, such as 20%. 100% lifts the limit."`
	scopeFlags
	changeFlags
}

func (c *limitCmd) Run(ctx context.Context, out *console) error {
	return c.change(ctx, out, func(cluster *admin.Client, ctx context.Context, by admin.Author) (*pb.ChangeResponse, error) {
		return cluster.LimitIn(ctx, by, c.scope(), float64(c.Share))
	})
}

// percentage is a share from 0 to 1. The % sign is required, since a bare 1 could mean either end.
type percentage float64

func (p *percentage) UnmarshalText(text []byte) error {
	number, signed := strings.CutSuffix(string(text), "%")
	percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if inRange := percent >= 0 && percent <= 100; !signed || err != nil || !inRange {
		return fmt.Errorf("%q is not a percentage from 0%% to 100%%", text)
	}
	*p = percentage(percent / 100)
	return nil
}
