package ebbredis

import (
	"context"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
)

// failPlansAmong fails each plan that has a command in a batch with no caller's context, as an AutoPipeliner sends.
// The batch cannot be kept back, since baseline's commands are in it too.
func failPlansAmong(cmds []redis.Cmder) {
	for _, cmd := range cmds {
		if madeWith := *field[context.Context](cmd, "ctx"); madeWith != nil {
			_ = extra.Refuse(madeWith, errOtherClient)
		}
	}
}
