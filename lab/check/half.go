package check

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// half is one run of a pair, with its events as they really happened.
type half struct {
	*raw.Recording
	fired   firings
	actual  scenario.Timeline
	outages scenario.Outages
	// arm is its part in the pair. Beside a bare run, the control plays both.
	arm raw.Arm
}

func (p *pair) readHalf(run *raw.Recording, arm raw.Arm) (*half, error) {
	fired, err := readFirings(run.Firings)
	h := &half{Recording: run, fired: fired, actual: fired.apply(p.timeline), arm: arm}
	h.outages = slices.Concat(h.actual, fired.lostMajorities(p.timeline)).Outages()
	return h, err
}

// treats reports whether a request that was scheduled at a time counts as treated in this half.
func (h *half) treats(at time.Duration) bool { return raw.Treats(h.arm, h.Run.Interleaved, at) }

// everTreats reports whether any does.
func (h *half) everTreats() bool { return h.arm == raw.Treated || h.Run.Interleaved }

func (h *half) requests() raw.Rows[raw.Request] { return h.Requests }

// splice gives the rows of the requests that are treated, or of those that are not.
// The halves of an interleaved pair each have every other second of both.
func splice(halves []*half, treated bool, rows func(*half) raw.Rows[raw.Request]) raw.Rows[raw.Request] {
	return func(each func(*raw.Request)) (err error) {
		for _, h := range halves {
			if h.Run.Interleaved || h.everTreats() == treated {
				err = errors.Join(err, rows(h).Each(func(r *raw.Request) {
					if h.treats(r.Scheduled) == treated {
						each(r)
					}
				}))
			}
		}
		return err
	}
}
