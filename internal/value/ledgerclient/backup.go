package ledgerclient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A backup file is this line, and then the parts of a scan, each after its length.
const backupHeader = "ebb ledger backup, format 1\n"

// restoreRows is how many rows go into one proposal.
const restoreRows = 1 << 14

// Backup writes all of one node's records and estimates, as of one moment, and returns what it holds.
// Signing keys are left out. Of q it uses Node and Progress.
func (c *Client) Backup(ctx context.Context, q Query, w io.Writer) (info *ebbv1.LedgerInfo, err error) {
	if _, err := io.WriteString(w, backupHeader); err != nil {
		return nil, err
	}
	err = c.parts(ctx, Query{Node: q.Node, Progress: q.Progress}, func(part *ebbv1.ScanPart, _ *block.Block) error {
		if head := part.GetHead(); head != nil {
			info = head
		}
		_, err := protodelim.MarshalTo(w, part)
		return err
	})
	return info, err
}

func readBackup(r io.Reader, progress func(done, total uint64), visit partVisitor) error {
	in := bufio.NewReader(r)
	if header, _ := in.Peek(len(backupHeader)); string(header) != backupHeader {
		return fmt.Errorf("not a backup that this build reads: it does not start with %q", backupHeader)
	}
	_, _ = in.Discard(len(backupHeader)) // They were just peeked.
	err := walk(func() (*ebbv1.ScanPart, error) {
		part := &ebbv1.ScanPart{}
		return part, protodelim.UnmarshalOptions{MaxSize: maxAnswer}.UnmarshalFrom(in, part)
	}, progress, visit)
	if _, more := in.Peek(1); err == nil && more == nil {
		return errors.New("there is more after the end of the backup")
	}
	return err
}

// CheckBackup reads a whole backup, and fails if any of it is missing or damaged.
func CheckBackup(ctx context.Context, r io.Reader, progress func(done, total uint64)) error {
	return readBackup(r, progress, func(*ebbv1.ScanPart, *block.Block) error { return ctx.Err() })
}

// Restore adds a backup's records to the ledger. It deletes nothing and counts nothing twice, so an
// interrupted restore can be run again. The estimates are restored too, unless the ledger has
// already taken live records, or those of a newer backup.
func (c *Client) Restore(ctx context.Context, r io.Reader, progress func(done, total uint64)) (*ebbv1.RestoreResponse, error) {
	total := &ebbv1.RestoreResponse{}
	send := func(part *ebbv1.ScanPart) error {
		step, err := onStep(ctx, c, ebbv1.LedgerClient.Restore, part)
		total.Added += step.GetAdded()
		total.AlreadyPresent += step.GetAlreadyPresent()
		total.Pruned += step.GetPruned()
		total.EstimatesRestored = step.GetEstimatesRestored()
		return err
	}
	return total, readBackup(r, progress, func(part *ebbv1.ScanPart, rows *block.Block) error {
		if part.GetBlock() == nil {
			return send(part)
		}
		// One at a time: a notice that arrived after its own outcome would be dropped.
		for from := 0; from < len(rows.Rows); from += restoreRows {
			some := rows.Slice(from, min(from+restoreRows, len(rows.Rows)))
			if err := send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Block{Block: some.AppendTo(nil)}}); err != nil {
				return err
			}
		}
		return nil
	})
}
