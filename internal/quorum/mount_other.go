//go:build !linux

package quorum

func isMountRoot(string) bool { return false }
