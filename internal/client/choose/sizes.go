package choose

import "math"

// SizeClasses is the number of classes of size. The class 0 is for work of unknown size.
const SizeClasses = 26

const classOfOne = 11

// SizeClass is equal for sizes from one power of four up to the next.
func SizeClass(size float64) int {
	_, power := math.Frexp(size)
	return min(max((power-1)>>1+classOfOne, 1), SizeClasses-1)
}

// SizeOfClass is the least size in a class, and 1 for the class 0.
func SizeOfClass(class int) float64 {
	if class == 0 {
		return 1
	}
	return math.Ldexp(1, 2*(class-classOfOne))
}

// surcharge is how much more than its size says the plan costs for a request, as a multiple of that.
func (p *plan) surcharge(size float64) float64 {
	for _, s := range p.terms.Surcharges {
		if int(s.SizeClass) == SizeClass(size) && s.Extra > 0 {
			return s.Extra
		}
	}
	return 0
}

// Charged is the size that a request pays for if it gets a plan.
func (b *Bid) Charged(plan int) float64 { return b.Size * (1 + b.Options[plan].surcharge) }

// queued is the value to tell the dispatcher, which sets it against the size as stated. It includes
// the luck of a wide dither, or the dispatcher would refuse what only that luck had let pay its price.
func (o *Option) queued() float64 { return o.Value * (1 + max(o.luck, 0)) / (1 + o.surcharge) }
