package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
)

// WholeShards reports whether the group is made of whole shards, and not of single members.
func (g Group) WholeShards() bool {
	return g.Pool == Feature && g.Count == 0 && g.Zone == "" && g.Cells == 0
}

// card is what a group draws at a time: a single member, or all of a shard's hosts.
type card struct {
	members []int
	cell    int
}

// drawGroups deals a pool's groups from shuffled decks, and no member twice.
// Whole shards go first, and then the groups that have the fewest cells to draw from.
func (f *Fleet) drawGroups(pool Pool, rng *rand.Rand) error {
	groups := f.Scenario.Groups
	var ofShards, ofMembers []string
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if g := groups[name]; g.Pool == pool && g.WholeShards() {
			ofShards = append(ofShards, name)
		} else if g.Pool == pool {
			ofMembers = append(ofMembers, name)
		}
	}
	slices.SortStableFunc(ofMembers, func(a, b string) int { return cmp.Compare(len(f.cellsOf(groups[a])), len(f.cellsOf(groups[b]))) })
	taken := map[int]bool{}
	if len(ofShards) > 0 {
		if err := f.deal(ofShards, f.shardDeck(rng), taken); err != nil {
			return err
		}
	}
	return f.deal(ofMembers, f.memberDeck(pool, rng), taken)
}

// cellsOf lists the cells that a group draws from.
func (f *Fleet) cellsOf(g Group) (cells []int) {
	for c, cell := range f.Cells {
		if (g.Zone == "" || f.Zones[cell.Zone].Name == g.Zone) && (g.Cells == 0 || len(cells) < g.Cells) {
			cells = append(cells, c)
		}
	}
	return cells
}

func (f *Fleet) deal(names []string, deck []card, taken map[int]bool) error {
	for i, name := range names {
		g := f.Scenario.Groups[name]
		cells := f.cellsOf(g)
		if len(cells) < g.Cells {
			return fmt.Errorf("groups.%s.cells: %d hosts give it %d cells to draw from, not %d", name, f.Shape.Hosts, len(cells), g.Cells)
		}
		cards := slices.DeleteFunc(slices.Clone(deck), func(c card) bool { return !slices.Contains(cells, c.cell) })
		size := len(cards)
		cards = slices.DeleteFunc(cards, func(c card) bool { return taken[c.members[0]] })
		// A fraction gives way, so that each later group of the same cells gets its least.
		spare := len(cards)
		for _, later := range names[i+1:] {
			if l := f.Scenario.Groups[later]; slices.Equal(f.cellsOf(l), cells) {
				spare -= max(1, l.Count)
			}
		}
		if spare < max(1, g.Count) {
			return fmt.Errorf("groups.%s: %d hosts leave it %d members of the %s pool to draw from, too few for the pool's groups", name, f.Shape.Hosts, size, g.Pool)
		}
		var drawn []int
		for _, c := range cards[:cmp.Or(g.Count, min(portion(g.Fraction, size), spare))] {
			drawn = append(drawn, c.members...)
		}
		slices.Sort(drawn)
		for _, m := range drawn {
			taken[m] = true
		}
		f.enroll(name, drawn)
	}
	return nil
}

// portion is a fraction of a count, and at least one.
func portion(fraction float64, of int) int { return max(1, int(math.Round(fraction*float64(of)))) }

func (f *Fleet) enroll(group string, members []int) {
	g := f.Scenario.Groups[group]
	if g.Pool == Clients {
		f.Members[group] = Members{Clients: members}
		return
	}
	f.Members[group] = Members{Hosts: members}
	for _, h := range members {
		f.Hosts[h].Speed = g.Speed
	}
}

func (f *Fleet) shardDeck(rng *rand.Rand) []card {
	deck := make([]card, f.Shards)
	for i, shard := range rng.Perm(f.Shards) {
		for _, zone := range f.Zones {
			deck[i].members = append(deck[i].members, zone.Shards[shard]...)
		}
	}
	return deck
}

// memberDeck takes members from the cells in turn, so that a group is spread evenly over them.
func (f *Fleet) memberDeck(pool Pool, rng *rand.Rand) []card {
	var rounds [][]card
	for _, c := range rng.Perm(len(f.Cells)) {
		cell := f.Cells[c]
		members := map[Pool][]int{Serving: cell.Serving, Feature: cell.Feature, Opportunistic: cell.Opportunistic, Clients: cell.Clients}[pool]
		for round, i := range rng.Perm(len(members)) {
			if round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], card{members[i : i+1], c})
		}
	}
	return slices.Concat(rounds...)
}
