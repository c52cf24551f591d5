package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// tokenWorks reports whether a change that is sent with the token is acknowledged.
func tokenWorks(n *network, token *orders.Token) bool {
	r, c := n.leader(), n.change("stolen")
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	s.SentWith(token)
	err := n.call(r, func(done func(error)) { r.Take(s, done) })
	if err == nil {
		n.acked = append(n.acked, c)
	}
	return err == nil
}

// A replica that is cut off has not heard of the proposal, and is asked to withdraw it.
func TestBugAWithdrawalAtAReplicaThatIsCutOffIsNotReportedAsDone(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next, leader, away := n.successor(n.keys.Authority), n.leader(), n.followers()[0]
	n.cut(away)
	n.Run(10 * time.Second)
	n.must(n.call(leader, func(done func(error)) { leader.ProposeRoster(next.Roster, done) }))
	err := n.call(away, func(done func(error)) { away.ProposeRoster(nil, done) })
	n.drop = nil
	n.recovers()
	if err != nil {
		return
	}
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	for i := range 3 {
		n.approve(leader, i, i, next.Roster)
	}
	if n.Run(20 * time.Second); leader.Status().Generation != 1 {
		t.Error("the withdrawal succeeded, and the log was handed over to that roster")
	}
}

// A replica that is cut off has not heard of a newcomer, and is asked to remove it.
func TestBugARemovalAtAReplicaThatIsCutOffIsNotReportedAsDone(t *testing.T) {
	n := newNetwork(t, 3)
	leader, away, fresh := n.leader(), n.followers()[0], n.newReplica()
	n.cut(away)
	n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
	n.start(fresh)
	address := string(fresh.peer[1:])
	n.must(n.call(leader, func(done func(error)) { leader.AddReplica(address, done) }))
	n.Run(10 * time.Second)
	err := n.call(away, func(done func(error)) { away.RemoveReplica(address, done) })
	n.drop = nil
	n.Run(10 * time.Second)
	if err == nil && slices.ContainsFunc(n.leader().Replicas(), func(r authority.ReplicaInfo) bool { return r.Address == address && r.Voter }) {
		t.Error("the removal succeeded, and that replica is still of the set")
	}
}

// A replica is cut off while two tokens are added. It is asked to revoke the second just as it
// comes back, and takes the first one's entry for its own.
func TestBugARevocationAtAReplicaThatIsCatchingUpTakesEffect(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
	leader, away := n.leader(), n.followers()[0]
	leaked := orders.Token{Name: "alice", Hash: [32]byte{1}}
	n.cut(away)
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(orders.Token{Name: "bob", Hash: [32]byte{2}}, done) }))
	n.Run(5 * time.Minute) // more entries than the leader sends at once
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(leaked, done) }))
	n.Run(5 * time.Second)
	n.drop = nil
	err := n.call(away, func(done func(error)) { away.RevokeToken("alice", done) })
	if err != nil && !errors.Is(err, authority.ErrUnavailable) {
		t.Fatal(err)
	}
	if n.recovers(); err == nil && tokenWorks(n, &leaked) {
		t.Error("the revocation succeeded, and a change with that token is taken")
	}
}

// As in TestAnOldDiskLosesNothingWhileTheOtherHoldersAreSilent, but for a revocation.
func TestBugARevocationOutlastsOneOldDisk(t *testing.T) {
	t.Parallel()
	for _, rolledBack := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("rolled back ", rolledBack), func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, has, lacks := n.leader(), n.followers()[0], n.followers()[1]
			leaked := orders.Token{Name: "alice", Hash: [32]byte{1}}
			n.must(n.call(leader, func(done func(error)) { leader.AddToken(leaked, done) }))
			n.untilPhase(400 * time.Millisecond)
			old := leader.disk.Clone()
			n.cut(lacks)
			lagging := lacks.disk.Clone()
			n.must(n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }))
			n.drop = nil
			n.kill(lacks)
			n.publishes(3, 5*time.Second)

			lacks.disk = lagging // so that only the silent replica and the witnesses have the revocation
			n.start(lacks)
			if n.kill(leader); rolledBack {
				leader.disk = old
			}
			n.start(leader)
			n.cut(has)
			n.Run(3 * time.Second)
			n.drop = nil
			if n.recovers(); tokenWorks(n, &leaked) {
				t.Error("the revocation succeeded, and a change with that token is taken")
			}
		})
	}
}

// The withdrawal reaches the leader a moment before the handover's statement is made, or while that is lodged, or just before its tick.
func TestBugARosterThatWasWithdrawnDoesNotTakeOffice(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, phase := range []time.Duration{500, 870, 880, 995} { // the first is the control
		phase *= time.Millisecond
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			// A run without the withdrawal tells when the handover is issued.
			start := func() (*network, *replica) {
				n := newSeeded(t, 1, 3, withRealKeys)
				next, leader := n.successor(n.keys.Authority), n.leader()
				n.must(n.call(leader, func(done func(error)) { leader.ProposeRoster(next.Roster, done) }))
				n.startWitness(next, 3)
				n.startWitness(next, 4)
				for i := range 3 {
					n.must(n.approve(leader, i, i, next.Roster))
				}
				return n, leader
			}
			n, leader := start()
			n.await(time.Minute, "the handover", func() bool { return leader.Status().Generation == 2 })
			tick := n.Now().Truncate(time.Second)

			n, leader = start()
			n.Run(tick.Add(phase - time.Second).Sub(n.Now()))
			err := n.call(leader, func(done func(error)) { leader.ProposeRoster(nil, done) })
			if n.Run(10 * time.Second); err == nil && leader.Status().Generation != 1 {
				t.Error("the withdrawal succeeded, and the log was handed over to that roster")
			}
		})
	}
}
