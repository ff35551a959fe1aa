package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
)

var roles = []string{"cell", "relay", "ledger", "controller"}

func (r *run) writeTables(out io.Writer) {
	phases := r.phases()
	r.writePhases(out, phases)
	r.writeTails(out, phases)
	r.writeRequests(out)
	r.writeByStolenTime(out)
	r.writeMachines(out)
	r.writeProcesses(out)
}

func header(out io.Writer, names ...string) {
	fmt.Fprintf(out, "\n| %s |\n|%s\n", strings.Join(names, " | "), strings.Repeat("---|", len(names)))
}

func row(out io.Writer, cells ...string) { fmt.Fprintf(out, "| %s |\n", strings.Join(cells, " | ")) }

func millis(d time.Duration) string {
	if d == never {
		return "never"
	}
	return fmt.Sprintf("%.1f", d.Seconds()*1e3)
}

func percent(share float64) string { return fmt.Sprintf("%.1f", 100*share) }

const shareNames = "user, kernel, interrupts, disk, stolen, idle, %"

func shares(u usage) string {
	var all []string
	for c := range idle + 1 {
		all = append(all, percent(u.share(c)))
	}
	return strings.Join(all, ", ")
}

// until is when a share of the machines had finished a phase, or the load's end if they never did.
func (r *run) until(p phase, share float64) time.Duration {
	if p.at(share) == never {
		return r.duration()
	}
	return p.start + p.at(share)
}

func (r *run) writePhases(out io.Writer, phases []phase) {
	header(out, "Phase", "From, s", "Half, ms", "90%, ms", "Last, ms", "Cells up to the 90%: "+shareNames, "Relays")
	for _, p := range phases {
		end := r.until(p, 0.9)
		row(out, p.name, fmt.Sprint(p.start.Seconds()), millis(p.at(0.5)), millis(p.at(0.9)), millis(p.at(1)),
			shares(r.used(r.withRole("cell"), raw.Treated, p.start, end)), shares(r.used(r.withRole("relay"), raw.Treated, p.start, end)))
	}
}

// writeTails sets the last tenth of each phase's machines beside the others, over the whole phase.
func (r *run) writeTails(out io.Writer, phases []phase) {
	header(out, "Phase", "Machines", "Their busy, stolen, queued, %", "Their relays'", "Relays")
	trouble := func(p phase, machines []*machine) string {
		if len(machines) == 0 {
			return ""
		}
		u := r.used(machines, raw.Treated, p.start, r.until(p, 1))
		return percent(u.share(user)+u.share(kernel)+u.share(interrupts)) + ", " + percent(u.share(stolen)) + ", " + percent(u.perSecond(queued))
	}
	for _, p := range phases {
		cut := rank(len(p.finishes), 0.9) + 1
		for _, group := range [][]finish{p.finishes[:cut], p.finishes[cut:]} {
			var own, relays []*machine
			distinct := map[*machine]bool{}
			for _, f := range group {
				if own = append(own, f.machine); f.relay != nil {
					relays, distinct[f.relay] = append(relays, f.relay), true
				}
			}
			row(out, p.name, fmt.Sprint(len(group)), trouble(p, own), trouble(p, relays), fmt.Sprint(len(distinct)))
		}
	}
}

// writeRequests gives the mean parts of the requests around the median, and of the slowest hundredth.
func (r *run) writeRequests(out io.Writer) {
	header(out, "Requests", "Quantile, ms", "Mean, ms", "Baseline's work", "Late sending and pick-up", "The rest", "The same requests in the control", "Attempted, %")
	inControl := map[uint64]time.Duration{}
	var acknowledged []time.Duration
	for _, arm := range arms {
		var all []request
		for _, m := range r.machines {
			all = append(all, m.requests[arm]...)
		}
		slices.SortFunc(all, byLatency)
		if arm == raw.Control {
			for _, q := range all {
				inControl[q.id] = q.latency
			}
		}
		at := func(share float64) int { return rank(len(all), share) }
		writeParts(out, fmt.Sprintf("%s, typical", arm), all[at(0.5)].latency, all[at(0.45):at(0.55)+1], inControl)
		writeParts(out, fmt.Sprintf("%s, slowest 1%%", arm), all[at(0.99)].latency, all[at(0.99):], inControl)
		if arm == raw.Treated {
			slices.SortFunc(all, func(a, b request) int { return cmp.Compare(a.work, b.work) })
			row(out, "baseline's work alone, median and p99", millis(all[at(0.5)].work)+", "+millis(all[at(0.99)].work))
		}
	}
	for _, m := range r.machines {
		acknowledged = append(acknowledged, m.acknowledged...)
	}
	if slices.Sort(acknowledged); len(acknowledged) > 0 {
		row(out, "a record, median and p99", millis(acknowledged[rank(len(acknowledged), 0.5)])+", "+millis(acknowledged[rank(len(acknowledged), 0.99)]))
	}
}

