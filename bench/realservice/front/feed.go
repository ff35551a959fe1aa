package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const feedLength, deeper = 10, 3

var direct = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}, Timeout: 2 * time.Second}

type request struct {
	User int
	// Side scales the side call's time.
	Side float64
	// Turn is 0 for a request that must do without extra work.
	Turn int
}

type reply struct {
	IDs                 []int
	Plan, Reason, Token string
	// InModel is how many calls to the heavy model were awaited when the request arrived.
	InModel                  int64
	Cutoff, Baseline, Queued time.Duration
}

type backend struct {
	client *http.Client
	host   string
}

func (b backend) post(ctx context.Context, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+b.host+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	res, err := b.client.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	if body, err = io.ReadAll(res.Body); err != nil {
		return err
	}
	if res.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.100s", res.Status, body)
	}
	return json.Unmarshal(body, out)
}

// feeds makes a user's feed in each way. It is the same with Ebb and without.
type feeds struct {
	Hosts    []string      `required:"" help:"Baseline's retrieval and ranking hosts."`
	SideCall time.Duration `help:"The median of a wait beside baseline, as for a call to another service."`
	inModel  atomic.Int64
}

// light retrieves candidates, tells found of them, and ranks them with the light model.
func light(ctx context.Context, retrieval, ranking backend, user, depth int, found func([]int)) (top []int, err error) {
	var candidates []int
	if err := retrieval.post(ctx, "/", map[string]int{"User": user, "Depth": depth}, &candidates); err != nil {
		return nil, err
	}
	found(candidates)
	err = ranking.post(ctx, "/", map[string]any{"User": user, "IDs": candidates}, &top)
	return top, err
}

func (f *feeds) baseline(ctx context.Context, r request, found func([]int)) ([]int, error) {
	sideCallEnds := time.Now().Add(time.Duration(float64(f.SideCall) * r.Side))
	top, err := light(ctx, backend{direct, f.Hosts[0]}, backend{direct, f.Hosts[1]}, r.User, 1, found)
	time.Sleep(time.Until(sideCallEnds))
	return top, err
}

func deep(ctx context.Context, retrieval, ranking backend, user int) ([]int, error) {
	return light(ctx, retrieval, ranking, user, deeper, func([]int) {})
}

func (f *feeds) heavy(ctx context.Context, model backend, user int, candidates []int) ([]int, error) {
	scores, err := f.score(ctx, model, user, candidates)
	if err != nil {
		return nil, err
	}
	return best(candidates, scores)
}

func (f *feeds) score(ctx context.Context, model backend, user int, candidates []int) ([][1]float64, error) {
	f.inModel.Add(1)
	defer f.inModel.Add(-1)
	var out struct{ Predictions struct{ Score [][1]float64 } }
	err := model.post(ctx, "/invocations", map[string]any{"inputs": map[string][]int{"user": {user}, "ids": candidates}}, &out)
	return out.Predictions.Score, err
}

func best(candidates []int, scores [][1]float64) ([]int, error) {
	order := make([]int, len(candidates))
	if len(scores) != len(candidates) || len(scores) < feedLength {
		return nil, fmt.Errorf("%d scores for %d candidates", len(scores), len(candidates))
	}
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(scores[b][0], scores[a][0]) })
	top := order[:feedLength]
	for i, place := range top {
		top[i] = candidates[place]
	}
	return top, nil
}

func (f *feeds) serve(address string, answer func(context.Context, request) (reply, error)) error {
	http.HandleFunc("GET /ready", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("POST /{$}", func(w http.ResponseWriter, req *http.Request) {
		var r request
		if err := json.NewDecoder(req.Body).Decode(&r); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		inModel := f.inModel.Load()
		out, err := answer(req.Context(), r)
		if out.InModel = inModel; err == nil {
			err = json.NewEncoder(w).Encode(out)
		}
		if err != nil {
			log.Print(err)
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	})
	return http.ListenAndServe(address, nil)
}
