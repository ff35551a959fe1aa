package ledgerclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// Record is one row of the ledger.
type Record = uplift.Record

// A Query says what to read. All of it comes from one moment of one node's copy, which holds at
// least everything that was acknowledged before the read began.
type Query struct {
	// Node is the address to read from. Empty means the leader.
	Node string
	// Since and Until keep the assignments issued in [Since, Until). A zero time is no bound.
	Since, Until time.Time
	// Merged gives one record for each assignment, with its outcome if it has one. Otherwise an
	// outcome may come beside an earlier notice of its assignment, which is cheaper to read.
	Merged bool
	// Head, if set, hears about the copy before its first record.
	Head func(*ebbv1.LedgerInfo)
	// Progress, if set, hears how many rows have been read, and about how many the ledger has.
	Progress func(done, total uint64)

	fromBlock uint64
}

func unix(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return cmp.Or(t.Unix(), -1) // Zero would be no bound.
}

// Records reads every assignment from the node at addr. See Scan.
func (c *Client) Records(ctx context.Context, addr string, visit func(*Record) error) error {
	return c.Scan(ctx, Query{Node: addr, Merged: true}, visit)
}

// Scan calls visit with each record, in no set order, and reuses the record between calls.
// It returns nil only if it has seen them all.
func (c *Client) Scan(ctx context.Context, q Query, visit func(*Record) error) error {
	since, until := unix(q.Since), unix(q.Until)
	return c.parts(ctx, q, func(part *ebbv1.ScanPart, rows *block.Block) error {
		if head := part.GetHead(); head != nil {
			// A prune that has not ended has left some of these, and more outcomes than notices.
			if since = max(since, head.GetDoomedBefore()); q.Head != nil {
				q.Head(head)
			}
		}
		return rows.Each(func(r *Record) error {
			if r.Issued < since || until != 0 && r.Issued >= until {
				return nil
			}
			r.First = r.First || q.Merged
			return visit(r)
		})
	})
}

func (c *Client) parts(ctx context.Context, q Query, visit partVisitor) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(stepTimeout, func() { cancel(fmt.Errorf("no answer from the ledger in %v", stepTimeout)) })
	defer silence.Stop()
	if q.Node == "" {
		if q.Node, err = c.Leader(ctx); err != nil {
			return err
		}
	}
	// A connection of its own, since the client drops others that it has no more use for.
	conn, err := c.cfg.Transport.GRPCClient(q.Node, transport.Server)
	if err != nil {
		return err
	}
	defer conn.Close()
	admitted, err := c.guard.Admit(ctx, c.cfg.Addrs, q.Node, patientConn{conn}, stepTimeout)
	if err != nil {
		return errors.Join(named(q.Node, err), context.Cause(ctx))
	}
	node := ebbv1.NewLedgerClient(conn)
	request := &ebbv1.ScanRequest{Merged: q.Merged, Since: unix(q.Since), Until: unix(q.Until), FromBlock: q.fromBlock}
	stream, err := node.Scan(admitted, request, grpc.MaxCallRecvMsgSize(maxAnswer), grpc.WaitForReady(true))
	if err != nil {
		return errors.Join(named(q.Node, err), context.Cause(ctx))
	}
	return walk(func() (*ebbv1.ScanPart, error) {
		silence.Reset(stepTimeout)
		defer silence.Stop()
		part, err := stream.Recv()
		if err != nil && !errors.Is(err, io.EOF) {
			err = errors.Join(named(q.Node, err), context.Cause(ctx))
		}
		return part, err
	}, q.Progress, visit)
}

// patientConn waits for a node that is starting.
type patientConn struct{ *grpc.ClientConn }

func (c patientConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) error {
	return c.ClientConn.Invoke(ctx, method, in, out, append(opts, grpc.WaitForReady(true))...)
}

// A partVisitor gets each part of a scan with its rows, which only a block has.
type partVisitor func(*ebbv1.ScanPart, *block.Block) error

// walk reads a scan from a node or a backup file, and checks that it is whole.
func walk(next func() (*ebbv1.ScanPart, error), progress func(done, total uint64), visit partVisitor) error {
	var rows block.Block
	var done, total uint64
	estimators := sha256.New()
	for {
		part, err := next()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("the records are cut short after %d rows", done)
		} else if err != nil {
			return err
		}
		rows.Reset()
		switch p := part.Part.(type) {
		case *ebbv1.ScanPart_Head:
			total = p.Head.GetRows()
		case *ebbv1.ScanPart_Block:
			if err := rows.Decode(p.Block); err != nil {
				return fmt.Errorf("after %d rows: %w", done, err)
			}
			done += uint64(len(rows.Rows))
		case *ebbv1.ScanPart_Estimators:
			estimators.Write(p.Estimators.GetData())
		case *ebbv1.ScanPart_End:
			if !bytes.Equal(estimators.Sum(nil), p.End.GetEstimatorsSha256()) {
				return errors.New("the saved estimates do not match their checksum")
			}
			if p.End.GetRows() != done {
				return fmt.Errorf("read %d rows of %d", done, p.End.GetRows())
			}
			return visit(part, &rows)
		}
		if err := visit(part, &rows); err != nil {
			return err
		}
		if progress != nil {
			progress(done, total)
		}
	}
}
