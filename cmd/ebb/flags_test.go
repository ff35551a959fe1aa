package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAPeriodThatCouldMeanTwoThingsIsRefused(t *testing.T) {
	for _, text := range []string{"6m", "1.5m", "+3m", "0", "0d", "0s", "30mins", "6ms"} {
		if m := new(moment); m.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%s was taken for %v ago", text, time.Since(m.Time))
		}
	}
	for text, ago := range map[string]time.Duration{"6min": 6 * time.Minute, "1h30m": 90 * time.Minute, "2d": 48 * time.Hour} {
		var m moment
		earliest := time.Now().Add(-ago)
		if err := m.UnmarshalText([]byte(text)); err != nil || m.Before(earliest) || time.Since(m.Time) < ago {
			t.Errorf("%s: %v, %v", text, m, err)
		}
	}
}

func TestAFileThatAppearsMeanwhileIsKept(t *testing.T) {
	name := filepath.Join(t.TempDir(), "nightly.bak")
	err := outputFlags{File: name}.write(&console{Out: io.Discard}, func(io.Writer, *writtenFile) error {
		return os.WriteFile(name, []byte("another run's"), 0o600)
	})
	if kept, _ := os.ReadFile(name); err == nil || !strings.Contains(err.Error(), "--force") || string(kept) != "another run's" {
		t.Errorf("got %v, and the file holds %q", err, kept)
	}
}

func TestSpacesInAListOfServersAreIgnored(t *testing.T) {
	t.Parallel()
	var stderr strings.Builder
	var id strings.Builder
	addr := startLedger(t)
	run(t.Context(), []string{"id", "--server", addr}, &id, &stderr)
	if code := run(t.Context(), []string{"ledger", "--cluster", id.String(), "--server", " 127.0.0.1:1, " + addr + " ,"}, io.Discard, &stderr); code != 0 {
		t.Errorf("exit status %d: %s", code, &stderr)
	}
}
