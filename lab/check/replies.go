package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// lagLimit is how late the rig itself may be with a request.
const lagLimit = time.Millisecond

// micros is a latency in microseconds.
type micros uint32

// never is the latency of a failure.
const never micros = math.MaxUint32

func toMicros(d time.Duration) micros { return micros(min(max(d.Microseconds(), 0), int64(never)-1)) }

func (m micros) millis() float64 {
	if m == never {
		return math.Inf(1)
	}
	return float64(m) / 1e3
}

// reply is what a run's row says of one request.
type reply struct {
	digest         uint64
	took, lastPart micros
	diverted       int32
	plan           scenario.Plan
	// reason is a position in replies.reasonNames.
	reason uint8
	// answered is set if a reply or an error came within the timeout.
	seen, answered bool
	// enhanced and baseline say what the label was. Both are false after a failure.
	enhanced, baseline   bool
	hasParts             bool
	sentLate, pickedLate bool
}

// replies is one run's rows, by position in the schedule.
type replies struct {
	rows     []reply
	failures failures
	// hosts holds those that baseline used, by position, where a row lists them and a group may need them.
	hosts map[int]raw.Hosts
	// overSplit counts replies of more parts than the scenario allows.
	overSplit int
	// reasons counts the SDK's reasons by attempted plan, after the warm-up.
	reasons [scenario.NumPlans]map[string]int
	// untried counts, by reason and second, the requests that attempted nothing.
	untried map[string][]int
	// reasonNames starts with the name for a request that failed, and then that for one that gave no reason.
	reasonNames []string
}

// sample counts offences and describes the first.
type sample struct {
	count int
	first string
}

func (s *sample) note(format string, args ...any) {
	if s.count++; s.count == 1 {
		s.first = fmt.Sprintf(format, args...)
	}
}

func (s *sample) add(other sample) {
	s.count, s.first = s.count+other.count, cmp.Or(s.first, other.first)
}

func (p *pair) readReplies(rows raw.Rows[raw.Request], arm raw.Arm) (*replies, error) {
	s := p.fleet.Scenario
	timeout, warm := s.Service.TimeoutMs.Duration(), s.WarmupS.Duration()
	rs := &replies{rows: make([]reply, len(p.arrivals)), hosts: map[int]raw.Hosts{}, untried: map[string][]int{}, reasonNames: []string{"failure", "unexplained"}}
	paused := len(p.timeline.Only(scenario.Steal)) > 0
	keepHosts := p.realFleet() && len(p.groupsInUse()) > 0
	counts := [scenario.NumPlans]map[string]*int{{}, {}, {}, {}}
	var foreign sample
	err := rows.Each(func(row *raw.Request) {
		i := p.position(row.ID)
		if i < 0 || p.arrivals[i].at != row.Scheduled || rs.rows[i].seen || row.Latency < 0 {
			foreign.note("request %d at %v, which took %v", row.ID, row.Scheduled, row.Latency)
			return
		}
		r := reply{seen: true, answered: row.Latency <= timeout, took: never, plan: row.Plan, sentLate: row.SendLag > lagLimit, pickedLate: row.PickupLag > lagLimit && (!row.Paused || !paused)}
		r.diverted = int32(row.Diverted)
		if keepHosts && row.Hosts != "" {
			rs.hosts[i] = raw.Hosts(strings.Clone(row.Hosts.String()))
		}
		switch {
		case !r.answered:
			p.unanswered(&rs.failures, i, true)
		case row.Status != raw.OK:
			rs.failures.note("request %d at %.1f s failed with %.120q", row.ID, row.Scheduled.Seconds(), row.Status)
		default:
			r.took, r.digest, r.enhanced, r.baseline = toMicros(row.Latency), row.Digest, row.Label == raw.Enhanced, row.Label == raw.Baseline
			r.hasParts, r.lastPart, r.reason = row.Parts > 0, toMicros(row.LastPart), rs.number(row.Reason)
		}
		if rs.rows[i] = r; r.enhanced && row.Parts > s.Service.MaxParallelParts {
			rs.overSplit++
		}
		if row.Reason != "" && row.Plan == scenario.Baseline {
			bySecond := rs.untried[row.Reason]
			if bySecond == nil {
				bySecond = make([]int, seconds(s))
				rs.untried[strings.Clone(row.Reason)] = bySecond
			}
			bySecond[row.Scheduled/time.Second]++
		}
		if row.Reason != "" && row.Scheduled >= warm {
			count := counts[row.Plan][row.Reason]
			if count == nil {
				count = new(int)
				counts[row.Plan][strings.Clone(row.Reason)] = count
			}
			*count++
		}
	})
	if err != nil {
		return nil, err
	}
	if foreign.count > 0 {
		return nil, fmt.Errorf("%s run: %d rows are repeated, have a negative latency or are not in the trace of seed %d, such as %s",
			arm, foreign.count, p.run.Seed, foreign.first)
	}
	for i := range rs.rows {
		if !rs.rows[i].seen {
			rs.rows[i].took = never
			p.unanswered(&rs.failures, i, false)
		}
	}
	for plan := range counts {
		rs.reasons[plan] = map[string]int{}
		for reason, count := range counts[plan] {
			rs.reasons[plan][reason] = *count
		}
	}
	return rs, nil
}

// number is a reason's position in reasonNames.
func (rs *replies) number(reason string) uint8 {
	i := slices.Index(rs.reasonNames, reason)
	switch {
	case i >= 0:
		return uint8(i)
	case reason == "" || len(rs.reasonNames) == math.MaxUint8:
		return 1
	}
	rs.reasonNames = append(rs.reasonNames, strings.Clone(reason))
	return uint8(len(rs.reasonNames) - 1)
}

func (rs *replies) latencies() []micros {
	took := make([]micros, len(rs.rows))
	for i := range rs.rows {
		took[i] = rs.rows[i].took
	}
	return took
}
