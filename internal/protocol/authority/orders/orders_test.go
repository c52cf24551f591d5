package orders_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

var present, next, other = cosign.Hash{1}, cosign.Hash{2}, cosign.Hash{3}

func add(name string, secret byte) *orders.AddToken {
	return &orders.AddToken{Token: orders.Token{Name: name, Hash: [32]byte{secret}, Scope: []snapshot.Name{"\x04test\x00"}, MayForce: true}}
}

func propose(roster cosign.Hash) *orders.Propose {
	return &orders.Propose{Proposal: orders.Proposal{From: present, Roster: roster, File: cosign.DigestOf(roster[:])}}
}

// everyKind has one order of each, and each changes what the earlier ones have left.
func everyKind() []orders.Order {
	return []orders.Order{
		add("alice", 1), add("bob", 2), &orders.RevokeToken{Name: "alice"},
		&orders.AddReplica{Peer: core.Replica("a")}, &orders.AddReplica{Peer: core.Replica("b")}, &orders.RemoveReplica{Peer: core.Replica("a"), Force: true},
		&orders.NoteSerial{Serial: orders.Serial{Given: true, Highest: 9, AsOf: 4}}, &orders.ResetSerial{Highest: 7, AsOf: 5},
		propose(other), &orders.Withdraw{From: present}, propose(next),
		&orders.Approve{Roster: next, Witness: 3, Signature: cosign.Signature{4}}, &orders.AbandonHistory{Roster: next},
	}
}

// after carries out orders, of which each must change something. Their nonces count from 1.
func after(t testing.TB, all ...orders.Order) *orders.Orders {
	t.Helper()
	o := new(orders.Orders)
	for i, order := range all {
		o = o.Clone()
		if changed, err := order.Apply(o, uint64(i+1)); !changed || err != nil {
			t.Fatalf("%T %+v: changed %v, %v", order, order, changed, err)
		}
	}
	return o
}

func full(t testing.TB) *orders.Orders {
	o := after(t, everyKind()...)
	o.Revision, o.Unlisted, o.Refusals = 77, 30, []orders.Refusal{{Attempt: wire.Attempt{5}, Until: 40}}
	return o
}

func TestAnOrderLeavesTheSharedValueAloneAndItsRepetitionChangesNothing(t *testing.T) {
	all := everyKind()
	for i, order := range all {
		shared := after(t, all[:i]...)
		before, once := shared.Bytes(), shared.Clone()
		order.Apply(once, 100)
		if !bytes.Equal(shared.Bytes(), before) || bytes.Equal(once.Bytes(), before) {
			t.Errorf("%T has changed the original, or has not changed the clone", order)
		}
		twice := once.Clone()
		changed, err := order.Apply(twice, 101)
		twice.Serial.Resets = once.Serial.Resets // it counts every reset
		if changed || err != nil || !bytes.Equal(twice.Bytes(), once.Bytes()) {
			t.Errorf("%T again: changed %v, %v", order, changed, err)
		}
	}
}

func TestTwoClonesShareNoRoomToGrow(t *testing.T) {
	o := after(t, add("a", 1), add("b", 2), add("c", 3))
	first, second := o.Clone(), o.Clone()
	add("first", 4).Apply(first, 4)
	add("second", 5).Apply(second, 5)
	if first.Token("first") == nil || first.Token("second") != nil {
		t.Error("an order to one clone shows in the other")
	}
}

func TestOrdersThatAreRefusedChangeNothing(t *testing.T) {
	many, large, listed := new(orders.Orders), new(orders.Orders), new(orders.Orders)
	for i := range orders.MaxTokens {
		many.Tokens = append(many.Tokens, &orders.Token{Name: fmt.Sprint(i)})
	}
	large.Tokens = []*orders.Token{{Scope: []snapshot.Name{snapshot.Name(strings.Repeat("x", orders.MaxTokenBytes-34))}}}
	for i := range wire.MaxReplicas {
		listed.Replicas = append(listed.Replicas, core.Replica(fmt.Sprint(i)))
	}
	weaker := add("bob", 2)
	weaker.MayForce = false
	for name, c := range map[string]struct {
		to    *orders.Orders
		order orders.Order
		want  error
	}{
		"a name that is taken":          {full(t), add("bob", 9), orders.ErrConflict},
		"a secret that is taken":        {full(t), add("carol", 2), orders.ErrConflict},
		"a token with other rights":     {full(t), weaker, orders.ErrConflict},
		"one token too many":            {many, add("carol", 9), orders.ErrInvalid},
		"too many names":                {large, add("carol", 9), orders.ErrInvalid},
		"one replica too many":          {listed, &orders.AddReplica{Peer: core.Replica("new")}, orders.ErrInvalid},
		"an approval of another roster": {full(t), &orders.Approve{Roster: other}, orders.ErrConflict},
		"an approval of none":           {many, &orders.Approve{Roster: next}, orders.ErrConflict},
		"history, for another roster":   {full(t), &orders.AbandonHistory{Roster: other}, orders.ErrConflict},
	} {
		o := c.to.Clone()
		if changed, err := c.order.Apply(o, 100); changed || !errors.Is(err, c.want) || !reflect.DeepEqual(o, c.to) {
			t.Errorf("%s: changed %v, %v", name, changed, err)
		}
	}
}

