package harm

import (
	"math"
	"slices"
)

// pay charges for the work that a slice's test was expected to lose.
func (t *Trial) pay(p *Phase) {
	var lost, wanted float64
	for _, each := range t.work.plans {
		lost, wanted = lost+each.lately*(each.Level-(1-p.Off-p.Apart/2)*p.dose(allOn, each.Plan)), wanted+each.lately
	}
	t.purse = min(t.purse+falseVerdicts, mostPurse)
	t.credit = min(t.credit+creditRate-max(ratio(lost, wanted), 0), mostCredit)
	t.tired += (max(ratio(lost, wanted), 0) - t.tired) / tiredFor
	t.broke = t.credit <= 0 || t.broke && t.credit < 2*second
}

// design is the phase that suits the present doubt.
func (t *Trial) design(now *Phase) Phase {
	p := Phase{Length: 1, Off: t.cfg.Routine}
	if t.cfg.Breaker && !t.broke && !t.yields && t.work.starting() && t.readsTrends() {
		p.Off = startOff
	}
	doubt := t.worst.most()
	for i, test := range tests {
		from, settles := test.from, t.worst.doubt[i]
		if now.Off > t.cfg.Routine && now.Length == int64(test.length) {
			from *= goesOn
		}
		if slices.ContainsFunc(t.work.plans, func(p *plan) bool { return p.Strikes > 0 && p.Rest <= 0 }) {
			from *= goesOn
		} else {
			from += (test.tiredFrom - from) * min(t.tired/mostTired, 1)
		}
		if t.broke || t.yields || settles < from || settles < settlesMost*doubt && !t.hold.seeks() {
			continue
		}
		p.Length, p.Off = int64(test.length), test.off
		if p.Length == 1 && t.worst.size > gross/2 && doubt > 0.5 && (t.hold.near || t.hold.forLatency == 1) {
			p.Off = grossOff
		}
		if !t.cfg.Breaker && doubt < gentleUnder {
			p.Off /= 2
		}
		unsure := func(guilt float64) bool { return guilt > 0.1 && guilt < sure }
		if p.Length == 1 && doubt > apartFrom && t.hold.forLatency == 1 && slices.ContainsFunc(t.worst.guilt, unsure) {
			p.Apart = (1 - p.Off) * apartShare
		}
		break
	}
	if t.breaker.open {
		p = Phase{Length: 1, Off: 1}
	}
	held := t.hold.share()
	if p.Length > rampSlices && !t.hold.seeks() { // It opens from low by itself.
		held = t.hold.forLoss
	}
	for _, each := range t.work.plans {
		share := math.Exp2(math.Round(stepsInOctave*math.Log2(each.Level*held)) / stepsInOctave)
		if each.Rest > 0 && each.Level <= leastLevel { // Even one request may be too much.
			share = 0
		}
		p.Plans = append(p.Plans, Level{Plan: each.Plan, Share: share, Idle: share < 1 && each.Strikes == 0 && each.unheard > idleAfter})
	}
	return p
}

// plan adds a phase if the design has changed. A long turn is cut short only for what cannot wait, since that forfeits its bets.
func (t *Trial) plan(next int64, convicted bool) (changed bool) {
	phases := t.schedule.Phases
	last := &phases[len(phases)-1]
	want := t.design(last)
	if want.Length == last.Length && want.Off == last.Off && want.Apart == last.Apart && slices.Equal(want.Plans, last.Plans) {
		return false
	}
	if urgent := convicted || t.breaker.open || t.hold.seeks() || want.Off == t.cfg.Routine; !urgent && last.turn(next) != next {
		// The next call may come as much later as this one did, and would then be too late for the turn's end.
		end := last.turn(next) + last.Length
		if end >= next+t.stride {
			return false
		}
		next = end
	}
	want.From = next
	for len(phases) > 1 && phases[1].From <= t.slice+1 {
		phases = phases[1:]
	}
	t.schedule.Phases = append(slices.DeleteFunc(slices.Clone(phases), func(p Phase) bool { return p.From >= next }), want)
	return true
}
