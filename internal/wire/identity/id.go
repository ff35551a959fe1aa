// Package identity names clusters, and keeps calls from reaching the wrong one.
//
// A cluster's id gives the name and the size of its two Raft groups. Both are fixed when the cluster is
// created. Addresses only say where to look, since another cluster may be given one that is no longer used.
package identity

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The two Raft groups of a cluster.
const (
	Controller = "controller"
	Ledger     = "ledger"
)

// Group identifies one Raft group. The zero value means that it is not known.
type Group struct {
	Name uint64
	Size int
}

// NewGroup draws a name for a group of the given size.
func NewGroup(size int) Group {
	var b [8]byte
	_, _ = rand.Read(b[:]) // It never fails.
	return Group{binary.LittleEndian.Uint64(b[:]) | 1, size}
}

// Of returns the group that a node belongs to. Its name is the number of its first history,
// so a group that an earlier version created has one too.
func Of(s *pb.QuorumStatus) Group {
	g := Group{s.GetCluster(), len(s.GetRoster().GetSeats())}
	if g.Name == 0 || g.Size == 0 {
		return Group{}
	}
	if forks := s.GetForks(); len(forks) > 0 {
		g.Name = forks[0].GetParent()
	}
	return g
}

// Generation rises with each override or rebuild of a node's group. It is at least the time of the latest, since
// a node that was away has not counted the others': of two that were made unaware of each other, the later wins.
func Generation(s *pb.QuorumStatus) (generation uint64) {
	for _, fork := range s.GetForks() {
		generation = max(generation+1, fork.GetUnixMs())
	}
	return generation
}

// Known reports whether g is not the zero value.
func (g Group) Known() bool { return g != Group{} }

// Differs reports whether g and h are known to be different groups.
func (g Group) Differs(h Group) bool { return g.Known() && h.Known() && g != h }

func (g Group) String() string { return fmt.Sprintf("%d-%016x", g.Size, g.Name) }

// ID identifies a cluster. A half is zero if the cluster lacks that group, or if it is not known yet.
type ID struct{ Controller, Ledger Group }

// Half returns an id in which only the named group is known.
func Half(group string, g Group) ID {
	if group == Controller {
		return ID{Controller: g}
	}
	return ID{Ledger: g}
}

// Group returns the half for [Controller] or [Ledger].
func (id ID) Group(group string) Group {
	if group == Controller {
		return id.Controller
	}
	return id.Ledger
}

// Known reports whether either half is.
func (id ID) Known() bool { return id != ID{} }

// Differs reports whether the ids are known to be those of different clusters.
func (id ID) Differs(other ID) bool {
	return id.Controller.Differs(other.Controller) || id.Ledger.Differs(other.Ledger)
}

// Matches reports whether the ids are known to be those of one cluster.
func (id ID) Matches(other ID) bool {
	return !id.Differs(other) && (id.Controller.Known() && other.Controller.Known() || id.Ledger.Known() && other.Ledger.Known())
}

// Or fills in the halves that id lacks from other.
func (id ID) Or(other ID) ID {
	return ID{cmp.Or(id.Controller, other.Controller), cmp.Or(id.Ledger, other.Ledger)}
}

// String returns the text that [Parse] reads.
func (id ID) String() string {
	var halves []string
	if id.Controller.Known() {
		halves = append(halves, "c"+id.Controller.String())
	}
	if id.Ledger.Known() {
		halves = append(halves, "l"+id.Ledger.String())
	}
	return strings.Join(halves, "-")
}

const groupPattern = `([1-5]-[0-9a-f]{16})`

var idPattern = regexp.MustCompile(`^(?:c` + groupPattern + `-)?(?:l` + groupPattern + `-)?$`)

// Parse reads an id, in either case and with any space around it. The empty string gives the zero ID.
func Parse(text string) (ID, error) {
	if text = strings.TrimSpace(text); text == "" {
		return ID{}, nil
	}
	halves := idPattern.FindStringSubmatch(strings.ToLower(text) + "-")
	if halves == nil || slices.ContainsFunc(halves[1:], func(half string) bool { return half != "" && !parseGroup(half).Known() }) {
		return ID{}, fmt.Errorf("%q is not a cluster's id, which looks like c3-6f1c09a2b7d4e853-l3-0b92e5c7a1f8346d; `ebb id` prints it", text)
	}
	return ID{parseGroup(halves[1]), parseGroup(halves[2])}, nil
}

// parseGroup gives the zero Group for anything that String does not return for a known one.
func parseGroup(text string) (g Group) {
	size, name, _ := strings.Cut(text, "-")
	g.Size, _ = strconv.Atoi(size)
	if g.Name, _ = strconv.ParseUint(name, 16, 64); g.Name == 0 || g.Size <= 0 {
		return Group{}
	}
	return g
}
