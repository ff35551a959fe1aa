// Package knob is temporary.
package knob

import (
	"os"
	"strconv"
	"time"
)

func F(name string, v float64) float64 {
	if s := os.Getenv(name); s != "" {
		f, err := strconv.ParseFloat(s, 64)
		if err != nil {
			panic(err)
		}
		return f
	}
	return v
}
func D(name string, ms float64) time.Duration { return time.Duration(F(name, ms) * 1e6) }
