package authority_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/store/disk"
)

// restartAsImported restarts the running replicas from logs as version 5 wrote them, without the high bit of each vote.
func (n *network) restartAsImported() []*replica {
	all := n.running()
	n.kill(all...)
	for _, r := range all {
		log, records, err := disk.OpenLog(r.disk, "raft", n.config.LogSize)
		n.must(err)
		for i, record := range records[1:] {
			_, at := binary.Uvarint(record)
			vote, size := binary.Uvarint(record[at:])
			records[i+1] = slices.Concat(record[:at], binary.AppendUvarint(nil, vote&^(1<<62)), record[at+size:])
		}
		n.must(log.Rewrite(records...))
	}
	n.drop = nil
	n.start(all...)
	return all
}

// The witnesses hold one token and four replicas. A backup from before that goes on without the escrow, and gets another token.
func TestAnImportThatIsAtOddsWithTheEscrowStopsAndAsks(t *testing.T) {
	t.Parallel()
	for answer, want := range map[authority.OrderSource]struct {
		token    string
		replicas int
	}{authority.FromFolder: {"bob", 3}, authority.FromWitnesses: {"alice", 4}} {
		t.Run(string(answer), func(t *testing.T) {
			n := newNetwork(t, 3)
			old := n.backUpAll()
			n.must(n.addToken("alice"))
			n.must(inEffect(n.call(n.leader(), func(done func(error)) { n.leader().AddReplica("elsewhere", done) })))
			n.withoutEscrow()
			n.restoreAll(old)
			n.recovers()
			n.must(inEffect(n.addToken("bob")))
			head, all := n.head(), n.restartAsImported()
			n.Run(20 * time.Second)

			// The question passes to replicas that have the log only from the others.
			for _, r := range all {
				n.wipe(r)
				n.start(r)
				n.Run(20 * time.Second)
			}
			if n.hasProblem("only the folder has the token bob"); n.head() > head+1 {
				t.Fatal("the log has gone on")
			}

			n.kill(all...)
			n.config.Orders = answer
			n.start(all...)
			n.recovers()
			n.Run(5 * time.Second)

			n.kill(all...)
			n.config.Orders = authority.Undecided
			n.start(all...)
			n.recovers()
			if n.hasTokens(want.token); len(n.leader().Replicas()) != want.replicas {
				t.Errorf("the replicas are %v", n.leader().Replicas())
			}
			n.config.Rebuild = true
			n.rebuild()
			n.hasTokens(want.token)
		})
	}
}

func TestAnImportThatHasGoneOnFromTheEscrowAsksNothing(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	n.withoutEscrow()
	n.must(inEffect(n.revoke("alice")))
	n.restartAsImported()
	n.recovers()
	n.hasTokens()
}

func TestOnlyAnImportedFolderCanOverruleTheEscrow(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Orders = authority.FromFolder })
	n.must(n.addToken("alice"))
	old := n.backUpAll()
	n.must(n.revoke("alice"))
	n.restoreAll(old)
	n.recovers()
	n.hasTokens()
}
