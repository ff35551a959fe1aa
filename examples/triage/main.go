// Triage routes support tickets to a queue. Keywords always give an answer. When a model server has
// room, and answers in time, its better answer is used instead.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/ebbprom"
)

const maxTicketBytes = 64 << 10

type ticket struct {
	User string `json:"user"`
	Text string `json:"text"`
}

type routing struct {
	Queue string `json:"queue"`
	Label string `json:"label"`
	Token string `json:"token,omitempty"`
}

// byKeyword is baseline. The sleep stands in for the account lookup that a real service would do.
func byKeyword(t ticket) string {
	time.Sleep(40*time.Millisecond + rand.N(40*time.Millisecond))
	switch text := strings.ToLower(t.Text); {
	case strings.Contains(text, "invoice"), strings.Contains(text, "refund"):
		return "billing"
	case strings.Contains(text, "password"):
		return "account"
	default:
		return "technical"
	}
}

// model reaches whichever replica of the pool "model" has a free slot.
var model = &http.Client{Transport: ebbhttp.Stage("model")}

// byModel is the optional work.
func byModel(ctx context.Context, t ticket) (string, error) {
	body, err := json.Marshal(t)
	if err != nil {
		return "", err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://model/predict", bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	resp, err := model.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the model answered %s", resp.Status)
	}
	var answer routing
	err = json.NewDecoder(resp.Body).Decode(&answer)
	return answer.Queue, err
}

func triage(client *ebb.Client) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var t ticket
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTicketBytes)).Decode(&t); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		res, err := ebb.Do(r.Context(), client, ebb.Request{Endpoint: "triage", User: t.User},
			func(context.Context) (string, error) { return byKeyword(t), nil },
			ebb.Plans[string]{"classify": func(ctx context.Context) (string, error) { return byModel(ctx, t) }})
		if err != nil { // only ever baseline's
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(routing{Queue: res.Value, Label: string(res.Label), Token: res.Token})
	}
}

func main() {
	listen := flag.String("listen", "127.0.0.1:8080", "address to serve on")
	flag.Parse()

	client, err := ebb.New(ebb.FromEnv())
	if err != nil {
		log.Fatal(err)
	}
	prometheus.MustRegister(ebbprom.Client(client))

	http.Handle("POST /triage", triage(client))
	http.Handle("GET /metrics", promhttp.Handler())
	server := http.Server{Addr: *listen, ReadTimeout: 5 * time.Second}
	log.Fatal(server.ListenAndServe())
}
