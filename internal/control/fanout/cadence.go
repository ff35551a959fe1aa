package fanout

import "time"

const (
	// ControllerSilence is six of a controller's standings. The connection is then
	// made afresh, as TCP takes minutes to notice that a machine has gone.
	ControllerSilence = 1500 * time.Millisecond
	// ReattachAfter is the pause before a controller is dialed again.
	ReattachAfter = 100 * time.Millisecond
)
