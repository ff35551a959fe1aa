package ebb_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbgrpc"
	"github.com/lanternfeed/ebb/ebbtest"
)

// fetch calls on a guarded baseline connection, and counts the calls that are made.
func fetch(ctx context.Context, made *int) error {
	return ebbgrpc.Client()(ctx, "fetch", nil, nil, nil, func(context.Context, string, any, any, *grpc.ClientConn, ...grpc.CallOption) error {
		*made++
		return nil
	})
}

func TestAPlansDetachedFillDoesNotFailTheBaselineThatSharesIt(t *testing.T) {
	for name, fill := range map[string]func(context.Context, *int) error{
		"a call": fetch,
		"under a timeout of its own": func(ctx context.Context, made *int) error {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			return fetch(ctx, made)
		},
		"a stream": func(ctx context.Context, made *int) error {
			_, err := ebbgrpc.StreamClient()(ctx, nil, nil, "fetch", func(context.Context, *grpc.StreamDesc, *grpc.ClientConn, string, ...grpc.CallOption) (grpc.ClientStream, error) {
				*made++
				return nil, nil
			})
			return err
		},
	} {
		for when, c := range map[string]*ebb.Client{"in time": ebbtest.Enhanced(t, "better", slowStages{}), "too late": ebbtest.Late(t, "better")} {
			filled, made := make(chan error, 1), 0
			res, err := ebb.Do(t.Context(), c, ebb.Request{}, func(context.Context) (string, error) { return "baseline", <-filled },
				ebb.Plans[string]{"better": func(ctx context.Context) (string, error) {
					filled <- fill(context.WithoutCancel(ctx), &made)
					return "uncapped", nil
				}})
			if err != nil || made != 1 || res.Value != "baseline" {
				t.Errorf("%s, %s: got %+v and %v, after %d calls", name, when, res, err, made)
			}
		}
	}
}

func TestAPlanThatKeepsDetachingCallsIsRationed(t *testing.T) {
	const requests = 1000
	c := ebbtest.Enhanced(t, "better", slowStages{})
	c.SetLogger(silent)
	var mu sync.Mutex // A plan that has failed outlives Do.
	var detached, attached, rested int
	for range requests {
		res := do(t, c, func(ctx context.Context) (string, error) {
			mu.Lock()
			defer mu.Unlock()
			_, _ = fetch(context.WithoutCancel(ctx), &detached), fetch(ctx, &attached)
			return "uncapped", nil
		})
		if expectFailure(t, res, "baseline connection"); strings.Contains(res.Err.Error(), "rests") {
			rested++
		}
	}
	mu.Lock()
	defer mu.Unlock()
	if attached > 0 || detached < requests/100 || detached > requests/100+6 || rested != requests-detached {
		t.Errorf("%d requests made %d detached calls and %d others, and the plan rested for %d", requests, detached, attached, rested)
	}
}
