package rig

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
)

// build names the running program by its contents, or is empty if they cannot be read.
var build = sync.OnceValue(func() string {
	self, err := os.Open("/proc/self/exe")
	if err != nil {
		return ""
	}
	defer self.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, self); err != nil {
		return ""
	}
	return fmt.Sprintf("%.8x", sum.Sum(nil))
})

// site names the machines.
func (m *Machines) site() string {
	if len(m.Addrs) > 0 {
		return fmt.Sprint(strings.Join(m.Addrs, ","), m.Split, m.WholeCells)
	}
	name, _ := os.Hostname() // With no name, the build must do.
	return name
}
