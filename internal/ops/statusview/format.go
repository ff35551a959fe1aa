package statusview

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// unknown stands for a figure that has not been measured yet.
const unknown = "-"

// Percent writes a share from 0 to 1. One that is small never reads as zero.
func Percent(share float64) string {
	switch percent := 100 * share; {
	case percent == 0 || percent >= 10:
		return fmt.Sprintf("%.0f%%", percent)
	case percent >= 0.1:
		return fmt.Sprintf("%.1f%%", percent)
	default:
		return "<0.1%"
	}
}

// Printable quotes text that could break a table or steer a terminal, and leaves the rest alone.
func Printable(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

func millis(ms float64) string {
	if ms == 0 {
		return unknown
	}
	return fmt.Sprintf("%.1f ms", ms)
}

func rate(perSecond float64) string { return fmt.Sprintf("%.0f/s", perSecond) }

func price(p float64) string { return fmt.Sprintf("%.3g", p) }

func cores(n float64) string { return strings.TrimSuffix(fmt.Sprintf("%.1f", n), ".0") }

// amount writes three digits or more, with no exponent.
func amount(x float64) string {
	if x <= 0 {
		return "0"
	}
	return strconv.FormatFloat(x, 'f', min(max(2-int(math.Floor(math.Log10(x))), 0), 9), 64)
}
