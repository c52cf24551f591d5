package orders_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/wire"
)

// In these signatures each witness has a byte, so a sum shows how often each was added.
func addBytes(terms []cosign.Signature) (sum cosign.Signature, _ error) {
	for _, term := range terms {
		for i := range sum {
			sum[i] += term[i]
		}
	}
	return sum, nil
}

func TestNoMergeOrSumLosesAnApprovalOrCountsOneTwice(t *testing.T) {
	const witnesses = 20
	for seed := range uint64(300) {
		random, first := rand.New(rand.NewPCG(seed, 0)), after(t, propose(next))
		copies := []*orders.Orders{first, first, first}
		for range 40 {
			i, other := random.IntN(3), copies[random.IntN(3)]
			was, o := copies[i], copies[i].Clone()
			had, approver := was.Approvers(), -1
			switch random.IntN(5) {
			case 0:
				o, _ = o.Sum(addBytes)
				o, _ = orders.Parse(o.Bytes())
			case 1, 2:
				o = o.WithApprovals(other)
				for w := range witnesses {
					single := slices.ContainsFunc(other.Approvals, func(a orders.Approve) bool { return a.Witness == w })
					if (single || was.Summed.Approvals.Signers == nil && other.Approved(w)) && !o.Approved(w) {
						t.Fatalf("seed %d: a merge has left out %d", seed, w)
					}
				}
			default:
				approver = random.IntN(witnesses)
				a := &orders.Approve{Roster: next, Witness: approver}
				a.Signature[approver] = 1
				a.Apply(o, 0)
			}
			sum, _ := o.Sum(addBytes)
			for w := range witnesses {
				has, times := o.Approved(w), sum.Summed.Approvals.Signature[w]
				must := was.Approved(w) || w == approver
				if must && !has || has && !must && !other.Approved(w) || has != sum.Approved(w) || has != (times == 1) || times > 1 {
					t.Fatalf("seed %d: witness %d is approved: %v, and added %d times", seed, w, has, times)
				}
			}
			if copies[i] = o; was.Approvers() != had || o.Approvers() != sum.Approvers() {
				t.Fatalf("seed %d: the counts are %d of %d, and %d of %d", seed, was.Approvers(), had, o.Approvers(), sum.Approvers())
			}
		}
	}
}

func TestASumCountsOnlyForItsProposal(t *testing.T) {
	summed, _ := full(t).Sum(addBytes)
	if o := after(t, propose(other)).WithApprovals(summed); summed.Approvers() != 1 || o.Approvers() != 0 {
		t.Errorf("%d approvals of one roster make %d of another", summed.Approvers(), o.Approvers())
	}
	if summed.Propose(nil); summed.Approved(3) {
		t.Error("a sum has outlasted its proposal")
	}
}

func TestThePetitionsOfTheLargestRosterCanBeSent(t *testing.T) {
	o := &orders.Orders{Proposal: new(orders.Proposal)}
	for i := range cosign.MaxWitnesses {
		o.Approvals = append(o.Approvals, orders.Approve{Witness: i})
	}
	merged := &orders.Orders{Proposal: o.Proposal}
	for _, file := range o.Petitions() {
		_, unsent := wire.Append(nil, &wire.Petition{Orders: file})
		part, err := orders.Parse(file)
		if unsent != nil || err != nil {
			t.Fatal(unsent, err)
		}
		merged = merged.WithApprovals(part)
	}
	if merged.Approvers() != cosign.MaxWitnesses {
		t.Errorf("%d have arrived", merged.Approvers())
	}
}
