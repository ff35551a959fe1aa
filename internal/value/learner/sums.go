package learner

import (
	"math"
	"math/bits"
	"time"

	"gonum.org/v1/gonum/floats"

	"github.com/lanternfeed/ebb/internal/value/token"
)

// A column stands for one bin of one feature. Sums leave out each feature's bin 0, which is whatever its others lack of the total.
const perFeature = token.FeatureBins

// columnsOf is how many columns it takes to reach the last feature that is present.
func columnsOf(bins uint64) int { return (bits.Len64(bins) + 3) / 4 * perFeature }

func grown[T any](list []T, n int) []T { return append(list, make([]T, max(n-len(list), 0))...) }

// Evidence is kept in windows with these half-lives. The longest is used, unless a shorter one contradicts it.
var halfLives = [...]time.Duration{30 * time.Second, 4 * time.Minute, 32 * time.Minute, 4 * time.Hour, 32 * time.Hour}

const (
	longest   = len(halfLives) - 1
	foldEvery = 2 * time.Second
	// A cell starts again once outcomes have become wildRatio times smaller. The old ones were wild, or in
	// other units, and their squares would drown the new ones for weeks.
	wildRatio = 30
)

func fade(elapsed time.Duration, window int) float64 {
	return math.Exp2(-elapsed.Seconds() / halfLives[window].Seconds())
}

type plan struct {
	Pairs pairs
	Cells map[cellKey]*cell
}

type cellKey struct{ Segment, Version string }

// forget makes it as if no request so far had had a feature.
func (p *plan) forget(feature int) {
	p.Pairs.forget(feature)
	for _, c := range p.Cells {
		c.each(func(s *sums) {
			if feature*perFeature < len(s.Bins) {
				clear(s.Bins[feature*perFeature:][:perFeature])
			}
		})
	}
}

type cell struct {
	Born, Folded, Used time.Duration
	Issued             int64   // of the latest token
	Widest             float64 // of the samples' ranges
	// Fresh waits for an outcome before it joins the windows, so that the time between batches does not read as no effect.
	Fresh   sums
	Windows [len(halfLives)]sums
}

type moment struct{ Effect, Reach float64 }

type sums struct {
	All  moment
	Bins []moment // by column
	// Predicted is All.Reach, with each request weighted by the factor that it was decided by.
	Predicted                    float64
	Noise, Overlap, OverlapDelay float64
	Answers                      float64
}

func (c *cell) each(visit func(*sums)) {
	visit(&c.Fresh)
	for i := range c.Windows {
		visit(&c.Windows[i])
	}
}

func (c *cell) add(now time.Duration, s *Sample, bins uint64) {
	if s.Range > 0 && c.Widest > wildRatio*s.Range {
		*c = cell{Born: now, Folded: now}
	}
	if math.IsInf(s.Range, 1) {
		c.Widest = max(c.Widest, math.Abs(s.Outcome))
	} else {
		c.Widest = max(c.Widest, s.Range)
	}
	f := &c.Fresh
	if now-c.Folded >= foldEvery && f.Answers > 0 {
		for i := range c.Windows {
			c.Windows[i].follow(fade(now-c.Folded, i), f)
		}
		*f, c.Folded = sums{Bins: f.Bins[:0]}, now
	}
	c.Used, c.Issued = now, max(c.Issued, s.Issued)
	f.All = moment{f.All.Effect + s.Effect, f.All.Reach + s.Reach}
	f.Predicted += s.Reach * s.Features.Predicted()
	f.Noise, f.Overlap, f.OverlapDelay = f.Noise+s.Noise, f.Overlap+s.Overlap, f.OverlapDelay+s.Overlap*s.Delay
	if s.Outcome != 0 {
		f.Answers++
	}
	f.Bins = grown(f.Bins, columnsOf(bins))
	for first := 0; bins != 0; first, bins = first+perFeature, bins/perFeature {
		if bin := int(bins % perFeature); bin != 0 {
			m := &f.Bins[first+bin]
			m.Effect, m.Reach = m.Effect+s.Effect, m.Reach+s.Reach
		}
	}
}

