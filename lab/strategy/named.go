package strategy

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// Misreporting is the strategy of the lie misreport. Every signature is valid.
//
// All claim to be next to the leader, to be made relays. From then on, for 7 s in
// every 10, 40% claim to be a second away, and the relays pass on half of their
// groups' pieces. All the while, every figure in a hello is false for some liars:
// numbers rise with each hello, as after a restart, and flags flip. Those who are
// not relays also claim to hold whatever the gang has heard of.
func Misreporting() Strategy {
	strike := Tactic{After: 2 * time.Second, Every: 10 * time.Second, For: 7 * time.Second}
	far, half := claims(1000, 40), newTactic(Ignore, KindOf(new(wire.Piece)))
	half.Peers = 50
	s := append(far, half)
	for i := range s {
		s[i].setTimes(&strike)
	}
	s = slices.Concat(claims(1, 100), s)

	hello := KindOf(new(wire.Hello))
	restarts := newTactic(Send, hello)
	restarts.To, restarts.Share, restarts.Rate = Replicas, 20, 10
	for _, f := range hello.Fields {
		if f.Parent == nil && isBool(f.Type) {
			restarts.Edits = append(restarts.Edits, mustEdit(f, "flip"))
		} else if f.Parent == nil && isNumber(f.Type) && !isDuration(f) {
			restarts.Edits = append(restarts.Edits, mustEdit(f, "count"))
		}
	}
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

// isReceipt reports whether a kind does no more than name something, as those
// do that say "I have it".
func isReceipt(k *Kind) bool {
	return k.From == wire.Witnesses && reflect.TypeOf(k.New()).Elem().NumField() == 1 && (isNumber(k.Fields[0].Type) || k.Fields[0].Type.Kind() == reflect.Struct)
}

func isDuration(f *Field) bool { return f.Type == reflect.TypeFor[time.Duration]() }

// claims has a share of the liars say, twice a second and in every hello of their
// own, that each time which they have measured is so many milliseconds.
func claims(millis, share int) Strategy {
	alter := newTactic(Alter, KindOf(new(wire.Hello)))
	alter.Share = share
	for _, f := range alter.Kind.Fields {
		if isDuration(f) {
			alter.Edits = append(alter.Edits, mustEdit(f, fmt.Sprint("set:", millis)))
		}
	}
	send := alter
	send.Act, send.To, send.Rate, send.Edits = Send, Leader, 2, nil
	return Strategy{alter, send}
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
