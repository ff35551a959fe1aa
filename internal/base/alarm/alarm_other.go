//go:build !linux

package alarm

import "time"

// An Alarm does nothing where Go's poller takes a precise timeout.
type Alarm struct{}

// Set is as on Linux.
func Set(time.Duration) *Alarm { return nil }

// Stop is as on Linux.
func (*Alarm) Stop() {}
