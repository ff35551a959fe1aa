package quorum

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// pilotOnItsOldDisk returns a grown pilot of which only the first node runs, with the disk and the flags that it had alone.
func pilotOnItsOldDisk(t *testing.T) (c *cluster, first *host) {
	c, first, alone := grownPilot(t)
	kill(c.hosts...)
	first.disk = alone
	c.restart([]*host{first}, first)
	return c, first
}

// This test is expected to fail. It shows a limit that docs/replication.md states.
func TestAPilotsOldDiskOutOfItsGroupsReachTakesNoWrite(t *testing.T) {
	t.Parallel()
	c, first := pilotOnItsOldDisk(t)
	c.eventually("it leads or waits", func() bool { return c.leaderNow() != nil || first.node().Status().Awaits != nil })
	if c.leaderNow() != nil {
		t.Skip("expected to fail: its disk, its flags and its silent network are those of a pilot that never grew")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

// borrowFrom has h fetch a copy from a lender that says as little of itself as one whose folder does not open.
// It returns why the copy that came was refused, if it was.
func (h *host) borrowFrom(lender *host, evenDamaged bool) error {
	var at *pb.QuorumApplied
	var err error
	h.c.eventually("a copy has come", func() bool {
		if f := h.node().latest().folder; f != nil {
			own := f.identity.Load()
			at, err = fetchSpare(h.node(), lender, own, evenDamaged)
		}
		return at != nil
	})
	return err
}

func TestAStrayedPilotAndItsGroupDoNotReplaceEachOthersData(t *testing.T) {
	t.Parallel()
	c, first := pilotOnItsOldDisk(t)
	c.eventually("it leads", func() bool { return c.leaderNow() != nil })
	others := c.except(first)
	start(others...)
	c.eventually("it gives way", func() bool { return first.says("has led alone") })
	for _, evenDamaged := range []bool{false, true} {
		wantError(t, others[0].borrowFrom(first, evenDamaged), "group of one")
		wantError(t, first.borrowFrom(others[0], evenDamaged), "led alone")
	}

	own, heard := first.node().latest().folder.identity.Load(), statuses{}
	for _, h := range others {
		s := h.node().probe()
		heard[h.addr] = &pb.QuorumStatus{Cluster: s.Cluster, Id: s.Id, Roster: s.Roster, State: pb.QuorumState_QUORUM_STATE_FOLLOWER}
	}
	if heard.covers(own, 0) {
		t.Error("it would empty its folder for room")
	}
}

// A mark that the group lacks is left by a crash while it grows, or by an earlier time as a group of one.
func TestAMarkFromBeforeItsDiskKnewOfTheGroupKeepsNoNodeFromBeingMended(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	h := c.except(c.leader())[0]
	must(0, h.node().latest().folder.markSolo())
	kill(h)
	start(h)
	c.heal()
	must(0, h.borrowFrom(c.except(h)[0], false))
}

func TestWhichOtherClustersStopANodeThatIsAlone(t *testing.T) {
	for name, c := range map[string]struct {
		version      uint64
		former, lead string
		want         string
	}{
		"it was founded anew":                 {founding, "", "", "b"},
		"it once moved, and is an old disk":   {5, "x", "b", "b"},
		"the survivor of its own rebuild":     {5, "", "", ""},
		"two of those, which it has unseated": {5, "bc", "b", ""},
	} {
		own := rosterOf("a")
		own.Version, own.Former = c.version, strings.Split(c.former, "")
		if got := (statuses{"b": {Cluster: 2, Roster: rosterOf("abc"), Leader: c.lead}}).rival("a", 1, own); got != c.want {
			t.Errorf("%s: it gives way to %q", name, got)
		}
	}
}

func TestWhatAnOldDiskChangesByItselfDoesNotUnseatItsGroup(t *testing.T) {
	to := func(r *pb.QuorumRoster, index uint64, voters string, vacant ...*pb.QuorumSeat) *pb.QuorumRoster {
		return changed(r, &pb.QuorumRosterChange{BaseVersion: r.Version, Seats: append(rosterOf(voters).Seats, vacant...)}, index)
	}
	first := rosterOf("a")
	first.Version = founding
	away := to(first, 100, "x")
	back := to(away, 200, "a")
	grown := to(first, 10, "abc")
	shrunk := to(grown, 20, "b")
	inOrder := []*pb.QuorumRoster{first, away, back, to(back, 300, "a", &pb.QuorumSeat{Addr: "b"}), grown, shrunk, to(shrunk, 30, "y")}
	for i, older := range inOrder {
		for _, want := range inOrder[i+1:] {
			if got := (statuses{"a": {Cluster: 1, Roster: older}}).newestRoster(1, want); got != want || newer(older, want) != want {
				t.Errorf("%v is taken for newer than %v", older, want)
			}
		}
	}
}

func TestAStrayedPilotThatWasGivenAnotherSeatGivesWay(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, marked bool) {
		c, first := pilotOnItsOldDisk(t)
		c.eventually("it leads", func() bool { return c.leaderNow() != nil })
		if !marked {
			must(0, first.node().latest().folder.setIdentity(func(i *pb.QuorumIdentity) { i.Solos = i.Solos[:len(i.Solos)-1] }))
		}
		others := c.except(first)
		c.write(20) // Its indexes pass those of the growth.
		c.replace("", others[0].addr)
		start(others...)
		c.eventually("it gives way, and they lead", func() bool { return first.says("has led alone") && c.leaderNow() != nil })
	}
	inTurn(t, map[string]func(*testing.T){
		"after a start":                  func(t *testing.T) { run(t, true) },
		"from a snapshot of its process": func(t *testing.T) { run(t, false) },
	})
}

// This test is expected to fail. It shows a limit that the README states.
func TestAnOldDiskThatIsGrownAgainDoesNotUnseatItsGroup(t *testing.T) {
	first := rosterOf("a")
	grown := changed(first, &pb.QuorumRosterChange{BaseVersion: founding, Seats: rosterOf("abc").Seats}, 10)
	again := changed(first, &pb.QuorumRosterChange{BaseVersion: founding, Seats: rosterOf("axy").Seats}, 100)
	if newer(grown, again) == again {
		t.Skip("expected to fail: two whole groups share one id, and only an operator can say which to keep")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

// A pilot that was moved away from, and is added again, has marks that its group has replaced.
func TestALearnersOldMarkDoesNotMakeItAStrayWhenItIsPromoted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	h := c.joinNewHost()
	must(0, h.node().latest().folder.markSolo())
	c.replace("", h.addr)
	c.eventually("the group is whole", c.reportedWhole)
	if h.node().latest().folder.identity.Load().Solos != nil {
		t.Error("it kept the mark, so news of its promotion that outruns its log would stop it")
	}
}

func (c *cluster) wantSalvageFor(leader *host) {
	c.adjust = func(cfg *Config) {
		cfg.Salvage = func(_ context.Context, _ pebble.Reader, voters []string) error {
			if !slices.Contains(voters, leader.addr) {
				c.Errorf("it gives its data to %v", voters)
			}
			return nil
		}
	}
}

func TestAStrayedPilotGivesItsDataToAGroupThatHasANewID(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, renew func(*cluster, []*host)) {
		c, first, alone := grownPilot(t)
		others := c.except(first)
		kill(c.hosts...)
		start(others...)
		c.eventually("they miss only the first", func() bool {
			return len(others[0].node().Status().Awaits) == 1 && len(others[1].node().Status().Awaits) == 1
		})
		renew(c, others)
		c.wantSalvageFor(c.leader())
		first.disk = alone
		first.cut.Store(true)
		c.restart([]*host{first}, first)
		c.eventually("it leads", func() bool { return first.state() == "leader" })
		first.cut.Store(false)
		c.eventually("it has given its data", func() bool { return first.says("has given the group what it took then; empty") })
	}
	inTurn(t, map[string]func(*testing.T){
		"by an override": func(t *testing.T) { run(t, func(c *cluster, rest []*host) { c.override(rest...) }) },
		"by a rebuild": func(t *testing.T) {
			run(t, func(c *cluster, rest []*host) {
				kill(rest[1])
				must(0, c.admin().Rebuild(c.ctx(), rest[0].addr))
			})
		},
	})
}

// This test is expected to fail. It shows a limit that the README states.
func TestAStrayAlwaysKnowsItsGroupUnderANewID(t *testing.T) {
	group, seatAdded := &pb.QuorumStatus{Cluster: 2, Roster: rosterOf("abc"), Leader: "b"}, rosterOf("a")
	seatAdded.Seats, seatAdded.LoneSince = append(seatAdded.Seats, &pb.QuorumSeat{Addr: "b"}), founding
	if !kin(group, &pb.QuorumIdentity{Cluster: 1, Solos: []uint64{7}}) || (statuses{"b": group}).rival("a", 1, seatAdded) == "" {
		t.Skip("expected to fail: that group may be a stranger, or what a rebuild has left behind")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

func TestAStrayedPilotThatHasLostItsSeatGivesItsData(t *testing.T) {
	t.Parallel()
	c, first, alone := grownPilot(t)
	kill(first)
	c.replace(first.addr, "")
	c.wantSalvageFor(c.leader())
	first.disk = alone
	first.cut.Store(true)
	c.restart([]*host{first}, first)
	c.eventually("it leads", func() bool { return first.state() == "leader" })
	first.cut.Store(false)
	c.restart(c.hosts, first)
	c.eventually("it has given its data", func() bool { return first.says("and has given the group") })
}

func TestANodeThatWasRemovedFromAGroupOfTwoIsNotByItself(t *testing.T) {
	if byItself(rosterOf("b"), 'a') {
		t.Error("it would count as strayed once the other grows")
	}
}

// A node of 48a21cb reports rosters with no marks, and may apply its promotion before the pilot's database does.
func TestAPilotHasNotStrayedFromARosterThatItsOwnLogHolds(t *testing.T) {
	t.Parallel()
	growing, grown := startCluster(t, 1), startCluster(t, 1)
	growing.replace("", "127.0.0.1:1")
	grown.replace("", grown.joinNewHost().addr)
	grown.eventually("the group is whole", grown.reportedWhole)
	promotion, before := grown.hosts[0].node().probe().Roster, growing.hosts[0].node().latest().folder
	unmarked := &pb.QuorumRoster{Version: promotion.Version, Seats: promotion.Seats}
	f := &folder{cfg: before.cfg, store: before.store, log: grown.hosts[0].node().latest().folder.log}
	f.identity.Store(before.identity.Load())
	if f.strayed(unmarked) || !before.strayed(unmarked) {
		t.Errorf("strayed with the entry: %v, and without it: %v", f.strayed(unmarked), before.strayed(unmarked))
	}
}

func TestTheDiskThatAMovedPilotLeftStaysOutOnceItHasLedAlone(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, move func(c *cluster, from *host) *host) {
		c := startCluster(t, 1)
		first, left := c.hosts[0], c.hosts[0].image()
		moved := move(c, first)
		c.eventually("it has moved", func() bool { return slices.Equal(moved.node().Voters(), addrs(moved)) })
		c.write(20)
		c.wantSalvageFor(moved)
		first.disk = left
		first.cut.Store(true)
		c.restart([]*host{first}, first)
		c.eventually("it leads", func() bool { return first.state() == "leader" })
		kill(first)
		first.cut.Store(false)
		must(0, Admin{Group: "test", Addrs: addrs(moved)}.Replace(c.ctx(), "", first.addr))
		c.restart(c.hosts, first)
		c.eventually("it has given its data", func() bool { return first.says("and has given the group") })
	}
	inTurn(t, map[string]func(*testing.T){
		"by a copy of its folder": func(t *testing.T) {
			run(t, func(c *cluster, from *host) *host {
				kill(from)
				to := c.addHost()
				to.disk = from.disk
				c.restart([]*host{to}, to)
				return to
			})
		},
		"by adding and removing a seat": func(t *testing.T) {
			run(t, func(c *cluster, from *host) *host {
				to := c.joinNewHost()
				c.replace("", to.addr)
				c.heal()
				c.replace(from.addr, "")
				kill(from)
				return to
			})
		},
	})
}

func TestACopyThatOnlyRanElsewhereMakesNoPilotAStray(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1).hosts[0].node().latest().folder
	elsewhere := reseat(f.roster(), f.cfg.Addr, &pb.QuorumSeat{Addr: "b", Id: f.identity.Load().Id, Voter: true})
	if f.strayed(changed(f.roster(), elsewhere, 100)) {
		t.Error("it would tell the operator to empty its folder, though the move may have been given up")
	}
}

// strayBeside returns what a group of one that has this roster counts of a pilot's old disk that leads.
func strayBeside(roster *pb.QuorumRoster) statuses {
	old := rosterOf("a")
	old.Version = founding
	return statuses{"a": {Cluster: 1, Id: 'a', Roster: old, Term: 7, LastTerm: 7, LastIndex: 70, Committed: &pb.QuorumPosition{Term: 7, Index: 70}}}.ofGroup(1, roster)
}

// owes says whether b takes anything from what it has heard of a.
func owes(heard statuses) bool {
	return heard["a"].GetCluster() != 0 || heard["a"].GetCommitted() != nil || heard.survey("b", 1, rosterOf("ab")).floor.log.Index > 0
}

func TestAGroupShrunkToOneOwesNothingToAStray(t *testing.T) {
	if owes(strayBeside(&pb.QuorumRoster{Version: 9, Seats: rosterOf("b").Seats})) {
		t.Error("it would wait for the stray's entries")
	}
}

// This test is expected to fail. It shows a limit that the README states.
func TestAPilotThatMovedByACopyOwesNothingToItsOldFolder(t *testing.T) {
	if owes(strayBeside(&pb.QuorumRoster{Version: 9, LoneSince: founding, Seats: []*pb.QuorumSeat{{Addr: "b", Id: 'a', Voter: true}}})) {
		t.Skip("expected to fail: the move may have been given up, and then the old folder is the real one")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

// unmarkedStrays says whether a pilot's folder, as 48a21cb left it, stays out of a group that has these voters.
func unmarkedStrays(t *testing.T, voters string) bool {
	f := startCluster(t, 1).hosts[0].node().latest().folder
	must(0, f.setIdentity(func(i *pb.QuorumIdentity) { i.Solos = nil }))
	return f.strayed(rosterOf(voters))
}

func TestAnUnmarkedFolderStaysOutOfAPilotThatMoved(t *testing.T) {
	t.Parallel()
	if !unmarkedStrays(t, "b") {
		t.Error("it would join, perhaps with another history")
	}
}

// This test is expected to fail. It shows a limit that the README states.
func TestAFolderThatStrayedUnderAnOlderReleaseStaysOutOfAGrownGroup(t *testing.T) {
	t.Parallel()
	if !unmarkedStrays(t, "abc") {
		t.Skip("expected to fail: it looks like any old disk, whose vote the group may need")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

// pilotBesideItsCopy returns a pilot and a copy of it at another address, which both lead. Only the pilot's list has both.
func pilotBesideItsCopy(t *testing.T) (c *cluster, first, moved *host) {
	c = startCluster(t, 1)
	first, moved = c.hosts[0], c.addHost()
	moved.disk = first.image()
	kill(first)
	c.restart([]*host{moved}, moved)
	c.eventually("it has moved", func() bool { return slices.Equal(moved.node().Voters(), addrs(moved)) })
	for range 3 { // Its terms pass the copy's.
		c.restart([]*host{first}, first)
		c.eventually("it leads", func() bool { return c.leaderNow() == first })
	}
	c.eventually("the pilot has heard of its copy", func() bool {
		c.restart(c.hosts, first)
		c.eventually("it leads", func() bool { return c.leaderNow() == first })
		return seatAt(first.node().probe().Roster, moved.addr) != nil
	})
	return c, first, moved
}

func TestAnOldFolderThatKnowsOfItsCopyGivesWayOnceThatGrows(t *testing.T) {
	t.Parallel()
	c, first, moved := pilotBesideItsCopy(t)
	kill(moved)
	c.eventually("it has no callers to keep in touch with", func() bool { return len(first.node().peers.callers()) == 0 })
	first.cut.Store(true)
	c.restart([]*host{moved}, moved)
	must(0, Admin{Group: "test", Addrs: addrs(moved)}.Replace(c.ctx(), "", c.addHost().addr))
	first.cut.Store(false)
	c.eventually("it gives way", func() bool { return first.says("has led alone") })
}

func TestAChangeOfMembersDoesNotChooseBetweenTwoCopies(t *testing.T) {
	t.Parallel()
	c, first, _ := pilotBesideItsCopy(t)
	err := Admin{Group: "test", Addrs: addrs(first)}.Replace(c.ctx(), "", c.addHost().addr)
	if err == nil || !strings.Contains(err.Error(), "copies of one folder") {
		t.Errorf("got %v", err)
	}
}

func TestAGroupShrunkToOneDoesNotAwaitAStrayThatAnswers(t *testing.T) {
	heard := strayBeside(&pb.QuorumRoster{Version: 9, Seats: rosterOf("b").Seats})
	if found := heard.survey("b", 1, rosterOf("ab")); !found.enough {
		t.Errorf("it awaits %v", found.awaits)
	}
}

func TestAnOldDiskWithAMovedPilotsIDTakesTheSeatThatItIsGiven(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first, second := c.hosts[0], c.joinNewHost()
	c.replace("", second.addr)
	c.eventually("the group is whole", c.reportedWhole)
	old := first.image()
	c.replace(second.addr, "")
	kill(first, second)
	moved := c.addHost()
	moved.disk, first.disk = first.disk, old
	c.restart([]*host{moved}, moved)
	c.eventually("it has moved", func() bool { return slices.Equal(moved.node().Voters(), addrs(moved)) })
	c.restart([]*host{first, moved}, first)
	c.eventually("it runs under the same id", func() bool { return first.says("votes only for") })
	must(0, Admin{Group: "test", Addrs: addrs(moved)}.Replace(c.ctx(), "", first.addr))
	c.eventually("it has joined", func() bool { return first.state() == "follower" })
}

// pilotAndSnapshot returns a running pilot's folder, and the roster of its snapshot at another address.
func pilotAndSnapshot(t *testing.T) (*folder, *pb.QuorumRoster) {
	f := startCluster(t, 1).hosts[0].node().latest().folder
	move := reseat(f.roster(), f.cfg.Addr, &pb.QuorumSeat{Addr: "b", Id: f.identity.Load().Id, Voter: true})
	move.Solos = slices.Clone(f.identity.Load().Solos)
	return f, changed(f.roster(), move, 100)
}

func TestAPilotThatHearsOfItsSnapshotMarksWhatItTakesFromThen(t *testing.T) {
	t.Parallel()
	f, snapshot := pilotAndSnapshot(t)
	r := &replica{session: session{folder: f}, node: &Node{roster: snapshot}}
	if !r.outgrown() {
		t.Fatal("it leads on under a mark that the snapshot has too, so its later records would not be salvaged")
	}
	if must(0, f.markSolo()); r.outgrown() {
		t.Error("it reopens for ever")
	}
}

// This test is expected to fail. It shows a limit that the README states.
func TestAPilotThatNeverHeardOfItsSnapshotGivesItsRecords(t *testing.T) {
	t.Parallel()
	f, snapshot := pilotAndSnapshot(t)
	if !f.strayed(changed(snapshot, reseat(snapshot, "", &pb.QuorumSeat{Addr: "c"}), 101)) {
		t.Skip("expected to fail: the snapshot has the pilot's latest mark")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}
