package ebbredis

import (
	"errors"
	"net"
	"slices"

	"github.com/redis/go-redis/v9"
)

// unrun returns the commands that the plans' client could not run, if they can be sent again apart from the rest, and why.
func unrun(cmds []redis.Cmder) (again []redis.Cmder, why error) {
	inner, isTx := cmds, len(cmds) > 2 && cmds[0].Name() == "multi"
	if isTx {
		inner = cmds[1 : len(cmds)-1]
	}
	again = slices.DeleteFunc(slices.Clone(inner), func(cmd redis.Cmder) bool { return !reachedNoServer(cmd.Err()) })
	switch {
	case !isTx && len(cmds) > 0 && !slices.ContainsFunc(cmds, func(cmd redis.Cmder) bool { return !replicaRefused(cmd.Err()) }):
		return cmds, cmds[0].Err()
	case isTx && redis.IsExecAbortError(cmds[len(cmds)-1].Err()): // That says that none was run.
		if i := slices.IndexFunc(inner, func(cmd redis.Cmder) bool { return replicaRefused(cmd.Err()) }); i >= 0 {
			return cmds, inner[i].Err()
		}
		return nil, nil
	case len(again) == 0, isTx && len(again) < len(inner):
		return nil, nil
	case isTx:
		return cmds, again[0].Err()
	}
	return again, again[0].Err()
}

// reachedNoServer is for errors that keep back all of one server's commands. An earlier try may have
// been run, but only where go-redis itself was about to repeat it.
func reachedNoServer(err error) bool {
	if op := new(net.OpError); errors.As(err, &op) {
		return op.Op == "dial"
	}
	return errors.Is(err, redis.ErrPoolTimeout) || errors.Is(err, redis.ErrPoolExhausted) || redis.IsAuthError(err) || redis.IsMaxClientsError(err)
}

// replicaRefused is for errors that a replica gives to single commands. Sending only those again would change their order.
func replicaRefused(err error) bool {
	return redis.IsReadOnlyError(err) || redis.IsLoadingError(err) || redis.IsMasterDownError(err)
}
