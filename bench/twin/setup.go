//go:build linux

package main

import (
	"fmt"
	"strconv"
	"strings"
)

// setup is one contestant, written as field=value,field=value. A field in capitals goes into the environment of the hosts.
type setup struct {
	// design is none, gate (the server links it), twin (ebb twin) or proxy (ebb proxy --baseline).
	design string
	// work is one of the kinds in work.go.
	work         string
	hosts, cores int
	// threads is how many calls a server computes at once. Zero is one for each core.
	threads int
	// queue makes a server's calls wait their turn in order of arrival. Otherwise the order is the Go runtime's.
	queue bool
	load  float64
	// callMicros is the mean of baseline's calls, and of the extra ones.
	callMicros int
	// sideMillis makes each request wait that long for something else too, which gives plans more time.
	sideMillis int
	// offer is the share of the requests that have a plan. With few, no job waits for another.
	offer float64
	// place is where the twin runs: see place.go.
	place string
	env   []string
}

func parseSetup(text string) (s setup, err error) {
	s = setup{design: "twin", work: "burn", hosts: 1, cores: 4, load: 0.6, offer: 1, callMicros: 4000, place: "same"}
	fields := map[string]any{
		"design": &s.design, "work": &s.work, "hosts": &s.hosts, "cores": &s.cores, "threads": &s.threads,
		"queue": &s.queue, "load": &s.load, "us": &s.callMicros, "side": &s.sideMillis, "place": &s.place, "offer": &s.offer,
	}
	for field := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(field, "=")
		if name == strings.ToUpper(name) {
			s.env = append(s.env, field)
		} else if _, err := fmt.Sscan(value, fields[name]); err != nil {
			return s, fmt.Errorf("%s in %s: %w", field, text, err)
		}
	}
	if s.threads == 0 {
		s.threads = s.cores
	}
	return s, nil
}

// parseCores reads a list such as 0-3,8.
func parseCores(list string) (cores []int, err error) {
	for part := range strings.SplitSeq(list, ",") {
		var from, to int
		if !strings.Contains(part, "-") {
			part += "-" + part
		}
		if _, err := fmt.Sscanf(part, "%d-%d", &from, &to); err != nil {
			return nil, fmt.Errorf("cores %s: %w", list, err)
		}
		for ; from <= to; from++ {
			cores = append(cores, from)
		}
	}
	return cores, nil
}

func coreList(cores []int) string {
	var names []string
	for _, core := range cores {
		names = append(names, strconv.Itoa(core))
	}
	return strings.Join(names, ",")
}
