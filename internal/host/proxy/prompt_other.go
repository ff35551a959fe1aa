//go:build !linux

package proxy

// WakePromptly does something only on Linux.
func WakePromptly() {}
