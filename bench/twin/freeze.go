//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// timeFreezes keeps a twin's copy computing on all its cores, and times how long it goes on after POST /reclaim is sent.
func (s *site) timeFreezes() (string, error) {
	time.Sleep(s.Warmup)
	keeper, err := childOf(s.twin.pid)
	if err != nil {
		return "", err
	}
	copyPID, err := childOf(keeper)
	if err != nil {
		return "", err
	}
	f := &front{site: s}
	for range s.cores {
		go f.get(context.Background(), http.DefaultClient, s.twin.backend+"/", 1e6) //nolint:errcheck // It never ends.
	}
	post := func(path string) {
		if resp, err := http.Post("http://"+s.twin.web+path, "", nil); err == nil { // A failure shows as no freeze.
			_ = resp.Body.Close()
		}
	}
	r, took := rand.New(rand.NewPCG(s.Seed, 0)), make([]float64, s.Freezes)
	for i := range took {
		post("/resume")
		time.Sleep(20*time.Millisecond + time.Duration(r.Int64N(int64(10*time.Millisecond))))
		threads, _ := procfs.AllThreads(copyPID)
		threads = slices.DeleteFunc(threads, func(p procfs.Proc) bool { return !isRunnable(p) })
		began := time.Now()
		post("/reclaim")
		for slices.ContainsFunc(threads, isRunnable) && time.Since(began) < time.Second {
		}
		took[i] = time.Since(began).Seconds() * 1e3
	}
	return fmt.Sprintf("frozen after %.2f ms, p90 %.2f, worst %.2f", quantile(took, 0.5), quantile(took, 0.9), quantile(took, 1)), nil
}

func isRunnable(thread procfs.Proc) bool {
	stat, _ := thread.Stat()
	return stat.State == "R"
}

func childOf(pid int) (int, error) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		if children := strings.Fields(string(text)); len(children) > 0 {
			return strconv.Atoi(children[0])
		}
	}
	return 0, errors.New("the twin has no copy")
}
