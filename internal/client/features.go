package client

import (
	"fmt"

	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
)

// CheckFeature is for a sidecar, whose callers would not otherwise learn that a request's nth feature, from 1, is ignored.
func CheckFeature(n int, name string) error {
	if n > token.MaxFeatures || name == "" || len(name) > feature.MaxName {
		return fmt.Errorf("feature %d is %.80q: want at most %d, with names of 1 to %d bytes", n, name, token.MaxFeatures, feature.MaxName)
	}
	return nil
}
