package ledger

import (
	"cmp"
	"context"
	"go/ast"
	"go/parser"
	gotoken "go/token"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// everyField has records that set each field between them, to numbers that are stored exactly.
func everyField(now int64) []uplift.Record {
	served := token.Assignment{
		ID: token.ID{Source: 7, Seq: 1}, Issued: now, User: 9, Segment: "s", Plan: "p", Version: "v", Served: "model",
		Treated: true, Delivered: true, Unlisted: true, Probability: 0.5, SampleRate: 0.25, Hint: 2, Shift: 0.5, Level: 4,
		Refused: token.Refused{Plan: "q", Version: "w", Probability: 0.75, Hint: 1, Shift: 0.25},
	}
	control := token.Assignment{ID: token.ID{Source: 7, Seq: 2}, Issued: now, Plan: "p", Probability: 0.5, SampleRate: 1}
	control.Shared.Plans, _ = token.AddSharing("", "q", "w")
	control.Shared.Odds[0] = 2
	return []uplift.Record{
		{Assignment: served, First: true}, {Assignment: served, HasOutcome: true, Outcome: 3},
		{Assignment: control, First: true}, {Assignment: control, HasOutcome: true, Outcome: 1, Name: "click"},
		{Assignment: token.Assignment{ID: token.ID{Source: 7, Seq: 3}, Issued: now, Sticky: true, SampleRate: 1}, First: true},
	}
}

// unset names the exported fields that are zero in all of the values.
func unset(path string, values []reflect.Value) (names []string) {
	of := values[0].Type()
	if !slices.ContainsFunc(values, func(v reflect.Value) bool { return !v.IsZero() }) {
		return []string{path}
	}
	for i := 0; of.Kind() == reflect.Struct && i < of.NumField(); i++ {
		var fields []reflect.Value
		for _, v := range values {
			fields = append(fields, v.Field(i))
		}
		if of.Field(i).IsExported() {
			names = append(names, unset(path+"."+of.Field(i).Name, fields)...)
		}
	}
	return names
}

// fates says what a backup and an import do with each table. Those with a check are carried.
var fates = map[string]func(t *testing.T, c *cluster) any{
	"tableBlocks":     recordsOf,
	"tableJournal":    recordsOf,
	"tableKept":       keptOf,
	"tableKeptHeads":  keptOf,
	"tableEstimators": estimatorsOf,
	"tableKeys":       func(t *testing.T, c *cluster) any { return must(c.client.Keys(patient(t))) },
	"tableCounted":    func(_ *testing.T, c *cluster) any { return c.hosts[0].node.machine.forgottenBefore() },

	// These are made again from the records.
	"tableSeen": nil, "tableSummaries": nil, "tableMeta": nil, "tableFiled": nil, "tableHeads": nil, "tableTallies": nil, "tableTallied": nil,
	"tableFine": nil, "tableFineHeads": nil, "tableFineReach": nil, "tableRuns": nil, "tableSeconds": nil, "tableDays": nil, "tableDayHeads": nil,
	// These say what was done to one ledger.
	"tableDate": nil, "tableUpload": nil, "tableDoomed": nil, "tableForgotten": nil, "tableThinned": nil,
}

func recordsOf(t *testing.T, c *cluster) any {
	var all []uplift.Record
	must(0, c.client.Scan(patient(t), ledgerclient.Query{}, func(r *uplift.Record) error {
		all = append(all, *r)
		return nil
	}))
	slices.SortFunc(all, func(a, b uplift.Record) int { return cmp.Or(a.ID.Compare(b.ID), cmp.Compare(a.Outcome, b.Outcome)) })
	return all
}

func keptOf(t *testing.T, c *cluster) any {
	var pieces [][]byte
	must(0, c.hosts[0].node.group.View(patient(t), func(_ context.Context, db pebble.Reader) error {
		_, err := sendKept(db, func(part *ebbv1.ScanPart) error {
			pieces = append(pieces, part.GetTally().Data)
			return nil
		})
		return err
	}))
	return pieces
}

// estimatorsOf gives a figure for each field of the estimators.
func estimatorsOf(t *testing.T, c *cluster) any {
	m := c.hosts[0].node.machine
	m.mu.Lock()
	defer m.mu.Unlock()
	e := &m.store.estimators
	figures := map[string]int{
		"unknown": e.unknown.Cells(), "zero": e.zero.Cells(), "strays": int(e.strays.Issued), "byPlan": len(e.byPlan),
		"named": len(e.named) * e.namedCells(), "shelved": len(e.shelved),
	}
	for field := range reflect.TypeFor[estimators]().Fields() {
		if figures[field.Name] == 0 {
			t.Errorf("the estimators' field %s is empty", field.Name)
		}
	}
	return figures
}

func TestEveryTableIsCarriedOrSaidNotToBe(t *testing.T) {
	ast.Inspect(must(parser.ParseFile(gotoken.NewFileSet(), "keys.go", nil, 0)), func(n ast.Node) bool {
		if spec, ok := n.(*ast.ValueSpec); ok {
			if of, ok := spec.Type.(*ast.Ident); ok && of.Name == "table" {
				if _, known := fates[spec.Names[0].Name]; !known {
					t.Errorf("carry %s through a backup and an import, and add it to fates", spec.Names[0].Name)
				}
			}
		}
		return true
	})
}

func TestEveryStoredFieldIsCarriedByABackupAndAnImport(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		records := everyField(time.Now().Unix())
		var values []reflect.Value
		var rows block.Block
		for _, r := range records {
			values = append(values, reflect.ValueOf(r))
			rows.Add(&r)
		}
		// Only the estimators keep what features have taught them.
		if names := unset("Record", values); !slices.Equal(names, []string{"Record.Assignment.Features"}) {
			t.Fatalf("everyField leaves out %v", names)
		}

		from := newCluster(t, 1)
		from.send(newSource(1).entries(20, time.Now().Add(-5*time.Hour)))
		s := service{Node: from.hosts[0].node}
		for _, name := range []string{"shelved", "click"} {
			must(0, s.follow(patient(t), &ebbv1.OutcomeUses{Uses: []*ebbv1.OutcomeUse{{Plan: "p", Outcome: name}}}))
		}
		must(s.appendLive(patient(t), &rows))
		_, _, err := from.client.PruneAs(patient(t), ledgerclient.Pruning{Before: time.Now().Add(-2 * time.Hour), KeepTallies: true}, func(uint64) {})
		if got := must(recordsOf(t, from), err); !reflect.DeepEqual(got, records) {
			t.Fatalf("the source has\n%+v\nof\n%+v", got, records)
		}

		for way, carry := range map[string]func(to *cluster){
			"a backup": func(to *cluster) { to.restore(from.backup()) },
			"an import of a cluster": func(to *cluster) {
				must((&ledgerclient.Copier{From: from.client, To: to.client}).Pass(patient(t)))
				must(to.client.Keys(patient(t), must(from.client.Keys(patient(t)))...))
			},
			"an import of a folder": func(to *cluster) {
				must(0, s.group.View(patient(t), func(ctx context.Context, db pebble.Reader) error {
					_, err := s.cfg.salvage(ctx, db, nil, to.client)
					return err
				}))
			},
		} {
			to := newCluster(t, 1)
			carry(to)
			for name, contents := range fates {
				if contents == nil || name == "tableKeys" && way == "a backup" { // A viewer may make one.
					continue
				}
				if got, want := contents(t, to), contents(t, from); !reflect.DeepEqual(got, want) || reflect.ValueOf(want).IsZero() {
					t.Errorf("after %s, %s has\n%+v\nof\n%+v", way, name, got, want)
				}
			}
		}
	})
}
