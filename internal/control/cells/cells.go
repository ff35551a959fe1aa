// Package cells cuts the gates and clients that name no cell into cells. It does
// no I/O and reads no clock.
//
// The leader places gates with a Former for each zone. A gate's cells are then part of its record,
// so relays agree on them as they do on the rest of the directory, and the next leader
// starts from them. Each relay places its own clients, and evens out the cells' demand
// when the leader's Turns say that it may. See journal/forming-cells.md.
package cells

import (
	"math"
	"strconv"
	"strings"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// Gates is the most gates that a cell should have, and cellLoad the most cores that dispatching for it should
	// take. A cell with under half of both is too small. Larger ones harvest little more.
	Gates, cellLoad = 100, 0.5
	// Cells grow to mostGates and mostLoad rather than have fewer than leastGates gates, among which
	// pools split badly, or have more than fewDispatchers of them share a gate.
	mostGates, mostLoad = 300, 1.0
	leastGates          = 25
	fewDispatchers      = 4

	// MaxDispatchers is the most cells that ever share a gate. Further cells go without.
	MaxDispatchers = 64
	// Max is the most cells that are formed in one zone.
	Max = 4096
	// MaxZones is the most zones that get cells of their own. The gates of further ones count as stating none.
	MaxZones = 16
	// MaxZoneCells is the most cells that one gate is in, in all zones together.
	MaxZoneCells = 3 * MaxDispatchers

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

// NameIn is Name for a cell of a zone, which may be "".
func NameIn(zone string, number uint32) string {
	if zone == "" {
		return Name(number)
	}
	return Prefix + strconv.FormatUint(uint64(number), 10) + "@" + zone
}

// Parse undoes NameIn. For a user's name it reports false.
func Parse(name string) (zone string, number uint32, formed bool) {
	rest, formed := strings.CutPrefix(name, Prefix)
	digits, zone, _ := strings.Cut(rest, "@")
	if n, err := strconv.ParseUint(digits, 10, 32); formed && err == nil && n < Max {
		return zone, uint32(n), true
	}
	return "", 0, name == ""
}

// numbersIn returns the cells of one zone that a record lists.
func numbersIn(zone string, r *ebbv1.GateRecord) (numbers []uint32) {
	if zone == "" {
		return r.GetCells()
	}
	for _, name := range r.GetZoneCells() {
		if in, number, _ := Parse(name); in == zone {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// bounds returns the fewest and the most cells for a fleet, whose smallest pool or
// shard has smallest of its gates. Between them there is no reason to change the number.
func bounds(load float64, gates, smallest int) (fewest, most int) {
	load = min(load, Max)
	size := max(gates, int(load/cellLoad*Gates))
	limit := min(max(min(fewDispatchers*smallest, gates/leastGates), ceilDiv(gates, mostGates), int(math.Ceil(load/mostLoad))), Max)
	fewest = min(ceilDiv(size, Gates), limit)
	return fewest, min(max(size/(Gates/2), fewest), limit)
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }
