package authority_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// backUp returns what kills the replicas, and gives them the disks that they have now.
func (n *network) backUp(replicas ...*replica) (rollBack func()) {
	var disks []*disk.Memory
	for _, r := range replicas {
		disks = append(disks, r.disk.Clone())
	}
	return func() {
		for i, r := range replicas {
			n.kill(r)
			r.disk = disks[i].Clone()
		}
	}
}

// seated reports whether p is one of the witnesses from index first to before end.
func (n *network) seated(p core.Peer, first, end int) bool {
	i, isWitness := n.keys.Roster.Index(string(p))
	return isWitness && first <= i && i < end
}

// offer submits a change that may be lost.
func (n *network) offer(r *replica, c snapshot.Change) snapshot.Change {
	r.Submit(n.knownMayBeLost(c), func(error) {})
	n.Wake(r.peer)
	return c
}

// stampInPrivate has a statement with c stamped, and shown to the first six witnesses alone.
func (n *network) stampInPrivate(c snapshot.Change) {
	leader, number := n.leader(), uint64(0)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		p, ok := m.(*wire.Proposal)
		if ok && number == 0 && testnet.Must(cosign.ParseStatement(p.Statement)).PayloadSize() > 0 {
			number = p.Stamp.Number
		}
		return ok && number != 0 && !n.seated(to, 0, 6)
	}
	n.offer(leader, c)
	n.await(8*time.Second, "a stamp", func() bool { return number != 0 })
	n.Run(200 * time.Millisecond)
}

// silenceSigners leaves a bare threshold, none of which has seen that stamp.
func (n *network) silenceSigners() {
	n.drop = func(from, _ core.Peer, _ wire.Message) bool { return n.seated(from, 0, 6) }
}

func TestAStampedStatementIsFoundThoughItsSignersAreSilent(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		for _, edits := range []int{1, 5, 400} { // in the proposal, in a segment and in a batch
			t.Run(fmt.Sprint(replicas, " replicas and ", edits, " edits"), func(t *testing.T) {
				n := newNetwork(t, replicas, knownTwenty)
				leader, others, c := n.leader(), n.followers(), n.largeChange("a")
				c.Edits = c.Edits[:edits]
				n.kill(others[:len(others)/2]...)
				n.untilPhase(400 * time.Millisecond)
				rollBack := n.backUp(leader)
				n.stampInPrivate(c)
				rollBack()
				n.kill(others[len(others)/2:]...)
				n.silenceSigners()
				n.start(leader)
				n.start(others[:len(others)/2]...)
				n.awaitPublished(c, 10*time.Second)
			})
		}
	}
}

func TestBugARebuildFindsAStatementWhoseSignersAreSilent(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	n.stampInPrivate(n.change("a"))
	n.wipe(n.replicas...)
	n.config.Rebuild = true
	n.silenceSigners()
	n.start(n.replicas...)
	n.publishes(5, 80*time.Second)
}

// A small roster lodges on a threshold, so thirteen are too few.
func TestNoStampLeavesBeforeEnoughKeepItsDraft(t *testing.T) {
	n := newNetwork(t, 1, knownTwenty)
	n.untilPhase(900 * time.Millisecond)
	keepers, number := 13, n.head()+1
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		_, lodged := m.(*wire.Lodged)
		_, kept := m.(*wire.Kept)
		return (lodged || kept) && !n.seated(from, 0, keepers)
	}
	n.Run(10 * time.Second)
	if _, stamped := n.stamped[number]; stamped {
		t.Fatal("it was stamped")
	}
	keepers++
	n.publishes(1, time.Second)
}

