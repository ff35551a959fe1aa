package quorum

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// rosterOf seats a voter at each letter.
func rosterOf(letters string) *pb.QuorumRoster {
	roster := new(pb.QuorumRoster)
	for _, addr := range letters {
		roster.Seats = append(roster.Seats, &pb.QuorumSeat{Addr: string(addr), Id: uint64(addr), Voter: true})
	}
	return roster
}

// The rosters are as 48a21cb wrote them, with no former members.
func TestWhichConfiguredNodesAreAwaited(t *testing.T) {
	for name, c := range map[string]struct{ seats, flags, admittedAnother, want string }{
		"one was replaced":               {"abd", "abcd", "abd", "abd"},
		"the flags were never changed":   {"abd", "abc", "abd", "abd"},
		"one of five was replaced":       {"abcdf", "abcde", "abcdf", "abcdf"},
		"another node knew the two gone": {"abe", "abcde", "bcd", "abe"},
		"three may have become five":     {"abc", "abcde", "abc", "abcde"},
		"four may have become five":      {"abcd", "abcde", "abc", "abcde"},
		"one may have become two":        {"a", "ab", "a", "ab"},
	} {
		n, f := &Node{cfg: Config{Peers: strings.Split(c.flags, "")}, cluster: 1, roster: rosterOf(c.seats)}, new(folder)
		f.identity.Store(&pb.QuorumIdentity{AdmittedBy: n.roster})
		heard := statuses{"b": {Cluster: 1, AdmittedBy: rosterOf(c.admittedAnother)}}
		if got := strings.Join(addrsOf(n.electorate(f, heard)), ""); got != c.want {
			t.Errorf("%s: it surveys %s", name, got)
		}
	}
}

// awaitedOnceShrunk returns whom a node surveys that has seen all the others in its flags removed.
func awaitedOnceShrunk(flags ...string) []string {
	n, f := &Node{cfg: Config{Peers: flags}, roster: rosterOf(flags[0])}, new(folder)
	n.roster.Former = flags[1:]
	f.identity.Store(new(pb.QuorumIdentity))
	return statuses{}.survey(flags[0], 0, n.electorate(f, nil)).awaits
}

func TestAPilotThatWasMovedDoesNotAwaitItsOldMachine(t *testing.T) {
	if awaits := awaitedOnceShrunk("b", "a"); awaits != nil {
		t.Errorf("it awaits %v", awaits)
	}
}

// This test is expected to fail. It shows a limit that docs/replication.md states.
func TestAGroupShrunkToOneStartsWithItsOldFlags(t *testing.T) {
	if awaitedOnceShrunk("a", "b", "c") != nil {
		t.Skip("expected to fail: its disk may be from before the group grew again, and to lead would lose records")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

// This test is expected to fail. It shows a limit that docs/replication.md states.
func TestAGroupThatAnOlderReleaseShrankStartsWithFlagsThatNameFive(t *testing.T) {
	n, f := &Node{cfg: Config{Peers: strings.Split("abcde", "")}, cluster: 1, roster: rosterOf("abc")}, new(folder)
	f.identity.Store(&pb.QuorumIdentity{AdmittedBy: n.roster}) // It grew to five and shrank again, and 48a21cb kept no trace of that.
	heard := statuses{"b": {Cluster: 1, AdmittedBy: n.roster}, "c": {Cluster: 1, AdmittedBy: n.roster}}
	if !heard.survey("a", 1, n.electorate(f, heard)).enough {
		t.Skip("expected to fail: two of these disks may be from before the group grew, and to lead would lose records")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

func TestFourSeatsAreSurveyedAsIfTheyMightBeFive(t *testing.T) {
	restarted := &pb.QuorumStatus{Cluster: 1}
	if (statuses{"b": restarted, "c": restarted}).survey("a", 1, rosterOf("abcd")).enough {
		t.Error("two old disks and a node that has not heard of the fifth are enough")
	}
}

func TestTwoOldDisksWithOldFlagsDoNotFormTheGroupOfThreeAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	old := slices.Clone(c.hosts)
	kill(old[2])
	first, second := old[0].image(), old[1].image()
	c.replace("", c.joinNewHost().addr)
	fifth := c.joinNewHost()
	c.eventually("the fifth seat is refused", func() bool {
		err := c.admin().Replace(c.ctx(), "", fifth.addr)
		if err == nil {
			t.Fatal("the group grew to five, and one of the first three does not know that it grew at all")
		}
		return strings.Contains(err.Error(), "grows to five")
	})
	start(old[2])
	c.replace("", fifth.addr)
	c.verify()
	powerOff(nil, 0, c.hosts...)
	old[0].disk, old[1].disk = first, second
	c.restart(old, old...)
	c.staysDown("the newcomers have not answered")
	start(c.except(old...)...)
	c.verify()
}

// Until then, the leader's disk may be the only one that knows of the promotion, and no election can do without it.
func TestAPromotedNodeIsNoFollowerUntilItsDiskKnows(t *testing.T) {
	t.Parallel()
	c, flushes := startCluster(t, 1), make(chan struct{})
	c.adjust = func(cfg *Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "/db-") && strings.HasSuffix(op.Path, ".sst") {
				select {
				case <-flushes:
				case <-t.Context().Done():
				}
			}
			return nil
		}))
	}
	fresh := c.joinNewHost()
	c.replace("", fresh.addr)
	c.eventually("it hears of its promotion", func() bool { return len(fresh.node().Voters()) == 2 })
	if state := fresh.state(); state != "learner" {
		t.Errorf("it is shown as %s", state)
	}
	close(flushes)
	c.eventually("the group is whole", c.reportedWhole)
}

