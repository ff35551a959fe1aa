package ledger

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestRecordsWithNoPlanKeepOutNoBackupsEstimates(t *testing.T) {
	t.Parallel()
	lost, empty, source := newCluster(t, 1), newCluster(t, 1), newSource(1)
	lost.send(source.entries(500, time.Now()))
	planless := source.signer.Issue(token.Assignment{Issued: time.Now().Unix(), SampleRate: 1}, "user")
	empty.send([]*ebbv1.LedgerEntry{{Token: planless}, ledgerclient.Entry(planless, "", 1)})
	empty.restore(lost.backup())
	if !proto.Equal(learned(empty.client.Estimates(patient(t), false)), learned(lost.client.Estimates(patient(t), false))) {
		t.Error("the estimates are not the backup's")
	}
}

func TestNoImportVoidsAnEarlierSourcesTokens(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	var keys [][]byte
	for i := range maxKeys + 1 {
		keys = append(keys, fmt.Append(nil, "source ", i))
	}
	for _, key := range keys[:min(40, len(keys))] {
		must(c.client.Keys(patient(t), key))
	}
	if _, err := c.client.Keys(patient(t), keys...); err == nil {
		t.Error("it took more keys than it can hold")
	}
	c.send([]*ebbv1.LedgerEntry{{Token: token.NewSigner(keys[0]).Issue(token.Assignment{Issued: time.Now().Unix(), SampleRate: 1}, "")}})
}
