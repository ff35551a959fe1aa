//go:build !linux

package transport

import "syscall"

const canUnwatch = false

func rawRead(uintptr, []byte) (int, syscall.Errno) { return 0, syscall.EINVAL }

func watchedRead(uintptr, []byte) (int, syscall.Errno) { return 0, syscall.EINVAL }

func rawWrite(uintptr, []byte) int { return 0 }

func rawWritev(uintptr, [][]byte) int { return 0 }
