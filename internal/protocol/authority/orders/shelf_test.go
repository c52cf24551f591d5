package orders_test

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
)

func TestAFullShelfDropsTheFewestApprovals(t *testing.T) {
	o := new(orders.Orders)
	for i := range orders.MaxShelved + 1 {
		signers := cosign.Set{0b11}
		if i == 5 {
			signers = cosign.Set{0b1}
		}
		o.Shelve(cosign.Handover{Roster: cosign.Hash{byte(i)}, Approvals: cosign.Aggregate{Signers: signers}})
	}
	o, err := orders.Parse(o.Bytes())
	if err != nil || len(o.Shelved) != orders.MaxShelved {
		t.Fatalf("%+v, %v", o, err)
	}
	for i := range orders.MaxShelved + 1 {
		again := o.Clone()
		(&orders.Propose{Proposal: orders.Proposal{Roster: cosign.Hash{byte(i)}}}).Apply(again, 1)
		if got := again.Approvers(); got != 2 && i != 5 || got != 0 && i == 5 {
			t.Errorf("roster %d comes back with %d approvals", i, got)
		}
	}
}
