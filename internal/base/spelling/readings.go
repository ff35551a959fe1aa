package spelling

import (
	"iter"
	"strconv"
	"strings"
)

// Readings gives the keys of what else a segment may stand for, if the configuration does not list it: the integer
// that a float has printed, or each item of a list, which is what a proxy makes of a repeated header.
func Readings(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for item := range strings.SplitSeq(name, ",") {
			if !yield(Integer(Key(item))) {
				return
			}
		}
	}
}

// Integer returns the digits of a whole number that has space around it or is written as a float, such as 7.0 or 1.2E7.
// It returns any other text as it is. That includes 12e34, which is more likely hexadecimal.
func Integer(text string) string {
	const mostPower = 21
	number := strings.TrimSpace(text)
	if len(number) == len(text) && !strings.Contains(text, ".") && !strings.Contains(text, "+") { // Every request's user comes here.
		return text
	}
	mantissa, power := number, uint64(0)
	if at := strings.IndexAny(number, "eE"); at >= 0 {
		if mantissa = number[:at]; !strings.ContainsAny(number, ".+") {
			return text
		}
		var err error
		if power, err = strconv.ParseUint(strings.TrimPrefix(number[at+1:], "+"), 10, 8); err != nil || power > mostPower {
			return text
		}
	}
	whole, fraction, _ := strings.Cut(mantissa, ".")
	fraction = strings.TrimRight(fraction, "0")
	if digits := strings.TrimPrefix(whole, "-"); digits == "" || !onlyDigits(digits) || !onlyDigits(fraction) || len(fraction) > int(power) {
		return text
	}
	return whole + fraction + strings.Repeat("0", int(power)-len(fraction))
}

func onlyDigits(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool { return r < '0' || r > '9' })
}
