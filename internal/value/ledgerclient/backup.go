package ledgerclient

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A backup file is this line, and then the parts of a scan, each after its length.
const backupHeader = "ebb ledger backup, format 1\n"

// These bound one proposal of rows.
const restoreRows, restoreBytes = 1 << 14, 3 << 19

// Backup writes all of one node's records and estimates, as of one moment, and returns what it holds.
// Signing keys are left out. Of q it uses Node and Progress.
func (c *Client) Backup(ctx context.Context, q Query, w io.Writer) (info *ebbv1.LedgerInfo, err error) {
	if _, err := io.WriteString(w, backupHeader); err != nil {
		return nil, err
	}
	var newest int64
	err = c.parts(ctx, Query{Node: q.Node, Progress: q.Progress, keptTallies: true}, func(part *ebbv1.ScanPart, rows *block.Block) error {
		newest = max(newest, newestUpTo(rows, math.MaxInt64))
		if head := part.GetHead(); head != nil {
			info = head
		} else if end := part.GetEnd(); end != nil {
			end.Newest = min(newest, time.Now().Unix()) // A token's date is wrong if its controller's clock was.
			end.PrunedBeforeCrc = new(timesCRC(end))
		}
		_, err := protodelim.MarshalTo(w, part)
		return err
	})
	return info, err
}

// newestUpTo returns the latest time of issue that is not after limit, or zero.
func newestUpTo(rows *block.Block, limit int64) (newest int64) {
	for i := range rows.Rows {
		if issued := int64(rows.Rows[i].Issued); issued <= limit {
			newest = max(newest, issued)
		}
	}
	return newest
}

func timesCRC(end *ebbv1.ScanEnd) uint32 {
	times := binary.BigEndian.AppendUint64(nil, uint64(end.GetPrunedBefore()))
	if end.GetNewest() != 0 {
		times = binary.BigEndian.AppendUint64(times, uint64(end.GetNewest()))
	}
	return crc32.Checksum(times, crc32.MakeTable(crc32.Castagnoli))
}

// checkEnd covers what no other checksum does. In an older file, only a time that cannot be right is noticed.
func checkEnd(head *ebbv1.LedgerInfo, end *ebbv1.ScanEnd) error {
	switch {
	case len(end.ProtoReflect().GetUnknown()) > 0,
		end.PrunedBeforeCrc != nil && end.GetPrunedBeforeCrc() != timesCRC(end),
		end.PrunedBeforeCrc == nil && (end.GetNewest() != 0 || end.GetPrunedBefore() > time.Now().Unix()):
		return errors.New("the end of the backup is damaged")
	case head.GetDoomedBefore() > end.GetPrunedBefore():
		return errors.New("the backup is damaged: its start and its end give different times for the last prune")
	}
	return nil
}

