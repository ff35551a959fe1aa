package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
)

type checkCmd struct {
	Dir string `arg:"" type:"existingdir" help:"A folder with the history files of every machine, at any depth."`
	limits
}

type limits struct {
	capFlag
	Grace     time.Duration `default:"250ms" help:"How much longer a takeover, or a gate's work on a request, may take on a busy machine."`
	HoldGrace time.Duration `default:"25ms" help:"How long a reply may leave after a timer that was set for its deadline."`
}

func (c *checkCmd) Run() error {
	h, err := load(c.Dir)
	if err != nil {
		return err
	}
	return summarize(os.Stdout, c.check(h))
}

// finding is the verdict on one promise.
type finding struct {
	promise string
	// trials is how often the history put the promise to the test. With none, it proves nothing.
	trials   int
	evidence string
	breaches []string
}

func (f *finding) breach(format string, args ...any) {
	f.breaches = append(f.breaches, fmt.Sprintf(format, args...))
}

func (f *finding) verdict() string {
	switch {
	case len(f.breaches) > 0:
		return "BROKEN"
	case f.trials == 0:
		return "UNTESTED"
	}
	return "kept"
}

func (l limits) check(h history) []finding {
	return []finding{
		l.noFailures(h), purity(h), splitPlans(h), decay(h), l.underCap(h), stopHolds(h),
		durability(h), freshReads(h), oneLeader(h), recovery(h), l.takeover(h), l.noLateWork(h),
	}
}

// summarize prints the findings, and fails unless every promise was tested and kept.
func summarize(w io.Writer, findings []finding) error {
	const shown = 5
	var err error
	for _, f := range findings {
		fmt.Fprintf(w, "%-8s  %-11s  %s\n", f.verdict(), f.promise, f.evidence)
		for _, breach := range f.breaches[:min(shown, len(f.breaches))] {
			fmt.Fprintf(w, "          %s\n", breach)
		}
		if len(f.breaches) > shown {
			fmt.Fprintf(w, "          and %d more\n", len(f.breaches)-shown)
		}
		if f.verdict() != "kept" {
			err = errors.New("a promise was broken or not tested")
		}
	}
	return err
}

func (h history) replies() []reply { return all(h, func(p *process) []reply { return p.replies }) }
func (h history) runs() []run      { return all(h, func(p *process) []run { return p.runs }) }

// ran is the length of a span, less the process's stalls in it.
func (p *process) ran(in span) time.Duration {
	length := in.To.sub(in.From)
	for _, s := range p.stalls {
		length -= max(0, min(s.To, in.To).sub(max(s.From, in.From)))
	}
	return length
}

// noFailures: each request got one reply, with no error, and was not held past its deadline.
func (l limits) noFailures(h history) finding {
	f := finding{promise: "no failures"}
	var longest time.Duration
	for _, p := range h {
		answered := map[uint64]int{}
		for _, r := range p.replies {
			answered[r.ID]++
			if r.Error != "" {
				f.breach("request %d failed: %s", r.ID, r.Error)
			}
			longest = max(longest, p.ran(span{r.BaselineDone, r.End}))
			if over := p.ran(span{max(r.BaselineDone, r.Start.add(deadline), r.Woke), r.End}); over > l.HoldGrace {
				f.breach("request %d was held %v past its deadline", r.ID, over)
			}
		}
		if len(p.replies) > 0 && len(p.sent) == 0 {
			f.breach("%s does not say what it sent: the client crashed, or is still running", p.name)
		}
		for _, s := range p.sent {
			for id := s.First; id <= s.Last; id++ {
				if f.trials++; answered[id] != 1 {
					f.breach("request %d got %d replies", id, answered[id])
				}
			}
		}
	}
	f.evidence = fmt.Sprintf("%d requests; a finished baseline was held for at most %v", f.trials, longest.Round(time.Millisecond))
	return f
}

// purity: each reply is exactly what its label says, gates finished all of an enhanced one, and no shard ran another's part.
func purity(h history) finding {
	f := finding{promise: "purity"}
	type stageOf struct {
		id    uint64
		stage string
	}
	finished := map[stageOf]uint{} // A bit for each item.
	for _, r := range h.runs() {
		if strings.HasPrefix(r.Stage, shardedStage) && r.Stage != onShard(shardedStage, shardOf(r.ID)) {
			f.breach("request %d is of shard %s, but ran %s", r.ID, shardOf(r.ID), r.Stage)
		}
		if r.Finished {
			finished[stageOf{r.ID, r.Stage}] |= 1<<r.High - 1<<r.Low
		}
	}
	dropped, plans := 0, map[string]int{}
	for _, r := range h.replies() {
		want := wholeStage(r.ID, "baseline")
		switch stages := stagesOf[r.Plan]; {
		case r.Label == "enhanced" && stages != nil:
			f.trials++
			plans[r.Plan]++
			for _, stage := range stages {
				stage = onShard(stage, shardOf(r.ID))
				if want += wholeStage(r.ID, stage); finished[stageOf{r.ID, stage}] != 1<<items-1 {
					f.breach("request %d is enhanced, but no gates finished its %s stage", r.ID, stage)
				}
			}
		case r.Label != "baseline":
			f.breach("request %d has the label %q and the plan %q", r.ID, r.Label, r.Plan)
		case r.Plan != "":
			dropped++
		}
		if r.Value != want {
			f.breach("request %d is labeled %s, but is %d and not %d", r.ID, r.Label, r.Value, want)
		}
	}
	f.evidence = fmt.Sprintf("%d enhanced replies, %d of them chained; %d other attempts were dropped", f.trials, plans[chainedPlan], dropped)
	return f
}

// splitPlans: purity was put to the test on plans that ran in several parts.
func splitPlans(h history) finding {
	f := finding{promise: "split plans"}
	split := map[uint64]bool{}
	for _, r := range h.runs() {
		split[r.ID] = split[r.ID] || r.High-r.Low < items
	}
	for _, r := range h.replies() {
		if r.Label == "enhanced" && split[r.ID] {
			f.trials++
		}
	}
	f.evidence = fmt.Sprintf("%d of the enhanced replies ran in several parts", f.trials)
	return f
}

// recovery: once the faults have ended, each client is enhanced again within its last requests.
func recovery(h history) finding {
	const last = 10 * time.Second
	f := finding{promise: "recovery"}
	for _, p := range h {
		if len(p.replies) == 0 {
			continue
		}
		f.trials++
		since := slices.MaxFunc(p.replies, func(a, b reply) int { return cmp.Compare(a.End, b.End) }).End.add(-last)
		if !slices.ContainsFunc(p.replies, func(r reply) bool { return r.Label == "enhanced" && r.End > since }) {
			f.breach("%s had no enhanced reply after %v", p.name, since)
		}
	}
	f.evidence = fmt.Sprintf("%d clients, in their last %v", f.trials, last)
	return f
}

// oneLeader: no two nodes of a group led in the same term.
func oneLeader(h history) finding {
	f := finding{promise: "one leader"}
	seen, terms := map[leader]string{}, map[string]int{}
	for _, l := range all(h, func(p *process) []leader { return p.leaders }) {
		f.trials++
		term := leader{Group: l.Group, Term: l.Term}
		if node, known := seen[term]; !known {
			seen[term] = l.Node
			terms[l.Group]++
		} else if node != l.Node {
			f.breach("%s and %s both led the %s in term %d", node, l.Node, l.Group, l.Term)
		}
	}
	f.evidence = fmt.Sprintf("the controller was led in %d terms and the ledger in %d", terms["controller"], terms["ledger"])
	return f
}