func TestApprovalsAndAbandonedHistoryLapseWithTheirProposal(t *testing.T) {
	for _, between := range []orders.Order{propose(other), &orders.Withdraw{From: present}} {
		if o := after(t, append(everyKind(), between, propose(next))...); o.Approved(3) || o.Proposal.Abandoned {
			t.Errorf("after %T the same roster has %+v and %+v", between, o.Proposal, o.Approvals)
		}
	}
}

// Replicas remember revocations by nonce, and show them to leaders long after.
func TestAnOldRevocationStrikesNothingThatWasMadeAnew(t *testing.T) {
	first := []orders.Order{add("alice", 1), propose(next)}
	undone := append(slices.Clone(first), &orders.RevokeToken{Name: "alice"}, &orders.Withdraw{From: present})
	old, anew := after(t, first...), after(t, append(slices.Clone(undone), add("alice", 2), propose(next))...)
	lost, before := old.Lost(after(t, undone...)), anew.Bytes()
	if slices.Sort(lost); !slices.Equal(lost, []uint64{1, 2}) {
		t.Fatalf("the nonces %v were lost", lost)
	}
	id := old.Token("alice").ID()
	if old.TokenByID(id) == nil {
		t.Fatal("the token has no ID")
	}
	for _, nonce := range lost {
		if !old.Has(nonce) || anew.Has(nonce) {
			t.Errorf("nonce %d is in the wrong orders", nonce)
		}
		old.Strike(nonce)
		anew.Strike(nonce)
	}
	if old.TokenByID(id) != nil || old.Proposal != nil || !bytes.Equal(anew.Bytes(), before) {
		t.Errorf("the old orders are %+v, and the new %+v", old, anew)
	}
}

func TestTheHighestSerialRisesAroundTheCircle(t *testing.T) {
	for _, c := range []struct {
		orders.Serial
		taken, want uint32
	}{
		{orders.Serial{Highest: 9}, 5, 5}, {orders.Serial{Given: true, Highest: 9}, 5, 9}, {orders.Serial{Given: true, Highest: 9}, 10, 10},
		{orders.Serial{Given: true, Highest: 1<<32 - 1}, 2, 2}, {orders.Serial{Given: true, Highest: 2}, 1<<32 - 1, 2},
	} {
		if got := c.AtLeast(c.taken); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}

func TestEveryFieldIsEncoded(t *testing.T) {
	want := full(t)
	if got, err := orders.Parse(want.Bytes()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%+v is read back as %+v, %v", want, got, err)
	}
	for _, want := range everyKind() {
		if got, err := orders.Decode(orders.Encode(want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%T %+v is read back as %+v, %v", want, want, got, err)
		}
	}
}

func TestBytesOfALaterReleaseOrCutShortAreRefused(t *testing.T) {
	whole := full(t).Bytes()
	for size := range whole {
		if _, err := orders.Parse(whole[:size]); err == nil {
			t.Fatalf("%d of %d bytes are taken", size, len(whole))
		}
	}
	for _, data := range [][]byte{nil, {255}} {
		_, entryErr := orders.FromEntries([][]byte{data})
		if _, orderErr := orders.Decode(data); entryErr == nil || orderErr == nil {
			t.Errorf("%v gives %v as an entry, and %v as an order", data, entryErr, orderErr)
		}
	}
}

// survives demands that orders which were read can be written and read again, and take every order.
func survives(t *testing.T, o *orders.Orders) {
	data := o.Bytes()
	if again, err := orders.Parse(data); err != nil || !bytes.Equal(again.Bytes(), data) {
		t.Fatalf("%+v is read back as %+v, %v", o, again, err)
	}
	for _, order := range everyKind() {
		next := o.Clone()
		order.Apply(next, 1)
		o.Lost(next)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(full(f).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if o, err := orders.Parse(data); err == nil {
			survives(t, o)
		}
	})
}

func FuzzFromEntries(f *testing.F) {
	entries := full(f).Entries()
	for _, entry := range entries {
		f.Add(entry, entries[len(entries)-1])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if o, err := orders.FromEntries([][]byte{first, second}); err == nil {
			survives(t, o)
		}
	})
}

func FuzzDecode(f *testing.F) {
	for _, order := range everyKind() {
		f.Add(orders.Encode(order))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		order, err := orders.Decode(data)
		if err != nil {
			return
		}
		if again, err := orders.Decode(orders.Encode(order)); err != nil || !reflect.DeepEqual(again, order) {
			t.Fatalf("%+v is read back as %+v, %v", order, again, err)
		}
		o := full(t)
		order.Apply(o, 100)
		survives(t, o)
	})
}