// The leader has planned a statement, and is suspended until the others have forgotten that and stamped another.
// It wakes with no sense of that, and lodges its own.
func TestADeposedLeaderDoesNotStampWhatItHasLodgedTooLate(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	leader, forgets, lacks := n.leader(), n.followers()[0], n.followers()[1]
	n.untilPhase(700 * time.Millisecond)
	rollBack := n.backUp(forgets)
	lodging := false
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, lodge := m.(*wire.Lodge)
		lodging = lodging || lodge
		return lodge || from == lacks.peer || to == lacks.peer
	}
	n.offer(leader, n.change("a"))
	n.await(time.Second, "a draft", func() bool { return lodging })
	leader.paused = true
	since := n.Now()
	rollBack()
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, proposal := m.(*wire.Proposal)
		return proposal || from == leader.peer || to == leader.peer
	}
	n.start(forgets)
	n.await(10*time.Second, "another stamp", func() bool { _, stamped := n.stamped[leader.head()+1]; return stamped })
	leader.suspended = n.Now().Sub(since)
	leader.inbox = nil
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, lodged := m.(*wire.Lodged)
		_, proposal := m.(*wire.Proposal)
		return proposal || to == leader.peer && !lodged || from == leader.peer && to.IsReplica()
	}
	n.resume(leader)
	n.Run(3 * time.Second)
	n.drop = nil
	n.recovers()
}

// A draft reaches six witnesses, and is forgotten while they are silent. Another statement is stamped at its number, and
// nobody signs that yet. Then the six are back, a different six are silent, and the next leader has to choose.
func TestAForgottenDraftDoesNotDisplaceTheStatementThatWasStamped(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas, knownTwenty)
			leader, others := n.leader(), n.followers()
			lacks, has := others[:len(others)/2], others[len(others)/2:]
			n.untilPhase(700 * time.Millisecond)
			rollBack, number := n.backUp(leader), n.head()+1
			n.kill(lacks...)
			n.drop = func(_, to core.Peer, _ wire.Message) bool { return n.seated(to, 6, 20) }
			n.offer(leader, n.change("a"))
			n.Run(600 * time.Millisecond)
			rollBack()
			n.kill(has...)

			// The third replica is back just as the claim ends, so that all three have the second statement.
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				_, proposal := m.(*wire.Proposal)
				_, lodge := m.(*wire.Lodge)
				return proposal || n.seated(from, 0, 6) || lodge && (n.seated(to, 0, 6) || slices.ContainsFunc(n.replicas, func(r *replica) bool { return r.Replica == nil }))
			}
			n.start(leader)
			n.start(lacks...)
			n.await(10*time.Second, "a claim", func() bool {
				return slices.ContainsFunc(n.running(), func(r *replica) bool { return r.Status().Inquiring })
			})
			n.start(has...)
			n.await(10*time.Second, "a stamp", func() bool { _, stamped := n.stamped[number]; return stamped })
			if n.kill(n.replicas...); replicas == 1 {
				rollBack()
			}
			n.drop = func(from, _ core.Peer, _ wire.Message) bool { return n.seated(from, 14, 20) }
			n.start(n.replicas...)
			n.publishes(3, 10*time.Second)
		})
	}
}

// The leader is cut off from the other replicas, and goes on alone. It stamps a statement that nobody signs yet, and dies. No disk is lost.
// The others have handed the lead down meanwhile, and planned another statement at that number. Then the power fails.
func TestAPlanThatWasNeverLodgedDoesNotDisplaceTheStatementThatWasStamped(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	alone, others := n.leader(), n.followers()
	n.untilPhase(400 * time.Millisecond)
	number := n.head() + 1
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, proposal := m.(*wire.Proposal)
		inside := func(p core.Peer) bool { return p == others[0].peer || p == others[1].peer }
		return proposal || inside(from) != inside(to)
	}
	n.offer(alone, n.change("a"))
	n.await(5*time.Second, "a stamp, and another plan", func() bool {
		_, stamped := n.stamped[number+1]
		return stamped && slices.ContainsFunc(others, func(r *replica) bool { return r.Status().Leading && r.Status().Pending > 0 })
	})
	n.kill(n.replicas...)
	n.drop = nil
	n.start(others...)
	n.recovers()
}

