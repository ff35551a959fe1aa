//go:build !linux

package fault

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func awaitPoll(at mono.Time) { time.Sleep(at.Sub(mono.Now())) }
