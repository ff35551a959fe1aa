package front

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
)

func isBlank(line []byte) bool { return len(bytes.TrimRight(line, "\r\n")) == 0 }

// without splits the lines of an HTTP/1 head or trailer into those that stay and the fields that
// are unwanted. It checks nothing.
func without(lines []byte, unwanted func(name string) bool) (kept []byte, taken http.Header) {
	const space = " \t\r\n"
	kept = make([]byte, 0, len(lines)+256)
	var values []string // of the line before, if that was taken
	for line := range bytes.Lines(lines) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch folded := line[0] == ' ' || line[0] == '\t'; {
		case folded && values != nil:
			values[len(values)-1] += " " + string(bytes.Trim(line, space))
		case !folded && unwanted(string(name)):
			if taken == nil {
				taken = http.Header{}
			}
			key := http.CanonicalHeaderKey(string(name))
			values = append(taken[key], string(bytes.Trim(value, space)))
			taken[key] = values
		default:
			kept, values = append(kept, line...), nil
		}
	}
	return kept, taken
}

// relabelled returns an answer's head with labels in the place of any Ebb headers.
func relabelled(head []byte, labels []label, closing bool) []byte {
	blank := bytes.LastIndexByte(head[:len(head)-1], '\n') + 1
	out, _ := without(head[:blank], func(name string) bool {
		return isEbbHeader(name) || closing && strings.EqualFold(name, "Connection")
	})
	for _, l := range labels {
		out = fmt.Appendf(out, "%s: %s\r\n", l.name, l.value)
	}
	return append(out, head[blank:]...)
}