// Liars and those whom a claim misses are almost never enough to lodge a draft, and the able almost always are.
func TestThePanelOfKeepersIsLargeEnough(t *testing.T) {
	for _, size := range []int{7, 20, 400, 500, 2000, 10000} {
		roster := &cosign.Roster{Witnesses: make([]cosign.Witness, size), Threshold: (size*7 + 9) / 10}
		panel, needed := paxos.CheckPanel(roster)
		if p := drawsAtLeast(needed, panel, size/4+size-roster.Threshold, size); p > 1e-6 {
			t.Errorf("of %d witnesses, %d of %d are needed, and are all useless with probability %g", size, needed, panel, p)
		}
		if p := 1 - drawsAtLeast(needed, panel, size-size/4, size); p > 1e-4 {
			t.Errorf("of %d witnesses, %d of %d are needed, and fewer are able with probability %g", size, needed, panel, p)
		}
	}
}

// drawsAtLeast returns the probability that a panel drawn from all has at least k of some.
func drawsAtLeast(k, panel, some, all int) (p float64) {
	ways := func(n, k int) float64 {
		a, _ := math.Lgamma(float64(n + 1))
		b, _ := math.Lgamma(float64(k + 1))
		c, _ := math.Lgamma(float64(n - k + 1))
		return a - b - c
	}
	for k = max(k, panel-(all-some)); k <= min(panel, some); k++ {
		p += math.Exp(ways(some, k) + ways(all-some, panel-k) - ways(all, panel))
	}
	return p
}

// The replicas' clocks are slow, so the witnesses sign nothing.
func TestARebuildFindsAStampThatItsWitnessesCouldNotSignYet(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(400 * time.Millisecond)
	setClocks := func(skew time.Duration) {
		for _, r := range n.replicas {
			r.skew = skew
		}
	}
	setClocks(-time.Minute)
	c := n.offer(n.leader(), n.change("a"))
	n.Run(3 * time.Second)
	n.wipe(n.replicas...)
	n.config.Rebuild = true
	setClocks(0)
	n.start(n.replicas...)
	n.awaitPublished(c, 10*time.Second)
}

func TestTheLeaderShowsWhoIsAbsentWhileNothingCanBeStamped(t *testing.T) {
	n := newNetwork(t, 1, knownTwenty)
	n.untilPhase(900 * time.Millisecond)
	n.drop = func(from, _ core.Peer, _ wire.Message) bool { return n.seated(from, 0, 9) }
	n.Run(5 * time.Second)
	if c := n.replicas[0].Status().Witnesses; c.Able != 11 || c.States[tree.Absent] != 9 {
		t.Errorf("with nine of twenty gone, it shows %+v", c)
	}
	n.drop = nil
	n.publishes(3, 10*time.Second)
	if c := n.replicas[0].Status().Witnesses; c.Able != 20 {
		t.Errorf("with all back, it shows %+v", c)
	}
}

// Five liars report a draft that the authority never made, or one that it made with another ballot, or
// keep the changes of a true one to themselves.
func TestLiarsGainNothingByReportingDrafts(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(d *wire.Draft){
		"the ballot is false": func(d *wire.Draft) { d.Ballot.Random-- },
		"it is made up":       func(d *wire.Draft) { d.Signature[0]++ },
		"it is withheld":      func(d *wire.Draft) { d.Changes = nil },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, knownTwenty)
			r := n.replicas[0]
			n.untilPhase(700 * time.Millisecond)
			rollBack := n.backUp(r)
			n.drop = func(_, to core.Peer, _ wire.Message) bool { return n.seated(to, 5, 20) }
			c := n.offer(r, n.change("a"))
			n.Run(600 * time.Millisecond)
			rollBack()
			lies, backAt := 0, n.Now().Add(2*time.Second) // until then a threshold answers only if the liars count
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				p, answer := m.(*wire.Promise)
				if answer && n.seated(from, 0, 5) {
					for i := range p.Drafts {
						lie(&p.Drafts[i])
						lies++
					}
				}
				return !answer && n.seated(from, 0, 5) || answer && n.Now().Before(backAt) && n.seated(from, 14, 20)
			}
			n.start(r)
			if n.publishes(1, 5*time.Second); n.numberOf(c) != 0 || lies == 0 {
				t.Errorf("after %d lies, the liars' change is in statement %d", lies, n.numberOf(c))
			}
		})
	}
}
