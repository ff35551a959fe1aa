package ledgerclient

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Copier moves the records and estimates of a ledger that may still be taking more.
type Copier struct {
	From, To *Client
	Progress func(done, total uint64)

	next   uint64 // the first block that may have records which no pass has seen
	newest int64  // the latest time of issue so far, which dates the estimates even if a pass has only older records
}

// Pass copies all that the source has acknowledged since the last pass began, as Restore would.
func (c *Copier) Pass(ctx context.Context) (*ebbv1.RestoreResponse, error) {
	var next uint64
	done, err := c.To.restore(ctx, RestoreOptions{}, func(visit partVisitor) error {
		return c.From.parts(ctx, Query{Progress: c.Progress, fromBlock: c.next, keptTallies: true}, func(part *ebbv1.ScanPart, rows *block.Block) error {
			next = max(next, part.GetHead().GetNextBlock())
			if c.newest = max(c.newest, newestUpTo(rows, time.Now().Unix())); part.GetEnd() != nil {
				part.GetEnd().Newest = c.newest
			}
			return visit(part, rows)
		})
	})
	if err == nil {
		c.next = next
	}
	return done, err
}

// RestoreParts is Restore for the parts of a scan that read gives, each with its decoded rows.
func (c *Client) RestoreParts(ctx context.Context, read func(give func(*ebbv1.ScanPart, *block.Block) error) error) (*ebbv1.RestoreResponse, error) {
	return c.restore(ctx, RestoreOptions{}, func(visit partVisitor) error { return read(visit) })
}

// EmptyBackup returns all of a backup that holds nothing. A ledger declines it, and then lets only later records end a withdrawal.
func EmptyBackup() *ebbv1.ScanEnd {
	nothing := sha256.Sum256(nil)
	return &ebbv1.ScanEnd{EstimatorsSha256: nothing[:]}
}

// DoubtGains lets only later records end a withdrawal.
func (c *Client) DoubtGains(ctx context.Context) error {
	end := &ebbv1.ScanPart{Part: &ebbv1.ScanPart_End{End: EmptyBackup()}}
	return sendUncrossed(ctx, []*ebbv1.ScanPart{end}, c.restorer(ctx, new(ebbv1.RestoreResponse)))
}

// Keys makes the ledger honor tokens under the given signing keys too, and returns all of its keys. Both lists start with the newest.
func (c *Client) Keys(ctx context.Context, add ...[]byte) ([][]byte, error) {
	held, err := onStep(ctx, c, ebbv1.LedgerClient.Keys, &ebbv1.SigningKeys{Keys: add})
	return held.GetKeys(), err
}
