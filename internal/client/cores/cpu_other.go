//go:build !unix

package cores

import "time"

// processCPU is not measured here, so prices take baseline's use for zero. Turns still give way to it.
func processCPU() time.Duration { return 0 }