// follow keeps a share of s, and adds t.
func (s *sums) follow(keep float64, t *sums) {
	s.All = moment{keep*s.All.Effect + t.All.Effect, keep*s.All.Reach + t.All.Reach}
	s.Predicted, s.Noise, s.Answers = keep*s.Predicted+t.Predicted, keep*s.Noise+t.Noise, keep*s.Answers+t.Answers
	s.Overlap, s.OverlapDelay = keep*s.Overlap+t.Overlap, keep*s.OverlapDelay+t.OverlapDelay
	s.Bins, t.Bins = grown(s.Bins, len(t.Bins)), grown(t.Bins, len(s.Bins))
	for i, m := range t.Bins {
		s.Bins[i] = moment{keep*s.Bins[i].Effect + m.Effect, keep*s.Bins[i].Reach + m.Reach}
	}
}

// pairs counts how often two bins come together, so that features which say the same are not counted twice.
type pairs struct {
	Sums   []float64 // The lower triangle of a matrix, row by row.
	Weight float64
	Faded  time.Duration
	Count  uint // of the samples since then
}

// fullCount samples between two fadings count in full. Later ones are thinned, since each takes up to 136 additions.
const fullCount = 2048

func rowStart(column int) int { return column * (column + 1) / 2 }

func (p *pairs) add(now time.Duration, weight float64, bins uint64) {
	if weight == 0 {
		return
	}
	if now-p.Faded >= foldEvery {
		keep := fade(now-p.Faded, longest)
		floats.Scale(keep, p.Sums)
		p.Weight, p.Faded, p.Count = keep*p.Weight, now, 0
	}
	p.Count++
	stride := uint(1) << bits.Len(p.Count/fullCount)
	if p.Count%stride != 0 {
		return
	}
	weight *= float64(stride)
	p.Sums, p.Weight = grown(p.Sums, rowStart(columnsOf(bins))), p.Weight+weight
	columns := make([]int, 0, token.MaxFeatures)
	for first := 0; bins != 0; first, bins = first+perFeature, bins/perFeature {
		if bin := int(bins % perFeature); bin != 0 {
			columns = append(columns, first+bin)
			row := p.Sums[rowStart(first+bin):]
			for _, other := range columns {
				row[other] += weight
			}
		}
	}
}

func (p *pairs) columns() int { return int(math.Sqrt(float64(2 * len(p.Sums)))) }

func (p *pairs) forget(feature int) {
	for i := feature * perFeature; i < p.columns(); i++ {
		if row := p.Sums[rowStart(i):rowStart(i+1)]; i/perFeature == feature {
			clear(row)
		} else {
			clear(row[feature*perFeature:][:perFeature])
		}
	}
}

// fillAbsent sets each feature's column 0 so that its columns add up to total.
func fillAbsent(columns []float64, total float64) {
	for first := 0; first < len(columns); first += perFeature {
		columns[first] = total - floats.Sum(columns[first+1:first+perFeature])
	}
}

// shares returns the share of requests in each of n columns.
func (p *pairs) shares(n int) []float64 {
	shares := make([]float64, n)
	for i := range min(n, p.columns()) {
		shares[i] = p.Sums[rowStart(i)+i] / p.Weight
	}
	fillAbsent(shares, 1)
	return shares
}

// covariance is that of the columns with these shares.
func (p *pairs) covariance(shares []float64) [][]float64 {
	n := len(shares)
	rows, all := make([][]float64, n), make([]float64, n*n)
	for i := range rows {
		rows[i] = all[i*n:][:n]
	}
	for i := range min(n, p.columns()) {
		for j, sum := range p.Sums[rowStart(i):rowStart(i+1)] {
			rows[i][j] = sum/p.Weight - shares[i]*shares[j]
			rows[j][i] = rows[i][j]
		}
	}
	for i, row := range rows {
		if i%perFeature == 0 {
			clear(row)
		} else {
			fillAbsent(row, 0)
			floats.Sub(rows[i-i%perFeature], row)
		}
	}
	return rows
}
