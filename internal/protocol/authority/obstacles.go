package authority

import "fmt"

// Obstacles tell an operator what keeps a proposed roster from taking office. [Replica.readyHandover] decides that.
type Obstacles struct {
	// Each of WaitsFor ends the sentence "The handover waits for". Only the leader knows them all.
	WaitsFor []string `json:"waits_for,omitempty"`
	// Advice says how to go on, if no replica has the log's whole history.
	Advice string `json:"advice,omitempty"`
}

func (r *Replica) obstacles() (o Obstacles) {
	if r.succession.Next == nil {
		return o
	}
	present := r.head.Roster
	next := r.succession.Next
	abandoned := r.orders().Proposal.Abandoned
	waitsIf := func(waits bool, format string, args ...any) {
		if waits {
			o.WaitsFor = append(o.WaitsFor, fmt.Sprintf(format, args...))
		}
	}
	if !abandoned && !r.someReplicaKeepsAll() {
		o.Advice = r.adviseOnHistory()
	}
	ready := r.directory.Ready(next)
	waitsIf(r.approvedNext() == nil, "approvals: it has %d of %d", r.orders().Approvers(), present.Threshold)
	waitsIf(ready < next.Threshold, "the next roster's witnesses to run and catch up: %d of %d have", ready, next.Threshold)
	waitsIf(o.Advice != "", "a replica that keeps the log's whole history")
	have, needed := r.directory.HistoryHolders(next, r.historyNeeded)
	waitsIf(!abandoned && have < needed, `the next roster's witnesses to fetch the log's history (%d of %d have), or for "halden roster abandon-history"`, have, needed)
	if r.leading != nil && r.approvedNext() != nil {
		waitsIf(!r.nextIsKept(), "the witnesses in office to fetch the next roster, and check its keys")
		waitsIf(len(o.WaitsFor) == 0 && !r.leading.orderBook.AreInherited(), "the next roster to store the operators' orders")
		waitsIf(next.Authority != present.Authority && (!r.signer.Has(next) || !r.allHaveNextKey()), "every replica to be in touch, and to sign with authority.key.next")
	}
	return o
}
