package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

// lags are the spans, in seconds, of which one is fitted.
var lags = []float64{0.05, 0.2, 0.5, 1, 2, 5, 10, 20}

// contrast compares the two sides of the coin.
type contrast struct {
	couples       int
	off, on, miss float64 // miss is two standard errors of their difference
}

func (c contrast) String() string {
	return fmt.Sprintf("%.2f%% off, %+.2f ±%.2f on", 100*c.off, 100*(c.on-c.off), 100*c.miss)
}

// compare takes the slices of one length, which come in couples.
func compare(all [][]sample, of func(sample) float64) contrast {
	c := contrast{couples: len(all) / 2}
	n := float64(c.couples)
	var squares float64
	for i := range c.couples {
		off, on := all[2*i], all[2*i+1]
		if off[0].On {
			off, on = on, off
		}
		a, b := mean(off, of), mean(on, of)
		c.off, c.on, squares = c.off+a/n, c.on+b/n, squares+(b-a)*(b-a)
	}
	if c.couples < 2 {
		c.miss = math.Inf(1)
		return c
	}
	c.miss = 2 * math.Sqrt(max(squares/n-(c.on-c.off)*(c.on-c.off), 0)/(n-1))
	return c
}

func mean(samples []sample, of func(sample) float64) (m float64) {
	for _, s := range samples {
		m += of(s) / float64(len(samples))
	}
	return m
}

// fit regresses the stolen share on the part of the last lag in which the coin was on.
// It returns the slope, and the share of the variance that this explains.
func fit(samples []sample, lag float64) (slope, explained float64) {
	span := int(math.Round(lag / sampleEvery.Seconds()))
	var on, x, y, xx, xy, yy float64
	for i, s := range samples {
		if s.On {
			on++
		}
		if i >= span && samples[i-span].On {
			on--
		}
		dose := on / float64(span)
		x, y, xx, xy, yy = x+dose, y+s.Stolen, xx+dose*dose, xy+dose*s.Stolen, yy+s.Stolen*s.Stolen
	}
	n := float64(len(samples))
	xx, xy, yy = xx-x*x/n, xy-x*y/n, yy-y*y/n
	return xy / xx, xy * xy / (xx * yy)
}

func report(w io.Writer, samples []sample) {
	byLength := map[float64][][]sample{}
	for from, i := 0, 1; i <= len(samples); i++ {
		if i == len(samples) || samples[i].First {
			length := samples[from].SliceS
			byLength[length], from = append(byLength[length], samples[from:i]), i
		}
	}
	var added float64
	for _, length := range slices.Sorted(maps.Keys(byLength)) {
		all := byLength[length]
		busy := compare(all, func(s sample) float64 { return s.Busy + s.Stolen })
		added = busy.on - busy.off
		fmt.Fprintf(w, "  %4g s, %3d couples: stolen %v; late %v; wanted %.0f%%, %.0f%%\n", length, busy.couples,
			compare(all, func(s sample) float64 { return s.Stolen }), compare(all, func(s sample) float64 { return s.Late }), 100*busy.off, 100*busy.on)
	}
	fmt.Fprint(w, "  lag_s, with_extra, variance explained:")
	for _, lag := range lags {
		slope, explained := fit(samples, lag)
		fmt.Fprintf(w, " (%g, %.3f, %.1f%%)", lag, slope/added, 100*explained)
	}
	fmt.Fprintln(w)
}
