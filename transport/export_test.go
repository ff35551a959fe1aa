package transport

import "time"

// Hasty returns c with d for its limit on HTTP/2 headers, and for the time between checks of a peer's certificate.
func (c Config) Hasty(d time.Duration) Config {
	c.haste = d
	return c
}
