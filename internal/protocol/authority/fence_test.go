package authority_test

import (
	"crypto"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// Each fence here names no ballot, so a witness that takes it keeps no draft.
func TestOnlyAnApprovedNextKeyShutsALeaderOutAndOnlyForSeconds(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	type forgery struct {
		*wire.Guard
		signer cosign.AuthoritySigner
	}
	for name, spoil := range map[string]func(*network, *forgery){
		"a good one":                nil,
		"signed by the present key": func(n *network, f *forgery) { f.signer = n.keys.Authority },
		"with too few approvals": func(n *network, f *forgery) {
			f.Handover.Approvals = n.approvalsOf(f.Handover.Roster, n.keys.Roster.Threshold-1)
		},
		"with those of another roster": func(n *network, f *forgery) { f.Handover.Approvals = n.approvalsOf(cosign.Hash{1}, 3) },
		"with another roster's file": func(n *network, f *forgery) {
			f.Handover = cosign.Handover{Roster: cosign.Hash{1}, Approvals: n.approvalsOf(cosign.Hash{1}, 3)}
		},
		"with a malformed set": func(_ *network, f *forgery) { f.Handover.Approvals.Signers = cosign.Set{255, 255, 255} },
		"for an hour":          func(_ *network, f *forgery) { f.Until += 3600_000 },
		"that has ended":       func(_ *network, f *forgery) { f.Until -= 11_000 },
	} {
		t.Run(name, func(t *testing.T) {
			n, next := proposeNewKey(t)
			id, leader := next.Roster.ID(), n.leader()
			f := &forgery{&wire.Guard{
				Handover: cosign.Handover{Roster: id, Approvals: n.approvalsOf(id, 3)}, File: cosign.DigestOf(next.Roster.Bytes()),
				Until: uint64(n.Now().Add(10 * time.Second).UnixMilli()),
			}, n.config.NextKey}
			if spoil != nil {
				spoil(n, f)
			}
			copy(f.Signature[:], testnet.Must(f.signer.Sign(nil, f.Signed(n.keys.Roster), crypto.Hash(0))))
			for range 2 { // the first has them fetch the file
				for i := range n.keys.Roster.Witnesses {
					p := core.Witness(n.keys.Roster, i)
					n.witnesses[p].Receive(leader.peer, f.Guard)
					n.Wake(p)
				}
				n.Run(time.Second)
			}
			head := n.head()
			if n.Run(5 * time.Second); (n.head() == head) != (spoil == nil) {
				t.Errorf("the log has gone from %d to %d", head, n.head())
			}
			n.publishes(3, 6*time.Second)
		})
	}
}

// approvalsOf adds up those of the first so many operators.
func (n *network) approvalsOf(next cosign.Hash, count int) cosign.Aggregate {
	sum := cosign.Aggregate{Signers: cosign.NewSet(len(n.keys.Keys))}
	var signatures []cosign.Signature
	for i, key := range n.keys.Keys[:count] {
		sum.Signers.Add(i)
		signatures = append(signatures, key.Sign(cosign.ApprovalMessage(n.keys.Roster.ID(), next)))
	}
	sum.Signature = testnet.Must(n.crypto().Add(signatures))
	return sum
}

func TestAChangeOfTheKeyThatNobodyHoldsUpNeedsNoGuard(t *testing.T) {
	n, next := proposeNewKey(t)
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if _, fence := m.(*wire.Guard); fence {
			t.Fatalf("%s sends one", from)
		}
		return false
	}
	n.changeTheKey(next)
}