func readBackup(r io.Reader, progress func(done, total uint64), visit partVisitor) error {
	in := bufio.NewReader(r)
	if header, _ := in.Peek(len(backupHeader)); string(header) != backupHeader {
		return fmt.Errorf("not a backup that this build reads: it does not start with %q", backupHeader)
	}
	_, _ = in.Discard(len(backupHeader)) // They were just peeked.
	var head *ebbv1.LedgerInfo
	err := walk(func() (*ebbv1.ScanPart, error) {
		part := &ebbv1.ScanPart{}
		err := protodelim.UnmarshalOptions{MaxSize: maxAnswer}.UnmarshalFrom(in, part)
		if head = cmp.Or(part.GetHead(), head); err == nil && part.GetEnd() != nil {
			err = checkEnd(head, part.GetEnd())
		}
		return part, err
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

// RestoreOptions may be left zero.
type RestoreOptions struct {
	// Written is the file's time.
	Written time.Time
	// WithPruned also adds what an unfinished prune had yet to delete. That is no fair sample, so it biases reports.
	WithPruned bool
	Progress   func(done, total uint64)
}

// Restore adds a backup's records to the ledger. It deletes nothing and counts nothing twice, so an
// interrupted restore can be run again. The estimates are restored too, unless the ledger has
// already taken live records, or those of a newer backup. A ledger that was made anew under the backup's id may have had a day of them.
func (c *Client) Restore(ctx context.Context, r io.Reader, o RestoreOptions) (*ebbv1.RestoreResponse, error) {
	return c.restore(ctx, o, func(visit partVisitor) error { return readBackup(r, o.Progress, visit) })
}

func (c *Client) restore(ctx context.Context, o RestoreOptions, read func(partVisitor) error) (*ebbv1.RestoreResponse, error) {
	total := &ebbv1.RestoreResponse{}
	send := c.restorer(ctx, total)
	var estimates []*ebbv1.ScanPart
	var newest, newestWritten, doomedBefore int64
	var head *ebbv1.LedgerInfo
	now := time.Now().Unix()
	return total, read(func(part *ebbv1.ScanPart, rows *block.Block) error {
		switch p := part.Part.(type) {
		case *ebbv1.ScanPart_Head:
			doomedBefore, head = p.Head.GetDoomedBefore(), p.Head
		case *ebbv1.ScanPart_Tally:
			return send(part)
		case *ebbv1.ScanPart_Estimators:
			estimates = append(estimates, part)
		case *ebbv1.ScanPart_End:
			if p.End.Newest == 0 || p.End.Newest > now { // The file is of 48a21cb, or was made under a wrong clock.
				p.End.Newest = cmp.Or(newestWritten, newest) // A file that is older than all its records has a wrong time.
			}
			var err error
			if p.End.MadeBy, err = c.madeBy(ctx, head); err != nil {
				return err
			}
			return sendUncrossed(ctx, append(estimates, part), send)
		}
		newest = max(newest, newestUpTo(rows, now))
		newestWritten = max(newestWritten, newestUpTo(rows, min(now, o.Written.Unix())))
		if had := len(rows.Rows); !o.WithPruned {
			rows.Rows = slices.DeleteFunc(rows.Rows, func(r block.Row) bool { return int64(r.Issued) < doomedBefore })
			total.Pruned += uint64(had - len(rows.Rows))
		}
		return sendRows(rows, send)
	})
}

// madeBy returns the name in the id of the ledger that made a backup. Versions before 0.5 did not write that, so theirs
// count as this ledger's if one of its members has the address that they were read from.
func (c *Client) madeBy(ctx context.Context, head *ebbv1.LedgerInfo) (uint64, error) {
	if head.GetFoundedAs() == 0 && head.GetSelf() != "" {
		own, err := onStep(ctx, c, ebbv1.LedgerClient.Describe, &ebbv1.DescribeLedgerRequest{})
		if err != nil || slices.Contains(own.GetVoters(), head.GetSelf()) {
			return own.GetFoundedAs(), err
		}
	}
	return cmp.Or(head.GetFoundedAs(), head.GetGroup()), nil
}

// restorer returns a function that restores one part, and adds the result to total.
func (c *Client) restorer(ctx context.Context, total *ebbv1.RestoreResponse) func(*ebbv1.ScanPart) error {
	return func(part *ebbv1.ScanPart) error {
		step, err := onStep(ctx, c, ebbv1.LedgerClient.Restore, part)
		total.Added += step.GetAdded()
		total.AlreadyPresent += step.GetAlreadyPresent()
		total.Pruned += step.GetPruned()
		total.EstimatesRestored = step.GetEstimatesRestored()
		return err
	}
}

// sendRows sends one part at a time: a notice that arrived after its own outcome would be dropped.
func sendRows(rows *block.Block, send func(*ebbv1.ScanPart) error) (err error) {
	for from := 0; from < len(rows.Rows) && err == nil; from += restoreRows {
		err = sendSome(rows.Slice(from, min(from+restoreRows, len(rows.Rows))), send)
	}
	return err
}

// sendSome halves rows that are too large for a proposal. A slice has all of its block's names, and a copy only its own.
func sendSome(rows *block.Block, send func(*ebbv1.ScanPart) error) error {
	if data := rows.AppendTo(nil); len(data) <= restoreBytes {
		return send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Block{Block: data}})
	}
	middle := len(rows.Rows) / 2
	for _, half := range []*block.Block{rows.Slice(0, middle), rows.Slice(middle, len(rows.Rows))} {
		var copied block.Block
		_ = half.Each(func(r *Record) error {
			copied.Add(r)
			return nil
		})
		if err := sendSome(&copied, send); err != nil {
			return err
		}
	}
	return nil
}

// sendUncrossed sends the parts in order, and starts again if another restore's came between them.
func sendUncrossed(ctx context.Context, parts []*ebbv1.ScanPart, send func(*ebbv1.ScanPart) error) error {
	_, err := backoff.Retry(ctx, func() (none struct{}, _ error) {
		for _, part := range parts {
			if err := send(part); status.Code(err) == codes.Aborted {
				return none, err
			} else if err != nil {
				return none, backoff.Permanent(err)
			}
		}
		return none, nil
	}, backoff.WithMaxElapsedTime(stepTimeout))
	return err
}
