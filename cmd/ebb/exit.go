package main

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	exitFailed   = 1
	exitBadInput = 2
)

// exitError is an error with an exit status of its own. With no cause, nothing is printed: the
// command has already said what happened.
type exitError struct {
	code  int
	cause error
}

func (e exitError) Error() string {
	if e.cause == nil {
		return ""
	}
	return e.cause.Error()
}

func (e exitError) Unwrap() error { return e.cause }

// ExitCode is also how errors from other packages choose their status.
func (e exitError) ExitCode() int { return e.code }

// badInput marks err as the caller's mistake.
func badInput(err error) error { return exitError{code: exitBadInput, cause: err} }

func exitCode(err error) int {
	var coded interface{ ExitCode() int }
	switch {
	case errors.As(err, &coded):
		return coded.ExitCode()
	case status.Code(err) == codes.InvalidArgument, status.Code(err) == codes.NotFound:
		return exitBadInput
	default:
		return exitFailed
	}
}
