// Package mono is the clock that leases and cutoffs are counted on. It never
// steps, and on Linux it keeps running while the machine is suspended, so a
// lease cannot outlive a pause.
package mono

import "time"

// Time is an instant in nanoseconds from an arbitrary origin. Instants from
// different processes cannot be compared.
type Time int64

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
