package strategy

import (
	"flag"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

type dice struct{ *rand.Rand }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

func (d dice) odds(in int) bool { return d.IntN(in) == 0 }

func (d dice) millis(from ...int) time.Duration {
	return time.Duration(pick(d, from...)) * time.Millisecond
}

func diceFor(number int64) dice { return dice{rand.New(rand.NewPCG(uint64(number), 0x736368656d65))} }

// Draw returns the strategy that a number stands for. That changes when the
// messages do, so a strategy that is worth keeping is kept as text.
func Draw(number int64) Strategy {
	d := diceFor(number)
	s := make(Strategy, 2+d.IntN(7))
	for i := range s {
		s[i] = d.tactic()
	}
	// A third of the gangs strike together: after some time, or once they hold the posts.
	if d.odds(3) {
		var when Tactic
		d.time(&when)
		for i := range s {
			if !d.odds(4) {
				s[i].setTimes(&when)
			}
		}
	}
	if d.odds(3) {
		s = slices.Insert(s, 0, claim(1, pick(d, 100, 40))) // to be made relays
	}
	return s
}

// Half of all tactics are aimed at the few messages that every round depends on:
// those that a witness hears, or else those that it says.
var (
	heard = []wire.Message{new(wire.Proposal), new(wire.Piece), new(wire.Piece)}
	said  = []wire.Message{new(wire.Proposal), new(wire.Piece), new(wire.Report), new(wire.Hello), new(wire.Hello)}
)

func (d dice) tactic() Tactic {
	t := newTactic(pick(d, Ignore, Ignore, Drop, Delay, Delay, Repeat, Alter, Alter, Alter, Send, Send, Send, Send, Pester), nil)
	switch {
	case t.Act == Pester, t.Act != Alter && t.Act != Send && d.odds(4):
	case t.Act == Ignore:
		t.Kind = pick(d, KindOf(pick(d, heard...)), pick(d, Kinds...))
	default:
		t.Kind = pick(d, KindOf(pick(d, said...)), d.kind())
	}
	d.fillIn(&t)
	return t
}

// kind draws a kind to send. Those that no witness may send are tried less often.
func (d dice) kind() *Kind {
	for {
		if k := pick(d, Kinds...); k.fromWitnesses() || d.odds(8) {
			return k
		}
	}
}

// fillIn draws all of a tactic but its act and its kind.
func (d dice) fillIn(t *Tactic) {
	t.By, t.Share = pick(d, All, All, All, Relays, Members), pick(d, 100, 100, 100, 70, 40, 10)
	switch t.Act {
	case Send, Pester:
		t.To = pick(d, Leader, Leader, Leader, Replicas, Replicas, Standbys, Relays, Relays, Witnesses, Victim)
		t.Rate, t.Once = pick(d, 1, 10, 30, 100, 100, maxRate), d.odds(2)
	default:
		if d.odds(4) {
			t.To = pick(d, targets...)
		}
		t.Peers, t.Chance = pick(d, 100, 100, 100, 80, 50, 50, 20), pick(d, 100, 100, 100, 100, 50)
	}
	switch t.Act {
	case Delay:
		t.Hold, t.Spread = d.millis(30, 80, 150, 300, 450, 550, 1000, 2500), d.millis(0, 0, 100, 1000)
	case Repeat:
		t.Hold, t.Rate = d.millis(0, 10, 100, 1000), pick(d, 1, 8, 64)
	case Alter, Send:
		if t.Edits = d.edits(t.Kind, t.Act == Send); d.odds(4) {
			t.Edits = slices.DeleteFunc(restless(t.Kind), func(Edit) bool { return d.odds(3) })
		}
	}
	if d.odds(3) {
		d.time(t)
	}
}

func (d dice) time(t *Tactic) {
	switch d.IntN(4) {
	case 0:
		t.After = d.millis(2000, 5000, 12_000)
	case 1:
		t.Posts = pick(d, 50, 100, 150)
	case 2:
		t.Late = d.millis(1100, 1500, 2500)
	}
	if d.odds(2) {
		t.Every = d.millis(1000, 1000, 2000, 3000, 5000, 10_000)
		t.For = t.Every / pick[time.Duration](d, 2, 2, 4, 10)
		if t.Phase = t.Every * time.Duration(d.IntN(20)) / 20; d.odds(2) {
			t.Phase = t.Every - d.millis(50, 100, 200) // to reach the leader as a round begins
		}
	}
}

func (t *Tactic) setTimes(from *Tactic) {
	t.After, t.Posts, t.Late = from.After, from.Posts, from.Late
	t.Every, t.For, t.Phase = from.Every, from.For, from.Phase
}

// edits draws up to three edits. A greedy message also has its lists filled.
func (d dice) edits(k *Kind, greedy bool) (edits []Edit) {
	for _, f := range k.Fields {
		if greedy && f.Parent == nil && isSlice(f.Type) && !isBytes(f.Type) && !d.odds(3) {
			edits = append(edits, mustEdit(f, pick(d, "fill:128", "copies:128")))
		}
	}
	count := 1 + d.IntN(3)
	if greedy {
		count = d.IntN(4)
	}
	for i := 0; i < count && len(k.Fields) > 0; i++ {
		edits = append(edits, d.edit(k))
	}
	return edits
}

func (d dice) edit(k *Kind) Edit {
	f := pick(d, k.Fields...)
	if f.Parent != nil { // or most edits would be deep inside a stamp
		f = pick(d, k.Fields...)
	}
	return Edit{f, d.value(f)}
}

func (d dice) value(f *Field) Value {
	v := Value{way: pick(d, waysFor(f)...)}
	if isDuration(f) && !d.odds(4) {
		return mustEdit(f, pick(d, "set:1", "set:300", "set:1000", "set:60000")).Value
	}
	if v.way.fits(reflect.TypeFor[struct{}]()) { // the ways that fit anything do the least
		v.way = pick(d, waysFor(f)...)
	}
	if v.way.numbers != nil {
		v.n = pick(d, v.way.numbers...)
	}
	return v
}

func mustEdit(f *Field, text string) Edit {
	v, err := parseValue(f, text)
	if err != nil {
		panic(err)
	}
	return Edit{f, v}
}

// Vary returns a strategy that is one to three steps from s. Some steps borrow a
// tactic from other.
func (s Strategy) Vary(random *rand.Rand, other Strategy) Strategy {
	d, s := dice{random}, slices.Clone(s)
	for range 1 + d.IntN(3) {
		switch i := d.IntN(len(s)); d.IntN(8) {
		case 0, 1: // most tactics do nothing, so several are tried at once
			s = append(s, d.tactic(), d.tactic(), d.tactic())
		case 2:
			s = append(s, pick(d, other...))
		case 3:
			if len(s) > 1 {
				s = slices.Delete(s, i, i+1)
			}
		case 4:
			s[i].setTimes(&s[d.IntN(len(s))])
		default:
			d.vary(&s[i])
		}
	}
	for len(s) > maxTactics {
		i := d.IntN(len(s))
		s = slices.Delete(s, i, i+1)
	}
	return s
}

const maxTactics = 16

// vary changes one edit, or a few options.
func (d dice) vary(t *Tactic) {
	if (t.Act == Alter || t.Act == Send) && len(t.Kind.Fields) > 0 && d.odds(2) {
		t.Edits = slices.Clone(t.Edits)
		switch i := d.IntN(len(t.Edits) + 1); {
		case i == len(t.Edits):
			t.Edits = append(t.Edits, d.edit(t.Kind))
		case d.odds(3):
			t.Edits = slices.Delete(t.Edits, i, i+1)
		default:
			t.Edits[i].Value = d.value(t.Edits[i].Field)
		}
		return
	}
	fresh := newTactic(t.Act, t.Kind)
	if d.fillIn(&fresh); d.odds(3) {
		t.setTimes(&fresh)
		return
	}
	options := t.options()
	fresh.options().VisitAll(func(f *flag.Flag) {
		if f.Name != "every" && f.Name != "for" && d.odds(3) { // those two go together
			options.Set(f.Name, f.DefValue)
		}
	})
}

// Request returns a tactic that sends a made-up message, for [Pester] to try.
func Request(number int64) Tactic {
	d := diceFor(number)
	t := newTactic(Send, d.kind())
	for _, f := range t.Kind.Fields {
		if f.Parent == nil && isNumber(f.Type) { // a request is mostly a place in the log, and a count
			t.Edits = append(t.Edits, mustEdit(f, pick(d, "zero", "seen", "set:1", "set:8", "set:64", "head:-8", "head:0")))
		}
	}
	t.Edits, t.Once = append(t.Edits, d.edits(t.Kind, true)...), true
	return t
}
