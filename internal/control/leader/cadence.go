package leader

import "time"

// How often a controller in office does each duty.
const (
	ConfirmEvery   = 200 * time.Millisecond
	ThinkEvery     = 10 * time.Millisecond
	GatesEvery     = 20 * time.Millisecond
	SaveEvery      = 500 * time.Millisecond
	EstimatesEvery = time.Second
)

// What a controller sends to its relays unasked.
const (
	// StandingEvery is how often it says whether it leads.
	StandingEvery = 250 * time.Millisecond
	// NewsGap batches the news of a mass reclaim. The first of it goes at once.
	NewsGap = 2 * time.Millisecond
)
