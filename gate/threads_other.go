//go:build !linux

package gate

func yieldCore() {}
