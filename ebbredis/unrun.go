package ebbredis

import (
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// repeatable returns the failed commands that can be sent again apart from the rest, and the failure.
// That is safe if none of the commands writes, or if those were never run. withScripts counts a missing script as a failure.
func repeatable(cmds []redis.Cmder, withScripts bool) (again []redis.Cmder, why error) {
	lacksScript := func(cmd redis.Cmder) bool { return withScripts && isNoScript(cmd.Err()) }
	inner, isTx := cmds, len(cmds) > 2 && cmds[0].Name() == "multi"
	if isTx {
		inner = cmds[1 : len(cmds)-1]
	}
	switch {
	case all(inner, onlyReads):
		again = only(inner, func(cmd redis.Cmder) bool { return isFailure(cmd.Err()) || lacksScript(cmd) })
	case !isTx && all(cmds, func(cmd redis.Cmder) bool { return refused(cmd) || lacksScript(cmd) }):
		again = cmds
	case isTx && redis.IsExecAbortError(cmds[len(cmds)-1].Err()): // That says that none was run.
		again = only(inner, refused)
	case !isTx || all(inner, reachedNoServer):
		again = only(inner, reachedNoServer)
	}
	switch {
	case len(again) == 0:
		return nil, nil
	case isTx:
		return cmds, again[0].Err()
	}
	return again, again[0].Err()
}

func only(cmds []redis.Cmder, f func(redis.Cmder) bool) []redis.Cmder {
	return slices.DeleteFunc(slices.Clone(cmds), func(cmd redis.Cmder) bool { return !f(cmd) })
}

func all(cmds []redis.Cmder, f func(redis.Cmder) bool) bool {
	return !slices.ContainsFunc(cmds, func(cmd redis.Cmder) bool { return !f(cmd) })
}

// reachedNoServer is for errors that keep back all of one server's commands. An earlier try may have
// been run, but only where go-redis itself was about to repeat it.
func reachedNoServer(cmd redis.Cmder) bool {
	err := cmd.Err()
	if errors.As(err, new(unconnected)) {
		return true
	}
	if op := new(net.OpError); errors.As(err, &op) {
		return op.Op == "dial"
	}
	return errors.Is(err, redis.ErrPoolTimeout) || errors.Is(err, redis.ErrPoolExhausted) || redis.IsAuthError(err) || redis.IsMaxClientsError(err)
}

// refused is for errors that a server gives to single commands in place of running them. Sending only those again would change their order.
func refused(cmd redis.Cmder) bool {
	err := cmd.Err()
	if redis.IsReadOnlyError(err) || redis.IsLoadingError(err) || redis.IsMasterDownError(err) {
		return true
	}
	// A script may write first, and then answer with one of these.
	isScript := strings.HasPrefix(cmd.Name(), "eval") || strings.HasPrefix(cmd.Name(), "fcall")
	return !isScript && (redis.IsPermissionError(err) || redis.IsClusterDownError(err) || redis.HasErrorPrefix(err, "BUSY "))
}
