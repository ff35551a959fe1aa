package ranking

// TopK is the length of a ranking.
const TopK = 10

// Item is a scored candidate. Greater is better, with ties in score settled by id.
// Zero is no item, since every score is positive.
type Item uint64

// ID returns the candidate's id.
func (i Item) ID() uint32 { return uint32(i) }

// Score returns the candidate's score.
func (i Item) Score() uint32 { return uint32(i >> 32) }

// Ranking is the best of some scored candidates, with a trace of all of them.
// The zero value ranks nothing. Rankings can be compared with ==.
type Ranking struct {
	Top    [TopK]Item // best first
	Scored int        // how many candidates were scored
	Sum    uint64     // a checksum of every candidate and its score, in any order
}

// Merge adds the ranking of other candidates. The order of merging does not matter.
func (r *Ranking) Merge(other Ranking) {
	for _, item := range other.Top {
		if item <= r.Top[TopK-1] {
			break
		}
		r.insert(item)
	}
	r.Scored += other.Scored
	r.Sum += other.Sum
}

// insert requires that item beats the last of Top.
func (r *Ranking) insert(item Item) {
	i := TopK - 1
	for ; i > 0 && r.Top[i-1] < item; i-- {
		r.Top[i] = r.Top[i-1]
	}
	r.Top[i] = item
}

// Digest identifies the computation. It changes when any candidate is missing,
// repeated or scored otherwise, whether or not that candidate reached the top.
func (r Ranking) Digest() uint64 {
	d := Mix(r.Sum ^ Mix(uint64(r.Scored)))
	for _, item := range r.Top {
		d = Mix(d ^ uint64(item))
	}
	return d
}
