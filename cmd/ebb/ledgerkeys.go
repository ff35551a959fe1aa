package main

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/lanternfeed/ebb"
)

type ledgerKeysCmd struct {
	File *os.File `arg:"" help:"A file with one token on each line, or - for standard input."`
}

func (c *ledgerKeysCmd) Run(out *console) error {
	defer c.File.Close()
	lines, keys := bufio.NewScanner(c.File), bufio.NewWriter(out.Out)
	lines.Split(scanAnyLines)
	for n := 1; lines.Scan(); n++ {
		key, err := ebb.TokenKey(strings.Trim(lines.Text(), " \t\"\ufeff"))
		if err != nil {
			return cmp.Or(keys.Flush(), badInput(fmt.Errorf("line %d: %w", n, err)))
		}
		fmt.Fprintln(keys, key)
	}
	return cmp.Or(keys.Flush(), lines.Err())
}

// scanAnyLines is bufio.ScanLines for lines that may also end in a lone CR.
func scanAnyLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if i := bytes.IndexAny(data, "\r\n"); i >= 0 && data[i] == '\r' && i+1 < len(data) && data[i+1] != '\n' {
		return i + 1, data[:i], nil
	}
	return bufio.ScanLines(data, atEOF)
}
