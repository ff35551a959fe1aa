package front

import (
	"net/http"
	"slices"
)

// What HTTP/1 and HTTP/2 count for a field, beside its name and value.
const textPerField, hpackPerField = 4, 32

func sizeOf(header http.Header, perField int) (size int) {
	for name, values := range header {
		for _, value := range values {
			size += len(name) + len(value) + perField
		}
	}
	return size
}

// A verdict has mostLabels at most. With short names, their names and values take usualLabels bytes.
const mostLabels, usualLabels = 4, 240

// labelSpace is the room that a call's labels are given, for their names and values. It is that of the longest that its route has had.
// A call's own would not do, since their length depends on its arm, and so would the loss of its token.
type labelSpace int

func (r *route) labelSpace() labelSpace { return labelSpace(max(usualLabels, r.longestLabels.Load())) }

func (r *route) noteLabels(labels []label) {
	var size int64
	for _, l := range labels {
		size += int64(len(l.name) + len(l.value))
	}
	for longest := r.longestLabels.Load(); size > longest && !r.longestLabels.CompareAndSwap(longest, size); {
		longest = r.longestLabels.Load()
	}
}

// added is what labels and framing may add to a head.
func (s labelSpace) added(perField int) int { return int(s) + mostLabels*perField + framingText }

// headLimit is the most that a caller may take of a head, which counts perField for each field.
type headLimit struct{ bytes, perField int }

func headLimits(fieldBytes int) []headLimit {
	return []headLimit{{maxHeadText, textPerField}, {fieldBytes, hpackPerField}}
}

// room is negative for a head that is past the limit already, which shows that the limit does not apply.
func (l headLimit) room(head http.Header) int { return l.bytes - sizeOf(head, l.perField) }

// isTight reports whether labels could take a head of baseline's past what nginx or the caller takes, and so fail the request.
func (s labelSpace) isTight(head http.Header, fieldBytes int) bool {
	return slices.ContainsFunc(headLimits(fieldBytes), func(l headLimit) bool {
		room := l.room(head)
		return room >= 0 && room < s.added(l.perField)
	})
}

// labelsFor returns the labels that fit in an answer with this head. A tight one of baseline's never gets a token.
// Nor is it ever replaced, so the outcomes that are lost say nothing of a plan.
func (v verdict) labelsFor(head http.Header, fieldBytes int) []label {
	labels := v.labels
	if last := len(labels) - 1; last >= 0 && labels[last].name == tokenHeader && v.enhanced == nil && v.space.isTight(head, fieldBytes) {
		labels = labels[:last]
	}
	for _, limit := range headLimits(fieldBytes) {
		if room := limit.room(head); room >= 0 && (limit.perField != textPerField || !v.pastNginx) {
			labels = fitting(labels, room-framingText, limit.perField)
		}
	}
	return labels
}

func fitting(labels []label, room, perField int) []label {
	for i, l := range labels {
		if room -= len(l.name) + len(l.value) + perField; room < 0 {
			return labels[:i]
		}
	}
	return labels
}

func (v verdict) addLabels(head http.Header) {
	for _, l := range v.labelsFor(head, maxFieldBytes) {
		head.Set(l.name, l.value)
	}
}
