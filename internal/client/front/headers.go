package front

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/client"
)

const (
	headerPrefix = "Ebb-"

	labelHeader  = headerPrefix + "Label"
	planHeader   = headerPrefix + "Plan"
	reasonHeader = headerPrefix + "Reason"
	tokenHeader  = headerPrefix + "Token"
	errorHeader  = headerPrefix + "Error"
)

func isEbbHeader(name string) bool {
	return len(name) >= len(headerPrefix) && strings.EqualFold(name[:len(headerPrefix)], headerPrefix)
}

// label is a header that the front adds to an answer.
type label struct{ name, value string }

func labelsOf(res ebb.Result[*answer]) []label {
	labels := append(make([]label, 0, 4), label{labelHeader, string(res.Label)}, label{reasonHeader, string(res.Reason)})
	if res.Plan != "" {
		labels = append(labels, label{planHeader, ascii(res.Plan)})
	}
	if res.Token != "" {
		labels = append(labels, label{tokenHeader, res.Token})
	}
	return labels
}

// ascii escapes what gRPC's metadata cannot carry.
func ascii(text string) string {
	quoted := strconv.QuoteToASCII(text)
	return quoted[1 : len(quoted)-1]
}

// describe reads what the caller says of its request, and how long it will wait.
func (v *visitor) describe(c *call) (req ebb.Request, timeout time.Duration, err error) {
	req = ebb.Request{Endpoint: c.route.endpoint, Start: c.start}
	for name, values := range c.statements() {
		switch {
		case name == "Grpc-Timeout":
			timeout = sooner(timeout, grpcTimeout(values[0]))
			continue
		case !isEbbHeader(name):
			continue
		case !v.trusted:
			v.untrusted.Do(func() {
				v.Logger.Warn("ignoring Ebb headers from a caller that is neither on loopback nor in the role client", "caller", v.caller.RemoteAddr())
			})
			continue
		}
		value := strings.Join(values, ",")
		if value == "" {
			continue
		}
		// In another encoding a name would match none that is configured, and so escape its limits.
		if !utf8.ValidString(value) || strings.ContainsFunc(value, isControl) {
			return req, 0, fmt.Errorf("%+.64q is %+.64q: want UTF-8 with no control characters", name, value)
		}
		switch name[len(headerPrefix):] {
		case "User":
			req.User, err = only(values)
			req.User = once(req.User)
		case "Segment":
			req.Segment, err = only(values)
			req.Segment, err = once(req.Segment), cmp.Or(err, client.CheckName(req.Segment))
		case "Shard":
			req.Shard, err = only(values)
		case "Size":
			if req.Size, err = number(value); req.Size < 0 {
				err = errors.New("want a number that is not negative")
			}
		case "Hints":
			req.Hints, err = parsePairs(value, parseHint)
		case "Features":
			req.Features, err = parsePairs(value, parseFeature)
		case "Exclude":
			if req.Exclude, err = strconv.ParseBool(value); err != nil {
				err = errors.New("want true or false")
			}
		case "Timeout":
			stated, _ := time.ParseDuration(strings.ToLower(strings.ReplaceAll(value, " ", "")))
			if timeout = sooner(timeout, stated); stated <= 0 {
				err = errors.New("want a duration such as 200ms")
			}
		default:
			// A misspelt Ebb-Segment or Ebb-Exclude would otherwise lift a safeguard.
			err = errors.New("want Ebb-User, -Segment, -Shard, -Size, -Hints, -Features, -Exclude or -Timeout")
		}
		if err != nil {
			return req, 0, fmt.Errorf("%+.64q is %+.64q: %w", name, value, err)
		}
	}
	return req, timeout, nil
}

func isControl(r rune) bool { return r != '\t' && unicode.IsControl(r) }

// once undoes the work of a proxy that has joined two copies of a header.
func once(value string) string {
	first, _, _ := strings.Cut(value, ",")
	for item := range strings.SplitSeq(value, ",") {
		if strings.TrimSpace(item) != strings.TrimSpace(first) {
			return value
		}
	}
	return first
}

func only(values []string) (string, error) {
	if slices.Min(values) != slices.Max(values) {
		return "", errors.New("want one value")
	}
	return values[0], nil
}

func number(text string) (float64, error) {
	n, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || math.IsNaN(n) || math.IsInf(n, 0) {
		return 0, errors.New("want a finite number")
	}
	return n, nil
}

// parsePairs reads NAME=VALUE, separated by commas. parse gets each one's number, from 1.
func parsePairs[T any](text string, parse func(n int, name, value string) (T, error)) (items []T, _ error) {
	for pair := range strings.SplitSeq(text, ",") {
		if name, value, _ := strings.Cut(pair, "="); strings.TrimSpace(pair) != "" {
			item, err := parse(len(items)+1, strings.TrimSpace(name), strings.TrimSpace(value))
			if err != nil {
				return nil, err
			}
			items = append(items, item)
		}
	}
	return items, nil
}

func parseHint(_ int, plan, value string) (ebb.Hint, error) {
	if n, err := number(value); err == nil {
		return ebb.Hint{Plan: plan, Value: n}, nil
	}
	return ebb.Hint{}, errors.New("want PLAN=NUMBER, separated by commas")
}

// parseFeature takes a value that is no number for a category, and an empty one as missing.
func parseFeature(n int, name, value string) (ebb.Feature, error) {
	if x, err := strconv.ParseFloat(cmp.Or(value, "NaN"), 64); err == nil {
		return ebb.Number(name, x), client.CheckFeature(n, name)
	}
	return ebb.Category(name, strings.Trim(value, `"`)), client.CheckFeature(n, name)
}

var grpcUnits = map[string]string{"H": "h", "M": "m", "S": "s", "m": "ms", "u": "us", "n": "ns"}

// grpcTimeout is zero for a value that is malformed, which the backend will refuse, or too long to matter.
func grpcTimeout(text string) time.Duration {
	unit := max(0, len(text)-1)
	timeout, _ := time.ParseDuration(text[:unit] + grpcUnits[text[unit:]])
	return timeout
}

// sooner takes zero for never.
func sooner(a, b time.Duration) time.Duration {
	if a <= 0 || b <= 0 {
		return max(a, b)
	}
	return min(a, b)
}

// hopByHop are the headers that describe one connection, or one message's framing on it.
var hopByHop = []string{"Connection", "Keep-Alive", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade", "Http2-Settings", "Expect", "Content-Length"}

// endToEnd returns the headers that travel between a caller and a plan's server.
func endToEnd(header http.Header) http.Header {
	return without(header, func(name string) bool { return isEbbHeader(name) || slices.Contains(hopByHop, name) })
}

func without(header http.Header, unwanted func(name string) bool) http.Header {
	kept := make(http.Header, len(header))
	for name, values := range header {
		if !unwanted(name) {
			kept[name] = values
		}
	}
	return kept
}
