package strategy

import (
	"fmt"
	"reflect"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// Misreporting is the strategy of the lie misreport. Every signature is valid.
//
// Relays pass on half of their groups' pieces. From 100 ms before each tick until
// 150 ms after it, while deadlines are set, 40% of the relays and all the others
// claim to be a second away; then they take it back, to keep their posts. A tenth
// say five hellos a second in which every number rises, as after a restart, and
// every flag flips. Those who are not relays claim to hold whatever the gang has heard of.
func Misreporting() Strategy {
	farRelays, farMembers, half := claim(1000, 40), claim(1000, 100), newTactic(Ignore, KindOf(new(wire.Piece)))
	farRelays.By, farMembers.By, half.Peers = Relays, Members, 50
	atTheTick := &Tactic{Every: time.Second, For: 250 * time.Millisecond, Phase: 900 * time.Millisecond}
	farRelays.setTimes(atTheTick)
	farMembers.setTimes(atTheTick)
	s := Strategy{farRelays, farMembers, half}

	hello := KindOf(new(wire.Hello))
	restarts := newTactic(Send, hello)
	restarts.To, restarts.Share, restarts.Rate = Replicas, 10, 5
	restarts.Edits = restless(hello)
	s = append(s, restarts)

	for _, k := range Kinds {
		if isReceipt(k) {
			t := newTactic(Send, k)
			t.By, t.To = Members, Leader
			s = append(s, t)
		}
	}
	return s
}

// restless makes each message contradict the last: its flags flip, and its counters rise.
func restless(k *Kind) (edits []Edit) {
	for _, f := range k.Fields {
		if f.Parent == nil && isBool(f.Type) {
			edits = append(edits, mustEdit(f, "flip"))
		} else if f.Parent == nil && isNumber(f.Type) && !isDuration(f) {
			edits = append(edits, mustEdit(f, "count"))
		}
	}
	return edits
}

// isReceipt reports whether a kind does no more than name something, as those
// do that say "I have it".
func isReceipt(k *Kind) bool {
	return k.From == wire.Witnesses && reflect.TypeOf(k.New()).Elem().NumField() == 1 && (isNumber(k.Fields[0].Type) || k.Fields[0].Type.Kind() == reflect.Struct)
}

func isDuration(f *Field) bool { return f.Type == reflect.TypeFor[time.Duration]() }

// claim has a share of the liars say, in their hellos, that each time which they
// have measured is so many milliseconds.
func claim(millis, share int) Tactic {
	t := newTactic(Alter, KindOf(new(wire.Hello)))
	t.Share = share
	for _, f := range t.Kind.Fields {
		if isDuration(f) {
			t.Edits = append(t.Edits, mustEdit(f, fmt.Sprint("set:", millis)))
		}
	}
	return t
}

// Pestering is the strategy of the lie pester. Each liar sends 100 requests a
// second: 60 to the leader, 20 to the honest relays and 20 to everyone else.
func Pestering() Strategy {
	s := Strategy{newTactic(Pester, nil), newTactic(Pester, nil), newTactic(Pester, nil)}
	s[0].To, s[0].Rate = Leader, 60
	s[1].To, s[1].Rate = Relays, 20
	s[2].To, s[2].Rate = All, 20
	return s
}
