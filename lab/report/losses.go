package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
)

// shownLoss is the least share of the harvest that is listed for people.
const shownLoss = 0.0005

// Losses is the missing harvest by cause. The shares add up to 1 minus the harvest.
type Losses map[string]Number

// Loss is one entry of Losses.
type Loss struct {
	Cause string
	Share Number
}

// Sorted lists the losses, the largest first.
func (l Losses) Sorted() (all []Loss) {
	for _, cause := range slices.Sorted(maps.Keys(l)) {
		all = append(all, Loss{cause, l[cause]})
	}
	slices.SortStableFunc(all, func(a, b Loss) int { return cmp.Compare(b.Share, a.Share) })
	return all
}

// Shown leaves the negligible ones out of Sorted.
func (l Losses) Shown() []Loss {
	return slices.DeleteFunc(l.Sorted(), func(loss Loss) bool { return math.Abs(float64(loss.Share)) < shownLoss })
}

// String lists the losses in a line.
func (l Losses) String() string {
	var each []string
	for _, loss := range l.Shown() {
		each = append(each, loss.Cause+" "+Show("%.3f", loss.Share))
	}
	return strings.Join(each, "; ")
}

var (
	lossMeanings = map[string]string{
		"request_wrong_plan": "Enhanced requests for which another plan, or leaving the cores to other requests, was worth more.",
		"machine":            "Spare time that went to baseline's own calls and to the kernel.",
		"unused_cap":         "Room under the cap that no enhanced reply used.",
		"broken_promise":     "Value that was delivered, and does not count.",
		"other":              "Work on a dearer kind of host than it needed, batches that were not full, and rounding.",
	}
	lossKinds = map[string]string{
		"idle": "Spare time of the %s that nothing used.", "wasted": "Extra work on the %s that reached no reply.",
		"calls": "What extra calls cost the %s beyond their work.", "request": "Requests that were worth a plan, and ended with the reason %s.",
	}
)

// Meaning says what the cause stands for.
func (l Loss) Meaning() string {
	kind, of, _ := strings.Cut(l.Cause, "_")
	if of == "serving" {
		of = "serving hosts"
	}
	return cmp.Or(lossMeanings[l.Cause], strings.Replace(lossKinds[kind], "%s", of, 1))
}

// Refusal is the requests of one reason for which no extra work was begun. Each figure is a share of all requests.
type Refusal struct {
	Reason string `json:"reason"`
	Share  Number `json:"share"`
	// Idle is those for which, each taken alone, idle cores could have finished a plan in time.
	Idle Number `json:"idle"`
	// IdleTogether is those that could all have had one, with no idle time used twice.
	IdleTogether Number `json:"idle_together"`
}

func (r *Report) showRefusals() string {
	var together Number
	var reasons []string
	for _, refusal := range r.Refusals {
		if together += refusal.IdleTogether; refusal.Idle >= shownLoss {
			reasons = append(reasons, refusal.Reason+" "+percent(refusal.Idle)+" / "+percent(refusal.IdleTogether))
		}
	}
	return strings.Join(append([]string{percent(r.IdleWhileRefusing) + " of requests, and there was room for " + percent(together)}, reasons...), "; ")
}
