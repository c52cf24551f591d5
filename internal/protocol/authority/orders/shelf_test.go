package orders_test

import (
	"reflect"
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

// F5004. Release 0.7.1 knows eight kinds of entry, and takes the last sum for that of the proposal.
func TestEarlierReleasesPassOverTheShelf(t *testing.T) {
	const lastKnown, summedEntry = 8, 8
	sum := func(roster byte) cosign.Handover {
		return cosign.Handover{Roster: cosign.Hash{roster}, Approvals: cosign.Aggregate{Signers: cosign.Set{roster}}}
	}
	for _, own := range []cosign.Handover{{}, sum(3)} {
		o := &orders.Orders{Summed: own, Shelved: []cosign.Handover{sum(1), sum(2)}}
		var lastSum []byte
		for _, entry := range o.Entries() {
			if entry[0] > lastKnown {
				t.Fatalf("an entry of kind %d", entry[0])
			}
			if entry[0] == summedEntry {
				lastSum = entry
			}
		}
		old, err := orders.FromEntries([][]byte{lastSum})
		if err != nil || !reflect.DeepEqual(old.Summed, own) {
			t.Errorf("the last sum is %+v, %v", old, err)
		}
		read, err := orders.Parse(o.Bytes())
		if err != nil || !reflect.DeepEqual(read.Summed, own) || !reflect.DeepEqual(read.Shelved, o.Shelved) {
			t.Errorf("it is read as %+v, %v", read, err)
		}
	}
}
