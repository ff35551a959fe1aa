package desk

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestACutOutlastsTheRestartOfAllItsClients(t *testing.T) {
	f := start(t, answering(gateID, func(*pb.Job) []byte { return nil }))
	saved, _ := proto.Marshal(&pb.SavedCell{Scope: &pb.SavedScope{Cuts: []*pb.SavedCut{{Plan: "deep", Endpoint: "home", RestS: 320}}}})
	c := f.connect()
	_ = c.SendProto(lanewire.FromClient, &pb.FromClient{Report: &pb.ClientReport{Saved: saved}})
	for cut := false; !cut; {
		cut = len(f.receive(c, 0).Terms.GetCuts()) > 0
	}
	cell := f.cell()
	_ = c.Close()
	f.await("the client to leave", func() bool { return f.clients() == 0 })
	f.mu.Lock()
	cell.left = cell.left.Add(-2 * linger)
	f.mu.Unlock()
	f.await("the cell to close", func() bool { return f.cell() == nil })
	c = f.connect()
	_ = c.SendProto(lanewire.FromClient, &pb.FromClient{Report: &pb.ClientReport{}})
	var terms *pb.CellTerms
	for terms == nil {
		terms = f.receive(c, 0).Terms
	}
	if len(terms.Cuts) != 1 {
		t.Errorf("a new client is told %v", terms)
	}
}
