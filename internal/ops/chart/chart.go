// Package chart draws timelines in a self-contained web page, with uPlot 1.6.32
// (MIT licence, in the uplot folder).
//
// A page includes Style and Script, and calls ebbChart(element, chart) with a
// Chart as JSON. That returns a function which takes a newer Chart to show.
package chart

import (
	_ "embed"
	"html/template"
	"math"
	"strconv"
)

var (
	//go:embed uplot/LICENSE
	uplotLicence string
	//go:embed uplot/uPlot.iife.min.js
	uplotJS string
	//go:embed uplot/uPlot.min.css
	uplotCSS string
	//go:embed chart.js
	chartJS string
	//go:embed chart.css
	chartCSS string
)

// Script is the content of a script element.
func Script() template.JS { return template.JS("/*\n" + uplotLicence + "*/\n" + uplotJS + chartJS) }

// Style is the content of a style element.
func Style() template.CSS { return template.CSS(uplotCSS + chartCSS) }

// Chart is some series over time. Its texts are shown as text, never as markup.
type Chart struct {
	Title   string `json:"title"`
	Caption string `json:"caption,omitempty"`
	// Unit follows each value. With "%", values are shares of 1.
	Unit string `json:"unit,omitempty"`
	// X is in seconds, and in Unix time if Clock is set.
	X      []Number `json:"x"`
	Clock  bool     `json:"clock,omitempty"`
	Series []Series `json:"series"`
	Bands  []Band   `json:"bands,omitempty"`
	// Span fixes the ends of the time axis, so that charts line up.
	Span []Number `json:"span,omitempty"`
	// Height is in pixels, and 180 if zero.
	Height int `json:"height,omitempty"`
}

// Series is one line or area, with a value for each X.
type Series struct {
	Name   string   `json:"name"`
	Values []Number `json:"values"`
	// Color is a CSS colour, taken from a palette if empty.
	Color  string `json:"color,omitempty"`
	Dashed bool   `json:"dashed,omitempty"`
	// Stacked draws an area on top of the stacked series before it.
	Stacked bool `json:"stacked,omitempty"`
}

// Band shades a stretch of time.
type Band struct {
	From  Number `json:"from"`
	To    Number `json:"to"`
	Label string `json:"label"`
}

// Number is a float that JSON can always carry: NaN, which stands for no value,
// is null, and an infinity is the greatest float32.
type Number float64

// None is the Number that stands for no value.
func None() Number { return Number(math.NaN()) }

// Known reports whether n has a value.
func (n Number) Known() bool { return !math.IsNaN(float64(n)) }

// MarshalJSON writes n as the type's comment says.
func (n Number) MarshalJSON() ([]byte, error) {
	if !n.Known() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, max(-math.MaxFloat32, min(float64(n), math.MaxFloat32)), 'g', 12, 64), nil
}

// UnmarshalJSON reads null as None.
func (n *Number) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		*n = None()
		return nil
	}
	f, err := strconv.ParseFloat(string(text), 64)
	*n = Number(f)
	return err
}
