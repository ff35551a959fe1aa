package harm

// A breaker stops all extra work for a moment when trouble is gross. It needs no evidence, so it has little time to spend.
type breaker struct {
	open        bool
	age, credit float64
	// peak is the worst trouble of the last opening, and excused the trouble that outlasted it.
	peak, excused float64
}

// advance takes a slice's worst trouble. It returns the peak of a trouble that has just ended while work was stopped, or zero.
// Trouble that outlasts an opening brings no other until it has doubled, or ended.
func (b *breaker) advance(trouble float64, drains bool) (cleared float64) {
	b.credit = min(b.credit+openRate, mostOpen)
	if !b.open {
		if b.excused = min(b.excused, trouble+gross/2); trouble == 0 {
			b.excused = max(b.excused-gross/second, 0)
		}
		b.open = trouble > 0 && trouble > b.excused+gross/2 && b.credit >= leastOpen
		b.age, b.peak = 0, trouble
		return 0
	}
	b.age, b.credit, b.peak = b.age+1, b.credit-1, max(b.peak, trouble)
	if b.open = trouble > 0 && b.credit > 0 && (b.age < leastOpen || drains); b.open {
		return 0
	}
	if b.excused = trouble; trouble == 0 && b.age >= takesHold {
		return b.peak
	}
	return 0
}
