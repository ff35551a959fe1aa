package choose

// mix is the splitmix64 finalizer. Sticky shares depend on it, so it must never change.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// hash is FNV-1a, which is the same in every process and version.
func hash(s string) uint64 {
	h := uint64(14695981039346656037)
	for i := range len(s) {
		h = (h ^ uint64(s[i])) * 1099511628211
	}
	return h
}

// Cohort puts the user in one of 65,536 groups, for good. Sticky shares are sets
// of cohorts. A request with no user falls in a random one.
func (in *Input) Cohort(rnd uint64) uint16 {
	if in.User == "" {
		return uint16(rnd)
	}
	return uint16(mix(hash(in.User)))
}

// inShare reports whether a cohort is in the sticky share named by salt. Shares
// with different salts are independent, and a share that grows keeps its members.
func inShare(cohort uint16, salt uint64, share float64) bool {
	return share >= 1 || share > 0 && unit(mix(salt+uint64(cohort))) < share
}

func unit(x uint64) float64 { return float64(int64(x>>11)) / (1 << 53) }

// dice stretches one random number into as many as a decision needs.
type dice uint64

func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	return mix(uint64(*d))
}

// roll is true with probability p.
func (d *dice) roll(p float64) bool { return p >= 1 || p > 0 && unit(d.next()) < p }
