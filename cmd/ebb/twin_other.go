//go:build !linux

package main

import "errors"

func (*twinCmd) Run() error { return badInput(errors.New("ebb twin needs Linux")) }
