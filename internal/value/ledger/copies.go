package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

// Restores can give an hour several kept tallies, and records besides. A kept tally has no IDs, so it
// can be added only to what has none of its clients. This file picks one copy of each client's requests.

// An hourCopy is a kept tally, or the sum of an hour's records.
type hourCopy struct {
	tallyHead
	// clients is nil unless it lists them all. The copy may then have anyone's requests.
	clients clients
}

// copyOf takes the tally of an hour, or those of its parts.
func (t *tallier) copyOf(ctx context.Context, heads ...tallyHead) (c hourCopy, err error) {
	err = t.eachTally(ctx, heads, func(h tallyHead, u *unpacked) error {
		h.Facts += c.Facts
		c.tallyHead = h
		return c.clients.merge(u.clients)
	})
	if c.clients.facts() != c.Facts {
		c.clients = nil
	}
	return c, err
}

func (c hourCopy) mayHave(source uint64) bool { return c.clients == nil || c.clients[source] > 0 }

// sharedWith is how many of c's facts the other may have too.
func (c hourCopy) sharedWith(other hourCopy) (shared uint64) {
	if c.clients == nil {
		return c.Facts
	}
	for source, facts := range c.clients {
		if other.mayHave(source) {
			shared += facts
		}
	}
	return shared
}

// within reports whether the other has as much of each of c's clients.
func (c hourCopy) within(other hourCopy) bool {
	for source, facts := range c.clients {
		if other.clients != nil && other.clients[source] < facts {
			return false
		}
	}
	return c.Facts <= other.Facts
}

// A choice says what stands for an hour.
type choice struct {
	// counted are those of the kept tallies that do. The records stand for all other clients.
	kept, counted []hourCopy
	records       hourCopy
	// displaced is how many of the records' facts are left out for them.
	displaced uint64
	// rivals says that what is left out may have something that the rest lacks.
	rivals bool
}

// choose prefers the larger of two copies that share a client, since the later copy of an hour has more.
func (t *tallier) choose(ctx context.Context, kept, records []tallyHead) (c choice, err error) {
	if len(kept) == 1 && len(records) == 0 { // As nearly always, so nothing need be read.
		alone := []hourCopy{{tallyHead: kept[0]}}
		return choice{kept: alone, counted: alone}, nil
	}
	c.records, err = t.copyOf(ctx, records...)
	for _, h := range kept {
		own, bad := t.copyOf(ctx, h)
		c.kept, err = append(c.kept, own), errors.Join(err, bad)
	}
	slices.SortStableFunc(c.kept, func(a, b hourCopy) int { return cmp.Compare(b.Facts, a.Facts) })
	for _, own := range c.kept {
		shared := c.records.sharedWith(own)
		if slices.ContainsFunc(c.counted, func(larger hourCopy) bool { return own.sharedWith(larger) > 0 }) {
			c.rivals = c.rivals || !slices.ContainsFunc(c.counted, own.within)
		} else if c.rivals = c.rivals || shared > 0 && shared != own.Facts; own.Facts > shared {
			c.counted, c.displaced = append(c.counted, own), c.displaced+shared
		}
	}
	return c, err
}

// otherRecords returns the tally of the records that count, if any do. It reads them again if only some do.
func (t *tallier) otherRecords(ctx context.Context, c *choice) ([]tallyHead, error) {
	switch c.displaced {
	case c.records.Facts:
		return nil, nil
	case 0:
		return []tallyHead{c.records.tallyHead}, nil
	}
	others, hour := *t, c.records.Hour
	others.without = c.counted
	from, to := t.span(hour)
	d, err := others.remake(ctx, from, to, endOfTime)
	t.fresh[hour] = d.encode(tallyHead{Hour: hour})
	return []tallyHead{t.fresh[hour].tallyHead}, err
}

// take removes the head of an hour, or those of its parts, and returns them.
func (heads tallyHeads) take(hour int64) (taken []tallyHead) {
	take := func(number int64) {
		if h, ok := heads[number]; ok {
			taken = append(taken, h)
			delete(heads, number)
		}
	}
	take(hour)
	for part := fine.number(hourly.start(hour)); fine.start(part) < hourly.start(hour+1); part++ {
		take(part)
	}
	return taken
}

// withKept returns the heads that stand for a period, given those of its records, which it changes.
func (t *tallier) withKept(ctx context.Context, records tallyHeads, since, until int64, report *ledgerclient.Report) (heads []tallyHead, err error) {
	kept, err := readKept(t.db)
	if err != nil {
		return nil, err
	}
	for hour := range kept {
		from, to := hourly.start(hour), hourly.start(hour+1)
		if to <= since || from >= until {
			continue
		}
		own := records.take(hour)
		c, err := t.choose(ctx, kept[hour], own)
		if from < since || to > until {
			if slices.ContainsFunc(c.counted, func(k hourCopy) bool { return c.records.sharedWith(k) == 0 }) {
				report.SplitHours++
			}
		} else if err == nil && len(c.counted) > 0 {
			report.KeptHours++
			own, err = t.otherRecords(ctx, &c)
			own = append(own, headsOf(c.counted)...)
		}
		if err != nil {
			return nil, err
		}
		if heads = append(heads, own...); c.rivals {
			report.RivalHours++
		}
	}
	return slices.AppendSeq(heads, maps.Values(records)), nil
}

func headsOf(copies []hourCopy) (heads []tallyHead) {
	for _, c := range copies {
		heads = append(heads, c.tallyHead)
	}
	return heads
}
