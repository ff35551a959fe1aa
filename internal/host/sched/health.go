package sched

import "github.com/lanternfeed/ebb/internal/base/mono"

// health pools all clients' complaints. One client sees too few calls to judge a gate. They are kept
// by plan, since the fault may be the plan's: while another does well here, only that plan rests.
type health struct {
	gate  record // of the complaints that name no plan
	plans map[string]*record
}

type record struct {
	blamed              float64
	servedAt, restUntil mono.Time
}

func (h *health) of(plan string) *record {
	if plan == "" {
		return &h.gate
	}
	if h.plans[plan] == nil {
		if h.plans == nil || len(h.plans) >= maxPlans {
			h.plans = map[string]*record{}
		}
		h.plans[plan] = new(record)
	}
	return h.plans[plan]
}

func (h *health) served(now mono.Time, plan string) {
	r := h.of(plan)
	r.blamed, r.servedAt = r.blamed*blameDecay, now
	if r != &h.gate {
		h.gate.blamed *= blameDecay
	}
}

func (h *health) blame(now mono.Time, plan string) {
	r := h.of(plan)
	if r.blamed += (1 - r.blamed) * blameGain; r.blamed <= blameLimit {
		return
	}
	r.restUntil = now.Add(blameRest)
	for _, other := range h.plans {
		if other.blamed < blameGain/2 && other.servedAt != 0 && now.Sub(other.servedAt) < soundFor {
			return
		}
	}
	h.gate.restUntil = r.restUntil
}

func (h *health) resting(now mono.Time) bool { return now < h.gate.restUntil }

func (h *health) shuns(now mono.Time, plan string) bool {
	r := h.plans[plan]
	return r != nil && now < r.restUntil
}
