package ebbredis

import (
	"context"
	"fmt"
	"sync"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
)

func isNoScript(err error) bool { return redis.HasErrorPrefix(err, "NOSCRIPT") }

// missingScripts keeps a call that got NOSCRIPT in progress until the plan has run that script after all,
// as Script.Run does. A plan that returns before then fails, as with any unfinished call.
type missingScripts struct {
	calls sync.Map // a set of *scriptCall
}

type scriptCall struct {
	work       extra.Work
	hash       string
	ran, ended chan struct{}
}

func (m *missingScripts) add(ctx context.Context, cmd redis.Cmder, noScript error) {
	if ctx.Done() == nil { // Nothing would end the wait of detached work, which goes on without its plan.
		_ = extra.Refuse(ctx, noScript)
		return
	}
	mark, _ := extra.From(ctx)
	call := &scriptCall{mark.Work, scriptHash(cmd), make(chan struct{}), make(chan struct{})}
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

// ran ends one of the plan's calls that lacked cmd's script, if there is any.
func (m *missingScripts) ran(ctx context.Context, cmd redis.Cmder) {
	mark, _ := extra.From(ctx)
	for key := range m.calls.Range {
		if call := key.(*scriptCall); call.work == mark.Work && call.hash == scriptHash(cmd) && m.calls.CompareAndDelete(call, nil) {
			close(call.ran)
			<-call.ended
			return
		}
	}
}

// scriptHash is empty for a command that runs no script.
func scriptHash(cmd redis.Cmder) string {
	if args := cmd.Args(); len(args) > 1 {
		switch cmd.Name() {
		case "evalsha", "evalsha_ro":
			return fmt.Sprint(args[1])
		case "eval", "eval_ro":
			return redis.NewScript(fmt.Sprint(args[1])).Hash()
		}
	}
	return ""
}
