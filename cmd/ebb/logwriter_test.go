package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatHangsStopsNobodyAndCatchesUpInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read, hung := io.Pipe()
		log, began := (&console{Err: hung}).logger(), time.Now()
		for i := range 100 {
			log.Info("line", "n", i)
		}
		if waited := time.Since(began); waited > logPatience {
			t.Errorf("they waited for %v", waited)
		}
		for i, lines := 0, bufio.NewScanner(read); i < 100 && lines.Scan(); i++ {
			if !strings.HasSuffix(lines.Text(), fmt.Sprint("n=", i)) {
				t.Errorf("line %d is %q", i, lines.Text())
			}
		}
	})
}

func TestALogThatKeepsUpHasEachLineAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		log := (&console{Err: &text}).logger()
		for i := range 3 {
			if log.Info("line"); strings.Count(text.String(), "\n") != i+1 {
				t.Errorf("after %d lines it has %q", i+1, text.String())
			}
		}
	})
}
