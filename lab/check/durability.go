package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

const (
	// All but one in lateOneIn records must be acknowledged within ackLimit of the
	// ledger being healthy.
	ackLimit  = 30 * time.Second
	lateOneIn = 1000

	unacknowledged time.Duration = math.MaxInt64
	maxLedgerNodes               = 16
)

// records is what became of a run's outcomes.
type records struct {
	report.Records
	nodes int
	// harm describes the records that were lost or duplicated.
	harm sample
}

// outcome is one record, however often it was sent.
type outcome struct {
	sent, acked time.Duration
	value       float32
	duplicated  bool
	// held has a bit for each node that has the record, and intact for each that
	// has its value right.
	held, intact uint16
}

// source is the outcomes of one signer of tokens. Rows come in runs from few
// sources, so this stays in cache where one table of all records would not.
type source struct {
	client    int
	positions map[uint64]int32
	outcomes  []outcome
}

func (s *source) find(seq uint64) *outcome {
	if s != nil {
		if i, ok := s.positions[seq]; ok {
			return &s.outcomes[i]
		}
	}
	return nil
}

func (p *pair) examineRecords(halves []*half) error {
	for _, h := range halves {
		if h.everTreats() {
			found, err := readRecords(h.Recording, h.actual)
			if err != nil {
				return err
			}
			p.records.add(found)
		}
	}
	return nil
}

func (r *records) add(other records) {
	r.Sent += other.Sent
	r.Acknowledged += other.Acknowledged
	r.Lost += other.Lost
	r.Duplicated += other.Duplicated
	r.Late += other.Late
	r.nodes = other.nodes
	r.harm.add(other.harm)
}

func readRecords(run *raw.Recording, timeline scenario.Timeline) (records, error) {
	found := records{nodes: run.Run.LedgerNodes}
	sources := map[uint64]*source{}
	err := run.Records.Each(func(r *raw.Record) {
		s := sources[r.ID.Source]
		if s == nil {
			s = &source{client: trace.ClientOf(r.Request), positions: map[uint64]int32{}}
			sources[r.ID.Source] = s
		}
		o := s.find(r.ID.Seq)
		if o == nil {
			s.positions[r.ID.Seq] = int32(len(s.outcomes))
			s.outcomes = append(s.outcomes, outcome{sent: r.Sent, acked: unacknowledged, value: float32(r.Outcome)})
			o = &s.outcomes[len(s.outcomes)-1]
		}
		if o.sent = min(o.sent, r.Sent); r.Status == raw.OK {
			o.acked = min(o.acked, r.Done)
		}
	})
	if err != nil {
		return found, err
	}
	if len(sources) > 0 && (found.nodes < 1 || found.nodes > maxLedgerNodes) {
		return found, fmt.Errorf("the run has records, and %d ledger nodes; it may have 1 to %d", found.nodes, maxLedgerNodes)
	}
	err = run.ReadBacks.Each(func(r *raw.ReadBack) {
		if o := sources[r.ID.Source].find(r.ID.Seq); o != nil && r.Node >= 0 && r.Node < found.nodes {
			node := uint16(1) << r.Node
			o.duplicated, o.held = o.duplicated || o.held&node != 0, o.held|node
			if float32(r.Outcome) == o.value {
				o.intact |= node
			}
		}
	})
	outages := timeline.Outages()
	for _, name := range slices.Sorted(maps.Keys(sources)) {
		s := sources[name]
		sick := ledgerSickness(timeline, outages, s.client)
		for _, seq := range slices.Sorted(maps.Keys(s.positions)) {
			found.count(raw.RecordID{Source: name, Seq: seq}, s.find(seq), sick)
		}
	}
	return found, err
}

func (r *records) count(id raw.RecordID, o *outcome, sick []scenario.Outage) {
	r.Sent++
	due := o.sent + ackLimit
	for _, s := range sick {
		if s.Start < due {
			due = max(due, s.End+ackLimit)
		}
	}
	if o.acked > due {
		r.Late++
	}
	if o.duplicated {
		r.Duplicated++
		r.harm.note("record %016x-%d was read back twice from one node", id.Source, id.Seq)
	}
	if o.acked == unacknowledged {
		return
	}
	r.Acknowledged++
	for node := range r.nodes {
		if o.intact>>node&1 == 0 {
			r.Lost++
			r.harm.note("record %016x-%d, acknowledged at %.2f s, is missing or changed on node %d", id.Source, id.Seq, o.acked.Seconds(), node)
			return
		}
	}
}

// ledgerSickness lists, in order of start, when the ledger had a fault or the
// client could not reach it. Records need no controller.
func ledgerSickness(timeline scenario.Timeline, outages scenario.Outages, client int) []scenario.Outage {
	var sick []scenario.Outage
	for _, o := range timeline {
		roles := slices.Concat(o.On.Roles, o.Source.Roles, o.Dest.Roles)
		for _, server := range slices.Concat(o.On.Servers, o.Source.Servers, o.Dest.Servers) {
			roles = append(roles, server.Role)
		}
		if o.Kind != scenario.Clock && slices.ContainsFunc(roles, scenario.Role.IsLedger) {
			sick = append(sick, scenario.Outage{Start: o.Start, End: o.End})
		}
	}
	for _, o := range outages {
		if o.KeepsFromRelays(client) {
			sick = append(sick, o)
		}
	}
	slices.SortFunc(sick, func(a, b scenario.Outage) int { return cmp.Compare(a.Start, b.Start) })
	return sick
}

func (j *Judge) judgeDurability(r *report.Report) {
	var all records
	for _, p := range j.pairs {
		all.add(p.records)
	}
	harm := all.harm
	r.Records = all.Records
	switch n := report.Count; {
	case harm.count > 0:
		rule(r, report.Durability, report.Broken, "Of %s acknowledged records, %s were lost and %s duplicated. First, %s.", n(all.Acknowledged), n(all.Lost), n(all.Duplicated), harm.first)
	case all.Late*lateOneIn > all.Sent:
		rule(r, report.Durability, report.Broken, "%s of %s records were not acknowledged within 30 s of the ledger being healthy; the limit is 0.1%%.", n(all.Late), n(all.Sent))
	case all.Sent == 0:
		rule(r, report.Durability, report.NotExercised, "No records were sent.")
	case r.Mode == raw.Simulated:
		rule(r, report.Durability, report.NotExercised, "A simulation has no disks or Raft to lose records with. %s of %s reached its model of the ledger.", n(all.Acknowledged), n(all.Sent))
	default:
		rule(r, report.Durability, report.Hold, "%s of %s records were acknowledged, and each was read back once from every ledger node (%d).", n(all.Acknowledged), n(all.Sent), all.nodes)
	}
}
