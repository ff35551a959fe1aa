package dispatch

import "github.com/cenkalti/backoff/v5"

// Redials returns the pauses before one gate is dialed again.
func Redials() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstRedial, Multiplier: 2, MaxInterval: lastRedial}
}
