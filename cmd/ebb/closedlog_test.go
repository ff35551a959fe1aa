//go:build linux

package main

import (
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestAServerOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	reader, log, err := os.Pipe()
	must(0, err)
	reader.Close()
	defer log.Close()
	web := freeAddr()
	cmd := exec.Command(must(os.Executable()), "server", "--bootstrap", "--data", t.TempDir(), "--listen", freeAddr(), "--relay-listen", freeAddr(), "--http", web)
	cmd.Stderr = log
	server := spawnCmd(t, []string{asEbb + "=1"}, cmd)
	eventually(t, "it to log its election", func() bool {
		select {
		case <-server.ended:
			return true
		default:
			status, _ := fetch(http.DefaultClient, http.MethodGet, "http://"+web+"/readyz", nil)
			return status == http.StatusOK
		}
	})
	if server.end(syscall.SIGTERM) != 0 {
		t.Errorf("it ended with %v", cmd.ProcessState)
	}
}
