package main

import (
	"fmt"
	"maps"
	"slices"
)

// promised is what a request's calls of Record add up to.
type promised struct {
	// outcome is the first that was sent. A client sends another only after an acknowledgement.
	outcome float64
	// acknowledged is when a call first returned nil, or zero.
	acknowledged instant
}

func (h history) promised() (byRequest map[uint64]promised, calls, failed int) {
	byRequest = map[uint64]promised{}
	for _, r := range all(h, func(p *process) []record { return p.records }) {
		p, known := byRequest[r.ID]
		if !known {
			p.outcome = r.Outcome
		}
		if calls++; r.Error != "" {
			failed++
		} else if p.acknowledged == 0 {
			p.acknowledged = r.End
		}
		byRequest[r.ID] = p
	}
	return byRequest, calls, failed
}

// durability: every node has each acknowledged outcome once, any other at most once, and nothing else.
func durability(h history) finding {
	f := finding{promise: "durability"}
	promises, calls, failed := h.promised()
	enhanced := map[uint64]bool{}
	for _, r := range h.replies() {
		enhanced[r.ID] = r.Label == "enhanced"
	}
	nodes := all(h, func(p *process) []readback { return p.readbacks })
	var first map[uint64]row
	for _, node := range nodes {
		held, assignments := map[uint64]row{}, map[string]bool{}
		for _, r := range node.Rows {
			id := requestOf(r.Outcome)
			p, sent := promises[id]
			switch _, again := held[id]; {
			case again || assignments[r.Assignment]:
				f.breach("%s counts request %d twice", node.Node, id)
			case !sent || r.Outcome != p.outcome:
				f.breach("%s has the outcome %v, which is not the first of any request", node.Node, r.Outcome)
			case r.Delivered != enhanced[id]:
				f.breach("%s has the wrong label for request %d", node.Node, id)
			}
			held[id], assignments[r.Assignment] = r, true
		}
		f.trials = 0
		for id, p := range promises {
			if p.acknowledged == 0 {
				continue
			}
			f.trials++
			if _, ok := held[id]; !ok {
				f.breach("%s lacks request %d, acknowledged at %v", node.Node, id, p.acknowledged)
			}
		}
		if first == nil {
			first = held
		} else if !maps.Equal(first, held) {
			f.breach("%s and %s differ", nodes[0].Node, node.Node)
		}
	}
	f.evidence = fmt.Sprintf("%d acknowledged outcomes sought on %d nodes; %d of %d calls ended unacknowledged", f.trials, len(nodes), failed, calls)
	return f
}

// freshReads: a node that answers a read has as many outcomes as were acknowledged before it began.
func freshReads(h history) finding {
	f := finding{promise: "fresh reads"}
	promises, _, _ := h.promised()
	var acknowledged []instant
	for _, p := range promises {
		if p.acknowledged != 0 {
			acknowledged = append(acknowledged, p.acknowledged)
		}
	}
	slices.Sort(acknowledged)
	for _, c := range all(h, func(p *process) []count { return p.counts }) {
		due, _ := slices.BinarySearch(acknowledged, c.Began.add(-clockSkew))
		if f.trials++; c.Outcomes < due {
			f.breach("at %v %s answered with %d outcomes, after %d were acknowledged", c.Began, c.Node, c.Outcomes, due)
		}
	}
	f.evidence = fmt.Sprintf("%d reads of single nodes", f.trials)
	return f
}
