package harm

import "math"

type plan struct {
	Cut
	// These are shares of the requests: those that want it now, in the last second, and in the last several.
	wanted, lately, usual float64
	// allowed is the dose that other trials leave it now, and allowedLately that of the last seconds.
	allowed, allowedLately float64
	seen, unheard          float64
	apart                  bool
	// settles is the slices for which it is still new, once it has its whole level.
	settles float64
}

// Cut is a plan's level, and why. It is what a successor needs to go on.
type Cut struct {
	Plan, Version string
	Level         float64
	// Harmful is the level that was last convicted, or zero if the plan is only new. Floor is what that verdict left it.
	Harmful, Floor float64
	// Strikes counts its convictions since it was last whole.
	Strikes int
	// Rest is the slices until it grows again, and Climb those that it then takes to add Harmful.
	Rest, Climb float64
	// Evidence is one sentence.
	Evidence string
}

// sound is false for what no trial could have saved, which includes any NaN.
func (c *Cut) sound() bool {
	within := func(x, least, most float64) bool { return x >= least && x <= most }
	return within(c.Level, leastLevel, 1) && within(c.Floor, 0, c.Level) && within(c.Harmful, 0, 1) && within(c.Rest, -1, longestWait) &&
		(c.Strikes == 0 && c.Harmful == 0 || c.Strikes > 0 && within(c.Climb, 1, longestWait))
}

// follow takes a slice's demand. It is a new plan's work that grows gradually, so its level falls as prices admit more requests.
// Only a scope that paces starts does that, or two would each take the rise out.
func (p *plan) follow(paces bool) {
	before := p.usual
	p.lately += max(0.2, 1/(p.seen+1)) * (p.wanted - p.lately)
	p.usual = max(p.usual+(p.lately-p.usual)/(6*second), p.lately/1.15)
	if p.settles--; p.Strikes == 0 && p.Level < 1 {
		p.settles = settleTakes
	}
	if paces && p.Strikes == 0 && p.settles > 0 && before > 0 && p.usual > before {
		p.Level = max(p.Level*before/p.usual, min(p.Level, firstLevel))
	}
}

// convict leaves a plan some share of its level. It was found to harm at the share hold.
func (p *plan) convict(share, hold, patience float64, evidence string) {
	if share < mildShare { // A mild relapse does too little harm to be worth a longer wait.
		patience *= math.Exp2(float64(min(p.Strikes, mostDoublings)))
	}
	p.Harmful, p.Level, p.Evidence = max(p.Level*hold, leastLevel), max(p.Level*share, leastLevel), evidence
	p.Floor = p.Level
	p.Strikes, p.Rest, p.Climb = p.Strikes+1, firstRest*patience, firstClimb*patience
}

// retreat takes back growth at a hint that the harm has returned. The verdict has allowed that much, and no more.
func (p *plan) retreat() {
	if p.Strikes > 0 && p.Rest <= 0 {
		p.Level, p.Rest = max(p.Level/2, p.Floor), p.Climb/3
	}
}

// grow takes a slice. Only one in which the plan is wanted shows anything.
func (p *plan) grow(pace float64, doubted bool) {
	switch {
	case p.Rest > 0:
		p.Rest--
	case p.Strikes == 0 && p.settles > 0 && pace < 0:
		p.Level = max(p.Level*(1+pace/startTakes), leastLevel)
	case doubted || p.unheard > second:
	case p.Level < 1.25*p.Harmful:
		p.Level += p.Harmful / p.Climb
	case p.Strikes > 0:
		p.Level *= math.Exp2(pastDoublings / p.Climb)
	default:
		p.Level += max(pace, 0) / startTakes * min(4*p.Level/firstLevel, 1)
	}
	if p.Level >= 1 {
		p.Cut = Cut{Plan: p.Plan, Version: p.Version, Level: 1}
	}
}
