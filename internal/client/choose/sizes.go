package choose

// surcharge is how much more than its size says the plan costs for a request, as a multiple of that. It is negative if that is less.
func (p *plan) surcharge(size float64) float64 { return max(p.charged.At(size)/size, leastCharged) - 1 }

// leastCharged is the least share of its size that a request pays for.
const leastCharged = 1e-12

// Charged is the size that a request pays for if it gets a plan.
func (b *Bid) Charged(plan int) float64 { return b.Size * (1 + b.Options[plan].surcharge) }

// queued is the value to tell the dispatcher. It includes the luck of a wide dither,
// or the dispatcher would refuse what only that luck had let pay its price.
func (o *Option) queued() float64 { return o.Value * (1 + max(o.luck, 0)) }
