package main

import (
	"bufio"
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
	for n := 1; lines.Scan(); n++ {
		key, err := ebb.TokenKey(strings.Trim(lines.Text(), " \t\"\ufeff"))
		if err != nil {
			return cmp.Or(keys.Flush(), badInput(fmt.Errorf("line %d: %w", n, err)))
		}
		fmt.Fprintln(keys, key)
	}
	return cmp.Or(keys.Flush(), lines.Err())
}
