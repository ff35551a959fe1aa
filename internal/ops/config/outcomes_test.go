package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestMoreGuardrailsThanTheLedgerKeepsAreRefusedButStillLoad(t *testing.T) {
	each := func(n int, format string) string {
		var all []string
		for i := range n {
			all = append(all, fmt.Sprintf(format, i))
		}
		return "{" + strings.Join(all, ", ") + "}\n"
	}
	text := func(services int) []byte {
		all := "pools: {spare: {kind: opportunistic}}\nmeasure:\n  outcomes: " + each(9, "o%d: {missing: zero}") +
			"segments: " + each(MaxSegments, "s%d: {}") + "services: " + each(services, "v%d: {}") + "plans:\n"
		for i := range 16 * services {
			all += fmt.Sprintf("  p%d:\n    service: v%d\n    uses: {spare: 1ms}\n    rank_by: o8\n    guardrails: %s", i, i/16, each(maxGuardrails, "o%d: {tolerated_loss: 1}"))
		}
		return []byte(all)
	}
	if _, err := Parse(text(1)); err != nil {
		t.Errorf("one service at all of its limits: %v", err)
	}
	if _, err := Parse(text(2)); err == nil || !strings.Contains(err.Error(), "37152 estimates") {
		t.Errorf("two: %v", err)
	}
	for _, stored := range [][]byte{text(2), append(text(2), standardMark...)} {
		if _, err := Load(stored); err != nil {
			t.Errorf("stored: %v", err)
		}
	}
}
