package client

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/client/script"
)

func TestAForwardedCallThatRunsOutOfTimeIsNotItsCallersFault(t *testing.T) {
	c := Start(Config{Script: script.Script{Stub: &script.Stub{Ending: choose.Enhanced}}})
	t.Cleanup(c.Close)
	ctx := extra.With(t.Context(), extra.Mark{Plan: "deep", Units: 1, FinishBy: mono.Now()})
	err := c.Forward(place.Hop{Pool: "rank"}).Invoke(ctx, "/t/Rank", nil, nil)
	if !errors.As(err, new(extra.NoRoom)) || status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("got %#v", err)
	}
}
