package ebbredis

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
)

func isNoScript(err error) bool { return redis.HasErrorPrefix(err, "NOSCRIPT") }

// keepsNoScript reports whether detached work has got NOSCRIPT, and is not about to send that script itself, as Script.Run
// does. That one must be left its error, or the plans' server would never be given the script. Only the stack shows it.
func keepsNoScript(read context.Context, cmds []redis.Cmder) bool {
	if !slices.ContainsFunc(cmds, func(cmd redis.Cmder) bool { return isNoScript(cmd.Err()) }) {
		return false
	}
	callers := make([]uintptr, 256)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for frame, more := frames.Next(); more; frame, more = frames.Next() {
		if strings.HasPrefix(frame.Function, "github.com/redis/go-redis/v9.(*Script).Run") {
			return false
		}
	}
	_, detached := client.OwnLimits(read)
	return detached
}

// missingScripts keeps a call that got NOSCRIPT in progress until the plan has run that script after all, with the
// same keys and arguments, as Script.Run does. A plan that returns before then fails, as with any unfinished call.
type missingScripts struct {
	calls sync.Map // a set of *scriptCall
}

type scriptCall struct {
	work       extra.Work
	script     string
	ran, ended chan struct{}
}

// note hears of each command that a plan has sent.
func (m *missingScripts) note(ctx context.Context, cmd redis.Cmder) {
	if script := invocation(cmd); isNoScript(cmd.Err()) {
		m.add(ctx, script, cmd.Err())
	} else if script != "" {
		m.ran(ctx, script)
	}
}

func (m *missingScripts) add(ctx context.Context, script string, noScript error) {
	if ctx.Done() == nil { // Nothing would end the wait of detached work, which goes on without its plan.
		_ = extra.Refuse(ctx, noScript)
		return
	}
	mark, _ := extra.From(ctx)
	call := &scriptCall{mark.Work, script, make(chan struct{}), make(chan struct{})}
	began := make(chan struct{})
	go func() {
		defer close(call.ended)
		_ = extra.Track(ctx, func() error {
			m.calls.Store(call, nil)
			close(began)
			select {
			case <-call.ran:
				return nil
			case <-ctx.Done():
				m.calls.Delete(call)
				return noScript
			}
		})
	}()
	select {
	case <-began:
	case <-call.ended:
	}
}

// ran ends one of the plan's calls that lacked the script, if there is any.
func (m *missingScripts) ran(ctx context.Context, script string) {
	mark, _ := extra.From(ctx)
	for key := range m.calls.Range {
		if call := key.(*scriptCall); call.work == mark.Work && call.script == script && m.calls.CompareAndDelete(call, nil) {
			close(call.ran)
			<-call.ended
			return
		}
	}
}

// invocation is the script's hash with its keys and arguments. It is empty for a command that runs no script.
func invocation(cmd redis.Cmder) string {
	name := strings.TrimSuffix(cmd.Name(), "_ro")
	if len(cmd.Args()) < 2 || name != "eval" && name != "evalsha" {
		return ""
	}
	var words []string
	for _, arg := range cmd.Args()[1:] {
		words = append(words, fmt.Sprint(arg))
	}
	if name == "eval" {
		words[0] = redis.NewScript(words[0]).Hash()
	}
	return fmt.Sprintf("%q", words)
}
