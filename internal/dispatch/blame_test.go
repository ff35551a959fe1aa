package dispatch

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// blameCounter counts the complaints that reach gates.
type blameCounter struct {
	*rig
	blames int
}

func (b *blameCounter) ToGate(h *Host, m *pb.ToGate) {
	if b.rig.ToGate(h, m); m.Blame {
		b.blames++
	}
}

func TestOneClientsComplaintsRestNoGateWhileAnotherIsContent(t *testing.T) {
	r := newRig(t)
	counter, first, second := &blameCounter{rig: r}, r.client, r.Join(r.time, nil, "")
	r.fx = counter
	var id uint64
	// heard runs 20 orders for each client, and returns how many complaints reached the gates.
	heard := func(complains map[*Client]bool) int {
		counter.blames = 0
		for range 20 {
			for _, r.client = range []*Client{first, second} {
				id++
				r.send(id, r.order(on("model")), through(0))
				r.report(answer("a"), replica1, replica2)
				if complains[r.client] {
					r.FromClient(r.time, r.client, &pb.FromClient{Blame: r.about(id).Gates[0], BlamePlan: "plan"})
				}
				r.wait(contentFor / 20)
			}
		}
		return counter.blames
	}
	heard(nil)
	if heard(map[*Client]bool{first: true}); heard(map[*Client]bool{first: true}) > 0 {
		t.Errorf("%d complaints of a client that rejects everything reached the gates", counter.blames)
	}
	both := map[*Client]bool{first: true, second: true}
	if heard(both); heard(both) != 40 {
		t.Errorf("%d of 40 complaints reached the gates, with no client content", counter.blames)
	}
}

func TestAClientThatIsContentWithOtherGatesSilencesNoComplaint(t *testing.T) {
	r := newRig(t)
	counter := &blameCounter{rig: r}
	r.fx = counter
	clients := []*Client{r.client, r.Join(r.time, nil, "")}
	const rounds = 30
	for id := range uint64(2 * rounds) {
		r.client = clients[id%2]
		o := r.order(on("store"))
		o.Shard = []string{"a", "b"}[id%2]
		r.send(id+1, o, through(0))
		if r.report(answer("a"), shardA, shardB); o.Shard == "b" {
			r.FromClient(r.time, r.client, &pb.FromClient{Blame: shardB, BlamePlan: "plan"})
		}
		r.wait(10 * ms)
	}
	if counter.blames != rounds {
		t.Errorf("%d of %d complaints reached the gate", counter.blames, rounds)
	}
}

func TestOrdersThatAreNeverFinishedDoNotDiluteAClientsComplaints(t *testing.T) {
	r := newRig(t)
	counter, sound, faulty := &blameCounter{rig: r}, r.client, r.Join(r.time, nil, "")
	r.fx = counter
	var id uint64
	run := func(client *Client, stages ...*pb.OrderStage) {
		id, r.client = id+1, client
		r.send(id, r.order(stages...), through(0))
		r.report(answer("a"), shardA)
		r.FromClient(r.time, client, &pb.FromClient{Id: id, Withdraw: true})
	}
	for round := range 40 {
		if round == 20 {
			counter.blames = 0
		}
		run(sound, on("store"))
		run(faulty, on("store"))
		r.FromClient(r.time, faulty, &pb.FromClient{Blame: shardA, BlamePlan: "plan"})
		for range 3 {
			run(faulty, on("store"), on("model"))
		}
	}
	if counter.blames > 0 {
		t.Errorf("%d complaints of a client that rejects every whole result reached the gate", counter.blames)
	}
}
