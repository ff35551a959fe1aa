package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/status"
)

// ErrAmbiguous means that a list of addresses does not say which cluster is meant.
var ErrAmbiguous = errors.New("these addresses do not show which cluster is meant, so give its id with --cluster or EBB_CLUSTER")

// ErrRequired refuses a process that has no id, in a cluster whose members have all been given it.
var ErrRequired = errors.New("this cluster requires its id: give it with --cluster or EBB_CLUSTER (`ebb id --server ADDR` prints it, given one member's address)")

// A Claim is what one server says of its cluster.
type Claim struct {
	// ID is zero if the server belongs to no cluster.
	ID ID
	// Present and Former are the addresses that the cluster has, and those that it has given up.
	Present, Former []string
	// RequiresID makes [Sole] fail with [ErrRequired] if this is the cluster that it finds.
	RequiresID bool
}

// Sole is the rule for a process that has not been told its cluster's id. It returns the one cluster that has, or has had,
// every one of addrs, and the address that spoke for it. An address that answers and belongs to no cluster is left out.
// If all that answer are like that, and they name the others, the id is zero. Ask must return once its context ends.
func Sole(ctx context.Context, addrs []string, ask func(context.Context, string) (Claim, error)) (id ID, from string, err error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arriving := make(chan answer, len(addrs))
	for _, addr := range addrs {
		asking.Go(func() {
			claim, err := ask(ctx, addr)
			arriving <- answer{claim, addr, err}
		})
	}
	var heard answers
	for range addrs {
		heard = append(heard, <-arriving)
		// A cluster that is at all the addresses now leaves no room for another, so a hung server delays nobody.
		if found := heard.covering(addrs, false); len(found) == 1 && !heard.dissent(found[0].ID) {
			return found[0].verdict()
		}
	}
	if found := heard.covering(addrs, true); len(found) == 1 {
		return found[0].verdict()
	}
	return heard.undecided(addrs)
}

type answer struct {
	Claim
	addr string
	err  error
}

func (a answer) verdict() (id ID, from string, err error) {
	if a.RequiresID {
		return ID{}, "", fmt.Errorf("%s: %w", a.addr, ErrRequired)
	}
	return a.ID, a.addr, nil
}

type answers []answer

func (heard answers) dissent(id ID) bool {
	return slices.ContainsFunc(heard, func(a answer) bool { return a.ID.Differs(id) })
}

// covering returns one answer for each cluster that accounts for all of addrs.
func (heard answers) covering(addrs []string, withFormer bool) (found answers) {
	for _, candidate := range heard {
		if !candidate.ID.Known() || slices.ContainsFunc(found, func(a answer) bool { return !a.ID.Differs(candidate.ID) }) {
			continue
		}
		var covered []string
		for _, a := range heard {
			if a.ID.Matches(candidate.ID) {
				if covered = append(append(covered, a.addr), a.Present...); withFormer {
					covered = append(covered, a.Former...)
				}
			} else if a.err == nil && !a.ID.Known() {
				covered = append(covered, a.addr)
			}
		}
		if includes(covered, addrs) {
			found = append(found, candidate)
		}
	}
	return found
}

func includes(list, addrs []string) bool {
	return !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(list, addr) })
}

func (heard answers) undecided(addrs []string) (id ID, from string, err error) {
	slices.SortFunc(heard, func(a, b answer) int { return cmp.Compare(a.addr, b.addr) })
	var lines strings.Builder
	var named []string // by the servers that belong to no cluster
	for _, a := range heard {
		switch {
		case a.err != nil:
			fmt.Fprintf(&lines, "\n  %s: %s", a.addr, status.Convert(a.err).Message())
		case a.ID.Known():
			fmt.Fprintf(&lines, "\n  %s: belongs to %v", a.addr, a.ID)
			err = ErrAmbiguous
		default:
			fmt.Fprintf(&lines, "\n  %s: belongs to no cluster", a.addr)
			from, named = cmp.Or(from, a.addr), append(append(named, a.addr), a.Present...)
		}
	}
	if err == nil && includes(named, addrs) {
		return ID{}, from, nil
	}
	return ID{}, "", fmt.Errorf("%w:%s", cmp.Or(err, errors.New("none of its servers answers")), lines.String())
}

// Joined returns addrs, and then those of more that it lacks.
func Joined(addrs, more []string) []string {
	return slices.Concat(addrs, slices.DeleteFunc(slices.Clone(more), func(addr string) bool { return slices.Contains(addrs, addr) }))
}
