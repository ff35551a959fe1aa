package front

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/client/choose"
	scripted "github.com/lanternfeed/ebb/internal/client/script"
)

func TestACallerThatLeavesDuringAHoldShortensLaterOnes(t *testing.T) {
	eachHTTP(t, func(t *testing.T, via *http.Client) {
		shortened, noteShortened := context.WithCancel(t.Context())
		defer noteShortened()
		client := must(ebb.New(ebb.Config{Script: scripted.Script{
			Stub: &scripted.Stub{Ending: choose.Enhanced, Conn: stuck},
			Decide: func(in *choose.Input) choose.Decision {
				if in.Deadline > 0 {
					noteShortened()
				}
				return choose.Decision{Plan: &choose.Plan{Name: "heavy"}, Reason: choose.Chosen, Cutoff: patience}
			},
		}}))
		defer client.Close()
		_, addr := startFront(t, serveHTTP(t, light), client)
		via.Timeout = 100 * time.Millisecond
		for began := time.Now(); shortened.Err() == nil; {
			if resp, err := via.Post("http://"+addr+"/predict", "", nil); err == nil {
				resp.Body.Close()
			}
			if time.Since(began) > patience {
				t.Fatal("answers are still held past their callers' timeout")
			}
		}
	})
}
