package ledgerclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// lastCommandOf03 is what a node that knows no named outcomes gives as its last command.
const lastCommandOf03 = 8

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
	// Outcome, with Merged, is the name of the outcome that the records have.
	Outcome string
	// Head, if set, hears about the copy before its first record.
	Head func(*ebbv1.LedgerInfo)
	// Progress, if set, hears how many rows have been read, and about how many the ledger has.
	Progress func(done, total uint64)

	fromBlock   uint64
	keptTallies bool
	preview     func(*Record) error // Sees the first block's records ahead of their turn.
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
			if q.Outcome != "" && head.GetLastCommand() <= lastCommandOf03 {
				return ErrUpgrading
			}
			// A prune that has not ended has left some of these, and more outcomes than notices.
			if since = max(since, head.GetDoomedBefore()); q.Head != nil {
				q.Head(head)
			}
		}
		if q.preview != nil && len(rows.Rows) > 0 {
			_, q.preview = rows.Each(q.preview), nil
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

func (c *Client) parts(ctx context.Context, q Query, visit partVisitor) error {
	request := &ebbv1.ScanRequest{
		Merged: q.Merged, Since: unix(q.Since), Until: unix(q.Until), FromBlock: q.fromBlock, Outcome: q.Outcome, KeptTallies: q.keptTallies,
	}
	return onStream(ctx, c, q.Node, ebbv1.LedgerClient.Scan, request, func(next func() (*ebbv1.ScanPart, error)) error {
		return walk(next, q.Progress, visit)
	})
}

// onStream lets read take the answers of the node at addr, or of the leader. It ends the call if the node falls silent.
func onStream[In, Out any](
	ctx context.Context, c *Client, addr string, call method[In, grpc.ServerStreamingClient[Out]], in In, read func(next func() (*Out, error)) error,
) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(stepTimeout, func() { cancel(fmt.Errorf("no answer from the ledger in %v", stepTimeout)) })
	defer silence.Stop()
	if addr == "" {
		if addr, err = c.Leader(ctx); err != nil {
			return err
		}
	}
	// A connection of its own, since the client drops others that it has no more use for.
	conn, err := c.cfg.Transport.GRPCClient(addr, transport.Server)
	if err != nil {
		return err
	}
	defer conn.Close()
	admitted, err := c.guard.Admit(ctx, c.cfg.Addrs, addr, patientConn{conn}, stepTimeout)
	if err != nil {
		return errors.Join(named(addr, err), context.Cause(ctx))
	}
	stream, err := call(ebbv1.NewLedgerClient(conn), admitted, in, grpc.MaxCallRecvMsgSize(maxAnswer), grpc.WaitForReady(true))
	if err != nil {
		return errors.Join(named(addr, err), context.Cause(ctx))
	}
	return read(func() (*Out, error) {
		silence.Reset(stepTimeout)
		defer silence.Stop()
		part, err := stream.Recv()
		if err != nil && !errors.Is(err, io.EOF) {
			err = errors.Join(named(addr, err), context.Cause(ctx))
		}
		return part, err
	})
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
	var tallies tallyCheck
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
		case *ebbv1.ScanPart_Tally:
			if !tallies.take(p.Tally) {
				return errors.New("a kept tally does not match its checksum")
			}
		case *ebbv1.ScanPart_End:
			if p.End.GetTallyPieces() != tallies.pieces {
				return fmt.Errorf("read %d pieces of tallies of %d", tallies.pieces, p.End.GetTallyPieces())
			}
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

// TallyChecksum returns the checksum of a tally before any of its data, which UpdateChecksum adds.
func TallyChecksum(hour int64, facts uint64) uint64 {
	return UpdateChecksum(0, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(hour)), facts))
}

// UpdateChecksum adds data to a CRC-64.
func UpdateChecksum(sum uint64, data []byte) uint64 {
	return crc64.Update(sum, crc64.MakeTable(crc64.ECMA), data)
}

// tallyCheck follows the pieces of the kept tallies.
type tallyCheck struct{ pieces, size, checksum uint64 }

func (c *tallyCheck) take(p *ebbv1.TallyPiece) (sound bool) {
	if p.GetIndex() == 0 {
		c.size, c.checksum = 0, TallyChecksum(p.GetHour(), p.GetFacts())
	}
	c.pieces, c.size, c.checksum = c.pieces+1, c.size+uint64(len(p.GetData())), UpdateChecksum(c.checksum, p.GetData())
	return (c.size >= p.GetSize()) == (c.checksum == p.GetChecksum()) && c.size <= p.GetSize()
}
