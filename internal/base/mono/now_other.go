//go:build !linux

package mono

import "time"

var origin = time.Now().Add(-time.Hour)

// Now reads Go's monotonic clock, which may stop during suspend.
func Now() Time { return Time(time.Since(origin)) }

// Quick is Now, which has no cheaper form here.
func Quick() Time { return Now() }
