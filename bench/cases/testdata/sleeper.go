//go:build ignore

// A model server that sleeps (-serve), or an even load that prints each second's reasons (-load).
package main

import (
	"encoding/json"
	"flag"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func main() {
	serve, load := flag.String("serve", "", ""), flag.String("load", "", "")
	least, most := flag.Duration("least", 0, ""), flag.Duration("most", 0, "")
	hits, slow := flag.Float64("hits", 0, "share answered at once"), flag.Float64("slow", 0, "share that takes -slow-takes")
	slowTakes := flag.Duration("slow-takes", 0, "")
	rate, header := flag.Int("rate", 0, ""), flag.String("header", "", "NAME=VALUE")
	flag.Parse()
	if *serve != "" {
		var until atomic.Int64
		http.HandleFunc("/hiccup", func(http.ResponseWriter, *http.Request) { until.Store(time.Now().Add(time.Second).UnixNano()) })
		http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			nap := *least + rand.N(*most-*least+1)
			if x := rand.Float64(); x < *hits {
				nap = time.Millisecond
			} else if x > 1-*slow {
				nap = *slowTakes
			}
			if time.Now().UnixNano() < until.Load() {
				nap += nap / 2
			}
			time.Sleep(nap)
			io.WriteString(w, "answer")
		})
		panic(http.ListenAndServe(*serve, nil))
	}
	c := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 500}}
	var mu sync.Mutex
	seen, began := map[string]int{}, time.Now()
	for i := 1; ; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(*rate))))
		go func() {
			reason := "ERROR"
			q, _ := http.NewRequest("POST", *load, strings.NewReader("{}"))
			if name, value, ok := strings.Cut(*header, "="); ok {
				q.Header.Set(name, value)
			}
			if r, err := c.Do(q); err == nil {
				io.Copy(io.Discard, r.Body)
				r.Body.Close()
				reason = r.Header.Get("Ebb-Reason")
			}
			mu.Lock()
			seen[reason]++
			mu.Unlock()
		}()
		if i%*rate == 0 {
			mu.Lock()
			json.NewEncoder(os.Stdout).Encode(seen)
			clear(seen)
			mu.Unlock()
		}
	}
}
