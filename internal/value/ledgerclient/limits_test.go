package ledgerclient_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

func TestBatchesArePostedAtOnceUpToTheLimit(t *testing.T) {
	const limit = 64 // as docs/security.md says
	synctest.Test(t, func(t *testing.T) {
		handler, begun := ledgerclient.OutcomeHandler(scripted{}), make(chan struct{})
		for i := range limit + 1 {
			body, sender := io.Pipe()
			go func() {
				<-begun
				_, err := io.WriteString(sender, batch("RECORDED"))
				sender.CloseWithError(err)
			}()
			go func() {
				defer body.Close()
				w, want := httptest.NewRecorder(), http.StatusOK
				if i == limit {
					want = http.StatusServiceUnavailable
				}
				if handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/outcomes", body)); w.Code != want {
					t.Errorf("batch %d got %d, want %d", i+1, w.Code, want)
				}
			}()
			synctest.Wait()
		}
		close(begun)
		synctest.Wait()
	})
}
