//go:build !unix

package gate

import "time"

// processCPU is not read here, so a stall shows only by lasting much longer than baseline's calls do.
func processCPU() time.Duration { return 0 }
