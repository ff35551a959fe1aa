package ebbredis

import (
	"context"
	"errors"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/client"
)

// A reader makes plans' round trips to one store, and judges their answers.
type reader struct {
	store   string
	missing missingScripts
}

// read sends a plan's commands, and returns what go-redis would.
func (r *reader) read(ctx context.Context, cmds []redis.Cmder, send sender) (answer error) {
	timeout, _ := client.OwnLimits(ctx)
	failure := client.Read(ctx, r.store, func() error {
		answer = send(withoutCutoff{ctx, timeout}, cmds)
		if len(cmds) == 1 { // go-redis would do this only after its hooks.
			cmds[0].SetErr(answer)
		}
		for _, cmd := range cmds {
			r.missing.note(ctx, cmd)
		}
		return failureOf(answer, cmds)
	})
	if failure == nil || answer != nil {
		return answer
	}
	failAll(cmds, failure)
	return failure
}

// failureOf looks at each command too, since a pipeline returns only its first error.
func failureOf(answer error, cmds []redis.Cmder) error {
	if isFailure(answer) {
		return answer
	}
	for _, cmd := range cmds {
		if isFailure(cmd.Err()) {
			return cmd.Err()
		}
	}
	return nil
}

// isFailure is false for a missing key, and for a missing script, which is left to missingScripts.
func isFailure(err error) bool {
	return err != nil && !errors.Is(err, redis.Nil) && !isNoScript(err)
}

func failAll(cmds []redis.Cmder, err error) {
	for _, cmd := range cmds {
		cmd.SetErr(err)
	}
}

// withoutCutoff still ends waits for a connection, and retries, but states only the read's own timeout. The plan's
// cutoff would be put on the socket, and go-redis closes a connection whose read has timed out.
type withoutCutoff struct {
	context.Context
	timeout time.Time
}

func (c withoutCutoff) Deadline() (time.Time, bool) { return c.timeout, !c.timeout.IsZero() }
