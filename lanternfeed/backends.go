package lanternfeed

import "time"

// Backends describes the feature hosts and the model servers. The zero value is gated
// feature hosts, of which a request reads one, and replicas that run each call by itself.
type Backends struct {
	FeatureHosts FeatureHosts
	// FanOut splits every feature stage evenly over all the shards.
	FanOut bool
	// Batch, if its Max is set, makes replicas model servers that have no gate of their own.
	Batch Batch
}

func (b Backends) fansOutToGates() bool { return b.FanOut && b.FeatureHosts == Gated }

// FeatureHosts says what runs on the feature shards.
type FeatureHosts uint8

// The kinds of feature host.
const (
	Gated       FeatureHosts = iota
	Store                    // no gate, like Redis; Ebb is told of it
	HiddenStore              // the same, but Ebb is not told
)

// Batch describes a model server. A free core starts a batch when Max calls wait,
// or the oldest has waited for Wait. A batch costs Fixed plus its calls' costs.
type Batch struct {
	Max         int
	Fixed, Wait time.Duration
}

// Slots is what `ebb proxy --slots` should be for a server with so many cores: one batch runs on each while the next fills.
func (b Batch) Slots(cores int) int { return 2 * b.Max * cores }
