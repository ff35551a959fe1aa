package ebb

import (
	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
)

// A Feature is a fact about a request, from which Ebb learns what each plan is worth to it.
// Make one with [Number] or [Category]. It is ignored unless its name is 1 to 64 bytes of UTF-8.
type Feature = feature.Feature

// MaxFeatures is the most features that count, for one request and for one endpoint.
const MaxFeatures = token.MaxFeatures

// Number returns a feature whose values have an order, in any unit. NaN means that the request lacks it.
func Number(name string, value float64) Feature { return feature.Number(name, value) }

// Category returns a feature whose values have no order, such as a country.
func Category(name, value string) Feature { return feature.Category(name, value) }
