package token

// A request has at most MaxFeatures features, and each falls in one of FeatureBins bins.
const (
	MaxFeatures = 16
	FeatureBins = 16
	// FeaturesSize is the length of encoded Features.
	FeaturesSize = 18
)

// Features is what a token keeps of a request's features: the bin of each, and no name or value.
type Features struct {
	// Layout identifies the list of features that the request was binned by. It is zero if there are none.
	Layout uint32
	// Cuts has two bits for each feature: the low bits of how often its bins have been redrawn.
	Cuts uint32
	// Bins has four bits for each feature. Bin 0 means that the request lacks it.
	Bins uint64
	// Factor is how many times a typical request's uplift the features predicted, as a [Short]. Zero counts as 1.
	Factor uint16
}

// Bin returns the bin of the i'th feature.
func (f *Features) Bin(i int) int { return int(f.Bins >> (4 * i) % FeatureBins) }

// Cut returns the two bits of Cuts for the i'th feature.
func (f *Features) Cut(i int) uint32 { return f.Cuts >> (2 * i) % 4 }

// Predicted is Factor as a number.
func (f *Features) Predicted() float64 {
	if f.Factor == 0 {
		return 1
	}
	return Long(f.Factor)
}

// AppendTo appends FeaturesSize bytes to b.
func (f *Features) AppendTo(b []byte) []byte {
	return le.AppendUint16(le.AppendUint64(le.AppendUint32(le.AppendUint32(b, f.Layout), f.Cuts), f.Bins), f.Factor)
}

// ReadFeatures reads the first FeaturesSize bytes of b.
func ReadFeatures(b []byte) Features {
	return Features{Layout: le.Uint32(b), Cuts: le.Uint32(b[4:]), Bins: le.Uint64(b[8:]), Factor: le.Uint16(b[16:])}
}
