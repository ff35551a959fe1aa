package front

import "net/http"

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

// tightness reports whether labels could take a head of baseline's past what nginx or the caller takes, and so fail the request.
// If so, room is what is left, counting perField. A head that is past a limit already shows that the limit does not apply.
func tightness(head http.Header, fieldBytes int) (room, perField int, tight bool) {
	for _, limit := range []struct{ bytes, perField int }{{maxHeadText, textPerField}, {fieldBytes, hpackPerField}} {
		if room := limit.bytes - sizeOf(head, limit.perField); room >= 0 && room < labelText+framingText {
			return room - framingText, limit.perField, true
		}
	}
	return 0, 0, false
}

// labelsFor returns the labels of an answer with this head. A tight one gets those that fit, and never a token.
// Nor is it ever replaced, so the outcomes that are lost say nothing of a plan.
// Long names can make labels of over labelText. Those too are cut to what nginx takes.
func (v verdict) labelsFor(head http.Header, fieldBytes int) []label {
	room, perField, tight := tightness(head, fieldBytes)
	if !tight {
		room, perField = maxHeadText-framingText-sizeOf(head, textPerField), textPerField
	}
	if takesMore := tight && v.enhanced != nil || !tight && room < 0; takesMore {
		return v.labels
	}
	for i, l := range v.labels {
		if room -= len(l.name) + len(l.value) + perField; room < 0 || tight && l.name == tokenHeader {
			return v.labels[:i]
		}
	}
	return v.labels
}

func (v verdict) addLabels(head http.Header) {
	for _, l := range v.labelsFor(head, maxFieldBytes) {
		head.Set(l.name, l.value)
	}
}
