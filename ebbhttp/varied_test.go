package ebbhttp

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"testing"
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func someBytes(random *rand.Rand) []byte {
	data := make([]byte, oneOf(random, 0, 1, 700, 70_000))
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

func addSome(random *rand.Rand, to http.Header, names ...string) {
	for range random.IntN(6) {
		name := oneOf(random, names...)
		to[name] = append(to[name], oneOf(random, "", "a", " padded\t", "a, b", "tw\xf6", "https://shop.example"))
	}
}

// varied shapes a request by a seed.
func varied(seed uint64) func(*http.Request) {
	return func(r *http.Request) {
		random := rand.New(rand.NewPCG(seed, 0))
		r.Method = oneOf(random, "", "GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "QUERY")
		r.URL, _ = url.Parse("http://" + oneOf(random, "", "", "user:secret@") + r.URL.Host +
			oneOf(random, "", "/", "//a//b", "/a/../b/.", "/a%2Fb", "/ü b", "/a;v=1") + oneOf(random, "", "?", "?a=1&a=2;b", "?%zz", "#here"))
		r.Host = oneOf(random, "", "shop.example", "[::1]:80")
		addSome(random, r.Header, "Origin", "Host", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "Cookie", "Authorization",
			"User-Agent", "Content-Type", "Content-Length", "Transfer-Encoding", "Te", "lower_case")
		r.Header.Set("Seed", strconv.FormatUint(seed, 10))
		if body := someBytes(random); len(body) > 0 {
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
	}
}

// answerVariously tells all that it got, in an answer that is shaped by the request's seed.
func answerVariously(w http.ResponseWriter, r *http.Request) {
	seed, _ := strconv.ParseUint(r.Header.Get("Seed"), 10, 64)
	random := rand.New(rand.NewPCG(seed, 1))
	body, err := io.ReadAll(r.Body)
	r.Header.Del(ExtraHeader)
	w.Header().Set("Saw", fmt.Sprintf("%s %s %s %q %d %x %v", r.Method, r.Host, r.RequestURI, r.Header, r.ContentLength, crc32.ChecksumIEEE(body), err))
	addSome(random, w.Header(), "Set-Cookie", "Content-Type", "Vary", "Etag", "lower_case")
	w.WriteHeader(oneOf(random, 200, 200, 201, 204, 206, 304, 400, 404))
	_, _ = w.Write(someBytes(random))
}

func TestVariedCallsAreTheSameForAPlanAsForBaseline(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(answerVariously))
	defer plain.Close()
	store := &http.Client{Transport: Store("rows", &http.Transport{}).ForPlans()}
	defer store.CloseIdleConnections()
	for way, client := range map[string]*http.Client{"a stage": model, "a store": store} {
		res, err := runAsPlan(t, answerVariously, func(ctx context.Context) (string, error) {
			for seed := range uint64(200) {
				got, want := observe(ctx, client, plain.URL, varied(seed)), observe(t.Context(), plain.Client(), plain.URL, varied(seed))
				if got != want || want == "failed" {
					return "", fmt.Errorf("seed %d:\n got %.700s\nwant %.700s", seed, got, want)
				}
			}
			return "same", nil
		})
		if res.Value != "same" {
			t.Errorf("to %s, the plan ended as %s: %v", way, res.Reason, err)
		}
	}
}