func TestAMemberThatWasBootstrappedAgainGivesWayToItsGroup(t *testing.T) {
	t.Parallel()
	c, first, _ := grownPilot(t)
	kill(first)
	first.wipe()
	first.cut.Store(true)
	c.restart([]*host{first}, first)
	must(Admin{Group: "test", Addrs: addrs(first)}.Bootstrap(c.ctx()))
	c.eventually("it leads", func() bool { return first.state() == "leader" })
	first.cut.Store(false)
	c.eventually("it gives way", func() bool { return first.says("was founded anew") })
	kill(c.except(first)...)
	c.eventually("it hears nobody", func() bool { return len(first.node().peers.heard()) == 0 })
	if _, err := first.node().Propose(c.ctx(), nil); err == nil || first.state() != "removed" {
		t.Errorf("it is %s, and a write gets %v", first.state(), err)
	}
}

func TestReplaceRefusesAnOldNodeThatNeverHadASeat(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	wantError(t, c.admin().Replace(c.ctx(), "127.0.0.1:1", c.hosts[0].addr), "no seat is at 127.0.0.1:1")
}

func TestMembersDoesNotAdviseEmptyingAnotherClustersNode(t *testing.T) {
	t.Parallel()
	own, other := startCluster(t, 3), startCluster(t, 1)
	for _, m := range must(Admin{Group: "test", Addrs: slices.Concat(own.peers, other.peers)}.Members(own.ctx())) {
		if m.Addr == other.peers[0] && (m.State != "foreign" || !strings.Contains(m.Detail, "leave its folder alone")) {
			t.Errorf("it is shown as %+v", m)
		}
	}
}

// A command repeats a call that takes long, or that meets an election.
func TestARemovalThatIsRepeatedIsDone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.replace("", "127.0.0.1:1")
	for range 2 {
		if err := c.admin().Replace(c.ctx(), "127.0.0.1:1", ""); err != nil {
			t.Error(err)
		}
	}
}

func TestALearnerWithSlowSyncsHasTimeToReachItsGoal(t *testing.T) {
	for _, sync := range []int{0, 5 * electionTicks, hungTicks} {
		if g := (goal{tick: 7}); g.outdated(7+2*sync+idleTicks, sync) {
			t.Errorf("with syncs of %d ticks, its goal moves before it can be seen there", sync)
		}
	}
	if !(goal{}).outdated(100*hungTicks, 100*hungTicks) {
		t.Error("a disk that has hung for long need only reach what was committed before")
	}
}

func TestAChangeForAGroupWithNoLeaderDoesNotReachAStranger(t *testing.T) {
	t.Parallel()
	own, other := startCluster(t, 3), startCluster(t, 1)
	kill(own.hosts...)
	start(own.hosts[1:]...)
	admin := Admin{Group: "test", Addrs: slices.Concat(own.peers, other.peers)}
	if tried := admin.leaders(must(admin.Members(own.ctx()))); len(tried) == 0 || slices.Contains(tried, other.peers[0]) {
		t.Errorf("it tries %v, and the stranger is %v", tried, other.peers)
	}
}

// killedAsTheOtherLeft returns a group in which only the node that has left, and votes no more, knows that its removal is committed.
func killedAsTheOtherLeft(t *testing.T) (c *cluster, leaving, staying *host, beforeLeaving *vfs.MemFS) {
	c, flushes := startCluster(t, 1), make(chan struct{})
	var held atomic.Bool
	c.adjust = func(cfg *Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if held.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				select {
				case <-flushes:
				case <-t.Context().Done():
				}
			}
			return nil
		}))
	}
	leaving, staying = c.hosts[0], c.joinNewHost()
	c.replace("", staying.addr)
	c.eventually("the group is whole", c.reportedWhole)
	beforeLeaving = leaving.image()
	held.Store(true)
	ctx, admin := c.ctx(), c.admin()
	go func() { _ = admin.Replace(ctx, leaving.addr, "") }() // It waits for the flush.
	c.eventually("the other has left", func() bool { return leaving.state() == "removed" })
	disk := staying.image()
	close(flushes)
	kill(staying)
	staying.disk = disk
	return c, leaving, staying, beforeLeaving
}

func TestTheLastVoterLeadsAfterAKillJustAsTheOtherLeft(t *testing.T) {
	t.Parallel()
	c, _, staying, _ := killedAsTheOtherLeft(t)
	start(staying)
	c.eventually("it leads", func() bool { return c.leaderNow() == staying })
}

func TestTheLastVoterLeadsIfItHearsOnlyLaterThatTheOtherLeft(t *testing.T) {
	t.Parallel()
	c, leaving, staying, before := killedAsTheOtherLeft(t)
	kill(leaving)
	after := leaving.disk
	leaving.disk, c.adjust = before, func(cfg *Config) { cfg.tick = patience } // It answers probes, and casts no vote.
	start(leaving)
	c.adjust = func(*Config) {}
	start(staying)
	c.eventually("it has started", func() bool { return staying.says("has no leader") || c.leaderNow() == staying })
	kill(leaving)
	leaving.disk = after
	start(leaving)
	c.eventually("it leads", func() bool { return c.leaderNow() == staying })
}
