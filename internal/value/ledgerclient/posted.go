package ledgerclient

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const batchShape = `want {"outcomes": [{"token": "...", "outcome": 1.5}]}`

// A named outcome has no field "outcome", because version 0.3 would pass over the name and store it as the one with none.
const entryShape = `an entry has only "token" and "outcome", or "token", "name" and "value"`

var errTooMany = fmt.Errorf("a batch holds at most %d outcomes and %d MiB", MaxBatch, maxBodyBytes>>20)

// pythonNonNumbers is what Python's json writes where JavaScript's writes null.
var pythonNonNumbers = regexp.MustCompile(`([:,\[])\s*(?:NaN|-?Infinity)`)

// A posting is the outcomes of one HTTP request. An entry that could not be read has no token or an
// outcome of NaN, so the ledger refuses and counts it like any other.
type posting struct {
	entries []*ebbv1.LedgerEntry
	faults  []error // For each entry: what was wrong with it, if anything.
}

// parseBatch fails only for a fault that belongs to no single entry.
func parseBatch(data []byte) (*posting, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err == nil && !json.Valid(data) {
		data = pythonNonNumbers.ReplaceAll(data, []byte("${1}null"))
		err = json.Unmarshal(data, new(json.RawMessage))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", batchShape, err)
	}
	in := validJSON{json.NewDecoder(bytes.NewReader(data)), data}
	if !in.enter('{') {
		return nil, errors.New(batchShape + ": the body is not an object")
	}
	b, listed := &posting{}, false
	var unknown error
	for in.More() {
		if name := in.name(); !strings.EqualFold(name, "outcomes") {
			unknown = fmt.Errorf("%s: the field %.40q is unknown", batchShape, name)
			in.value()
			continue
		}
		if listed = in.enter('['); !listed {
			return nil, errors.New(batchShape + `: "outcomes" is not a list`)
		}
		for in.More() {
			if len(b.entries) == MaxBatch {
				return nil, errTooMany
			}
			entry, fault := parseEntry(in)
			b.entries, b.faults = append(b.entries, entry), append(b.faults, fault)
		}
		in.leave()
	}
	if !listed {
		return nil, errors.New(batchShape + `: "outcomes" is missing`)
	}
	return b, unknown
}

// parseEntry refuses a field that it does not know, since that may change what the number means.
func parseEntry(in validJSON) (entry *ebbv1.LedgerEntry, fault error) {
	entry = &ebbv1.LedgerEntry{Outcome: new(math.NaN())}
	if !in.enter('{') {
		return entry, fmt.Errorf(`an entry must be an object with "token" and "outcome", not %.40s`, in.value())
	}
	var token, outcome, outcomeName, namedValue json.RawMessage
	for in.More() {
		switch name, value := strings.ToLower(in.name()), in.value(); {
		case name == "token" && token == nil:
			token = value
		case name == "outcome" && outcome == nil:
			outcome = value
		case name == "name" && outcomeName == nil:
			outcomeName = value
		case name == "value" && namedValue == nil:
			namedValue = value
		case name == "token" || name == "outcome" || name == "name" || name == "value":
			fault = fmt.Errorf("the field %q is given twice", name)
		default:
			fault = cmp.Or(fault, fmt.Errorf(`the field %.40q is unknown: %s`, name, entryShape))
		}
	}
	in.leave()
	var name string
	switch {
	case fault != nil:
		return entry, fault
	case json.Unmarshal(token, &entry.Token) != nil:
		return entry, errors.New(`"token" is missing, or is not a string`)
	case outcomeName != nil && json.Unmarshal(outcomeName, &name) != nil:
		entry.Named = &ebbv1.NamedOutcome{}
		return entry, errors.New(`"name" is not a string`)
	case outcome != nil && (name != "" || namedValue != nil), namedValue != nil && outcomeName == nil:
		return entry, errors.New(entryShape)
	case namedValue != nil && name == "": // json reads null as the empty string.
		entry.Named = &ebbv1.NamedOutcome{}
		return entry, errors.New(`"value" needs a "name" that is neither null nor empty: the outcome with no name goes in "outcome"`)
	case namedValue != nil:
		outcome = namedValue
	case name != "":
		return entry, errors.New(`"value" is missing`)
	case outcome == nil:
		return entry, errors.New(`"outcome" is missing`)
	}
	number, err := strconv.ParseFloat(string(outcome), 64)
	if err != nil {
		return entry, fmt.Errorf("%w, not %.40s", ErrBadOutcome, outcome)
	}
	return Entry(entry.Token, name, number), nil
}

// validJSON walks text that is known to be valid, so no step can fail. Unlike json.Unmarshal, it shows repeated names.
type validJSON struct {
	*json.Decoder
	text []byte
}

// enter steps into the next value if that opens with the bracket.
func (v validJSON) enter(bracket byte) bool {
	if bytes.TrimLeft(v.text[v.InputOffset():], " \t\r\n:,")[0] != bracket {
		return false
	}
	_, _ = v.Token()
	return true
}

func (v validJSON) leave() { _, _ = v.Token() }

func (v validJSON) name() string {
	token, _ := v.Token()
	name, _ := token.(string)
	return name
}

func (v validJSON) value() (raw json.RawMessage) {
	_ = v.Decode(&raw)
	return raw
}
