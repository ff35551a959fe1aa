package ledgerclient

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/value/token"
)

func TestAValueWithNoNameIsNotTakenForTheUnnamedOutcome(t *testing.T) {
	for _, name := range []string{`null`, `""`, `NaN`} {
		posted, err := parseBatch([]byte(`{"outcomes": [{"token": "t", "name": ` + name + `, "value": 250}, {"token": "t", "name": ` + name + `, "outcome": 1}]}`))
		if err != nil {
			t.Fatal(err)
		}
		if e := posted.entries[0]; e.Named == nil || token.IsOutcomeName(e.Named.Name) || posted.faults[0] == nil {
			t.Errorf("a value named %s became %v", name, e)
		}
		if e := posted.entries[1]; e.Named != nil || e.GetOutcome() != 1 {
			t.Errorf("an outcome named %s became %v", name, e)
		}
	}
}
