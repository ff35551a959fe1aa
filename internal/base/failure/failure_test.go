package failure

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestEveryErrorHasACauseAndATextThatCanBeSent(t *testing.T) {
	for i, c := range []struct {
		err  error
		want Cause
	}{
		{errors.New(strings.Repeat("é", MaxText) + "\xff"), Other},
		{errors.New("\xff"), Other},
		{status.Error(codes.Code(1000), "odd"), Other},
		{fmt.Errorf("scoring: %w", status.Error(codes.NotFound, "no model")), "not_found"},
		{fmt.Errorf("scoring: %w", context.DeadlineExceeded), "deadline_exceeded"},
		{errors.Join(errors.New("first"), fmt.Errorf("%w: boom", ErrPanicked)), Panic},
		{ErrUnfinished, Unfinished},
		{(*fs.PathError)(nil), Panic},
	} {
		if cause, text := Describe(c.err); cause != c.want || text == "" || len(text) > MaxText || !utf8.ValidString(text) {
			t.Errorf("error %d is %s, %q; want %s", i, cause, text, c.want)
		}
	}
}

func TestATallyRationsTheLogAndStaysBounded(t *testing.T) {
	var tally Tally
	now := mono.Time(1)
	var lines, accounted uint64
	for range 181 {
		if n := tally.Add(now, "deep", Other); n > 0 {
			lines, accounted = lines+1, accounted+n
		}
		now = now.Add(time.Second)
	}
	if lines != 4 || accounted != 181 {
		t.Errorf("%d lines stood for %d failures", lines, accounted)
	}
	if tally.Add(now, "deep", Panic) != 1 {
		t.Error("one cause hid another")
	}
	for i := range 10 * maxCounts {
		tally.Add(now, fmt.Sprint(i), Other)
	}
	var sum uint64
	for _, c := range tally.Counts() {
		sum += c.N
	}
	if n := len(tally.Counts()); n > maxCounts+1 || sum != 182+10*maxCounts {
		t.Errorf("%d counts add up to %d", n, sum)
	}
}
