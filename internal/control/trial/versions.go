package trial

import (
	"slices"
	"strings"

	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// followed is what a Runner's owner has said of a plan.
type followed struct {
	version string
	idle    bool
}

// Follow says which version of a plan runs from now on. It starts from saved, or as a new plan if that is nil.
// Slices are read late, so those of another version then count for nothing.
func (r *Runner) Follow(plan, version string, saved *pb.TrialCut) {
	r.Forget(plan)
	r.plans[plan] = &followed{version: version}
	if saved != nil {
		r.Restore([]*pb.TrialCut{saved})
	}
}

// Follows reports whether Follow was last called for that version of a plan.
func (r *Runner) Follows(plan, version string) bool {
	return r.plans[plan] != nil && r.plans[plan].version == version
}

// Forget drops a plan and its level.
func (r *Runner) Forget(plan string) {
	delete(r.plans, plan)
	r.trial.Forget(plan)
	r.publish()
}

// SetIdle says whether a followed plan's attempts end before they do any work. Its level does not rise meanwhile, since they show nothing.
func (r *Runner) SetIdle(plan string, idle bool) {
	if p := r.plans[plan]; p != nil {
		p.idle = idle
	}
}

// Level returns what Follow would need to bring a version back, or nil if that is not the trial's.
func (r *Runner) Level(plan, version string) *pb.TrialCut {
	all := r.Save()
	if i := slices.IndexFunc(all, func(c *pb.TrialCut) bool { return c.Plan == plan && VersionOf(c) == version }); i >= 0 {
		return all[i]
	}
	return nil
}

// VersionOf returns the version that a level is for, as the configuration has it.
func VersionOf(c *pb.TrialCut) string { return strings.TrimPrefix(c.Version, "@") }

// Verdicts is Convicted, with what a successor needs to go on with each.
func (r *Runner) Verdicts() []*pb.CutStatus {
	all, levels := r.Convicted(), r.Save()
	for _, c := range all {
		c.Level = levels[slices.IndexFunc(levels, func(l *pb.TrialCut) bool { return l.Plan == c.Plan })]
		c.Version, c.Level.Evidence = c.Level.Version, ""
	}
	return all
}

func (r *Runner) counts(p *pb.SlicePlan) bool {
	f := r.plans[p.Plan]
	return p.Wanted > 0 && (f == nil || f.version == p.Version && !f.idle)
}

// Covers reports whether nearly all of a report's requests obey trials. Clients of version 0.5 do not, and its relays drop the slices.
func Covers(r *pb.ClientReport) bool { return 10*r.GetInTrials() >= 9*r.GetRequests() }

// isSmall reports whether an endpoint has under a fifth of a slice's requests.
func isSmall(e *pb.SliceEndpoint, in *pb.SliceReport) bool {
	count, _, _ := meter.LogSums(e.Times)
	return 5*(count+float64(e.Failed)) < float64(in.Requests)
}
