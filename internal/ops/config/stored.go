package config

import (
	"bytes"
	"reflect"
	"slices"
)

// standardMark ends a stored text that an earlier release would have read otherwise.
const standardMark = "\n# Ebb reads the merges and aliases above as YAML defines them.\n"

// Stored returns what to store for a text that Parse takes, so that Load gives it the same meaning.
func Stored(data []byte) []byte {
	meant, _ := Parse(data)
	if loaded, _ := Load(data); bytes.HasSuffix(data, []byte(standardMark)) || reflect.DeepEqual(meant, loaded) {
		return data
	}
	return slices.Concat(data, []byte(standardMark))
}

// Load reads a configuration that a controller has stored. It takes all that any
// release has accepted, with the meaning that it had then.
func Load(data []byte) (cfg *Config, err error) {
	if text, marked := bytes.CutSuffix(data, []byte(standardMark)); marked {
		if cfg, err = parse(text, strictly); err == nil {
			cfg.Digest = ^cfg.Digest // With no mark, the same text means something else.
		}
		return cfg, err
	}
	if cfg, err = parse(data, leniently); err == nil {
		return cfg, nil
	}
	for _, how := range []reading{byNumber, strictly} {
		if cfg, err := parse(data, how); err == nil {
			return cfg, nil
		}
	}
	return nil, err
}