func writeParts(out io.Writer, name string, quantile time.Duration, requests []request, inControl map[uint64]time.Duration) {
	var latency, work, lag, control time.Duration
	for _, q := range requests {
		latency, work, lag, control = latency+q.latency, work+q.work, lag+q.lag, control+inControl[q.id]
	}
	n, attempted := time.Duration(len(requests)), count(requests, func(q request) bool { return q.attempted })
	row(out, name, millis(quantile), millis(latency/n), millis(work/n), millis(lag/n), millis((latency-work-lag)/n), millis(control/n), percent(attempted/float64(n)))
}

// writeByStolenTime sorts the cells' requests by how much the hypervisor took from their machine in their 2 s.
func (r *run) writeByStolenTime(out io.Writer) {
	const step = 2 * time.Second
	bounds := []float64{0.02, 0.1, 0.3, 0.5, 1}
	header(out, "Half", "Stolen, up to %", "Requests", "Median, ms", "p99, ms", "Attempted, %", "Enhanced, %", "Failed")
	for _, arm := range arms {
		groups := make([][]request, len(bounds))
		for _, m := range r.withRole("cell") {
			var groupOf []int
			for at := time.Duration(0); at <= r.duration(); at += step {
				group, _ := slices.BinarySearch(bounds, r.used([]*machine{m}, arm, at, at+step).share(stolen))
				groupOf = append(groupOf, group)
			}
			for _, q := range m.requests[arm] {
				group := groupOf[q.at/step]
				groups[group] = append(groups[group], q)
			}
		}
		for i, all := range groups {
			if len(all) == 0 {
				continue
			}
			slices.SortFunc(all, byLatency)
			n := float64(len(all))
			row(out, string(arm), percent(bounds[i]), fmt.Sprint(len(all)), millis(all[rank(len(all), 0.5)].latency), millis(all[rank(len(all), 0.99)].latency),
				percent(count(all, func(q request) bool { return q.attempted })/n), percent(count(all, func(q request) bool { return q.enhanced })/n),
				fmt.Sprintf("%.0f", count(all, func(q request) bool { return q.failed })))
		}
	}
}

func byLatency(a, b request) int { return cmp.Compare(a.latency, b.latency) }

func count(requests []request, is func(request) bool) (n float64) {
	for _, q := range requests {
		if is(q) {
			n++
		}
	}
	return n
}

func (r *run) writeMachines(out io.Writer) {
	header(out, "Machines", "Half", "Under load: "+shareNames, "A thread waits for a core, %", "MB/s sent by each")
	for _, role := range roles {
		for _, arm := range arms {
			if machines := r.withRole(role); len(machines) > 0 {
				u := r.used(machines, arm, 0, r.duration())
				row(out, fmt.Sprint(len(machines), " ", role), string(arm), shares(u), percent(u.perSecond(queued)), fmt.Sprintf("%.1f", u.perSecond(bytesSent)/1e6))
			}
		}
	}
}

func (r *run) writeProcesses(out io.Writer) {
	header(out, "Processes", "Cores, control", "Cores, treated")
	cores := map[raw.Arm]map[string]float64{raw.Control: {}, raw.Treated: {}}
	for _, m := range r.machines {
		for arm, kinds := range m.cores {
			for kind, used := range kinds {
				cores[arm][kind] += used
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(cores[raw.Treated])) {
		row(out, kind, fmt.Sprintf("%.1f", cores[raw.Control][kind]), fmt.Sprintf("%.1f", cores[raw.Treated][kind]))
	}
}
