//go:build !linux

package node

import "errors"

func (*node) runTwin() error { return errors.ErrUnsupported }
