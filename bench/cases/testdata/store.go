//go:build ignore

// Two models that share a store with no gate, and a load that prints each 5 s.
package main

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

func main() {
	if os.Args[1] == "serve" {
		var store sync.RWMutex
		http.HandleFunc("/light", func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(30*time.Millisecond + rand.N(4*time.Millisecond))
			store.RLock()
			store.RUnlock()
			io.WriteString(w, "light")
		})
		http.HandleFunc("/heavy", func(w http.ResponseWriter, _ *http.Request) {
			store.Lock()
			time.Sleep(15 * time.Millisecond)
			store.Unlock()
			io.WriteString(w, "heavy")
		})
		panic(http.ListenAndServe("127.0.0.1:"+os.Args[2], nil))
	}
	c := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 500}}
	var mu sync.Mutex
	var took []float64
	n, began := map[string]int{}, time.Now()
	for i := 1; ; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / 1000)))
		go func() {
			t, reason := time.Now(), "ERROR"
			if r, err := c.Post("http://127.0.0.1:"+os.Args[2]+"/light", "", nil); err == nil {
				io.Copy(io.Discard, r.Body)
				r.Body.Close()
				reason = r.Header.Get("Ebb-Reason")
			}
			mu.Lock()
			defer mu.Unlock()
			n[reason]++
			took = append(took, time.Since(t).Seconds()*1e3)
		}()
		if i%5000 == 0 {
			mu.Lock()
			slices.Sort(took)
			json.NewEncoder(os.Stdout).Encode(map[string]any{"p50": took[len(took)/2], "p99": took[len(took)*99/100], "n": n})
			took, n = nil, map[string]int{}
			mu.Unlock()
		}
	}
}
