//go:build !unix

package owncpu

import "time"

// Used is not read here.
func Used() time.Duration { return 0 }
