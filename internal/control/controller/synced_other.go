//go:build !linux

package controller

func clockIsSynced() bool { return false }
