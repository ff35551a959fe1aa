// Package cells cuts the gates and clients that name no cell into cells. It does
// no I/O and reads no clock.
//
// The leader places gates with a Former. A gate's cells are then part of its record,
// so relays agree on them as they do on the rest of the directory, and the next leader
// starts from them. Each relay places its own clients, and evens out the cells' demand
// when the leader's Turns say that it may. See journal/forming-cells.md.
package cells

import (
	"strconv"
	"strings"
)

const (
	// Cores is the most cores that a cell should have, and twice the fewest. They make
	// about a quarter of the calls that a dispatcher can pass on one core.
	Cores = 100
	// Cells grow up to fullCores rather than have fewer than leastGates gates, among which
	// pools split badly, or have more than fewDispatchers of them share a gate.
	fullCores      = 3 * Cores
	leastGates     = 25
	fewDispatchers = 4

	// MaxDispatchers is the most cells that ever share a gate. Further cells go without.
	MaxDispatchers = 64
	// Max is the most cells that are formed.
	Max = 4096

	// Prefix begins the names of formed cells, and so may not begin a user's.
	Prefix = "formed:"
)

// Name is what the formed cell with that number is called. The first has no name.
func Name(number uint32) string {
	if number == 0 {
		return ""
	}
	return Prefix + strconv.FormatUint(uint64(number), 10)
}

// Number undoes Name. It is zero for any other name.
func Number(name string) uint32 {
	digits, formed := strings.CutPrefix(name, Prefix)
	if number, err := strconv.ParseUint(digits, 10, 32); formed && err == nil {
		return uint32(number)
	}
	return 0
}

// bounds returns the fewest and the most cells for a fleet, whose smallest pool or
// shard has smallest of its gates. Between them there is no reason to change the number.
func bounds(cores, gates, smallest int) (fewest, most int) {
	limit := min(max(min(fewDispatchers*smallest, gates/leastGates), ceilDiv(cores, fullCores)), Max)
	fewest = min(ceilDiv(cores, Cores), limit)
	return fewest, min(max(cores/(Cores/2), fewest), limit)
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }
