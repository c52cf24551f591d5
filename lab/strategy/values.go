package strategy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A Value is a way to fill in a field, written as a word or as word:number.
// Durations are in milliseconds.
type Value struct {
	way *way
	n   int64
}

// Facts are what a liar knows as it makes a message.
type Facts struct {
	Rand   *rand.Rand
	Roster *cosign.Roster
	Self   core.Peer
	Gang   []int // roster indices, ascending
	Head   uint64
	Wall   time.Time
	Count  int64 // of the messages that this tactic has made
	// Seen returns the newest, or the oldest, that the gang has seen in such a field.
	Seen func(f *Field, oldest bool) (reflect.Value, bool)
	// Told holds the last message of each kind that a replica has sent to this liar.
	Told map[*Kind]wire.Message
}

// A place is one field of one message, about to be given a value.
type place struct {
	reflect.Value
	*Facts
	field *Field
	n     int64
}

type way struct {
	name    string
	fits    func(reflect.Type) bool
	numbers []int64 // from which to draw its number, if it takes one
	fresh   bool    // it differs from each message to the next
	write   func(p place)
}

func anything(reflect.Type) bool { return true }

func isIndices(t reflect.Type) bool { return isSlice(t) && t.Elem().Kind() == reflect.Int }

var lengths = []int64{1, 8, 128, 1000, wire.MaxSize}

var ways = []*way{
	{name: "zero", fits: anything, write: func(p place) { p.SetZero() }},
	{name: "seen", fits: anything, write: func(p place) { p.recall(false) }},
	{name: "stale", fits: anything, write: func(p place) { p.recall(true) }},
	{name: "told", fits: anything, write: place.told},

	{name: "true", fits: isBool, write: func(p place) { p.SetBool(true) }},
	{name: "flip", fits: isBool, fresh: true, write: func(p place) { p.SetBool(p.Count%2 == 0) }},

	{name: "set", fits: isNumber, numbers: []int64{1, 1, 8, 64, 300, 1000, 1000, 60_000}, write: func(p place) { p.setNumber(p.n * p.unit()) }},
	{name: "add", fits: isNumber, numbers: []int64{-1000, -8, -1, 1, 8, 100, 1000}, write: func(p place) { p.setNumber(p.number() + p.n*p.unit()) }},
	{name: "head", fits: isNumber, numbers: []int64{-64, -8, 0, 1, 9}, write: func(p place) { p.setNumber(int64(p.Head) + p.n) }},
	{name: "now", fits: isNumber, numbers: []int64{-60_000, -4000, 0, 4000, 60_000}, write: func(p place) { p.setNumber(p.Wall.UnixMilli() + p.n) }},
	{name: "max", fits: isNumber, write: func(p place) { p.setNumber(math.MaxInt64) }},
	{name: "count", fits: isNumber, fresh: true, write: func(p place) { p.setNumber(p.number() + p.Count*p.unit()) }},
	{name: "random", fits: isNumber, numbers: []int64{8, 1000, 1 << 40}, fresh: true, write: func(p place) { p.setNumber(p.Rand.Int64N(max(p.n, 1)) * p.unit()) }},

	{name: "self", fits: isString, write: func(p place) { p.SetString(string(p.Self)) }},
	{name: "other", fits: isString, write: func(p place) { p.SetString(p.someone()) }},
	{name: "long", fits: isString, write: func(p place) { p.SetString(strings.Repeat("x", p.field.limit())) }},
	{name: "new", fits: isString, fresh: true, write: func(p place) { p.SetString(fmt.Sprintf("127.0.0.1:%d", 1+p.Count%1000)) }},

	{name: "corrupt", fits: isBytes, fresh: true, write: place.corrupt},
	{name: "half", fits: isSlice, write: func(p place) { p.SetLen(p.Len() / 2) }},
	{name: "fill", fits: isSlice, numbers: lengths, write: func(p place) { p.grow(false) }},
	{name: "copies", fits: isSlice, numbers: lengths, write: func(p place) { p.grow(true) }},
	{name: "gang", fits: isIndices, numbers: []int64{1, 16, 1000}, write: place.gang},
}

// Seen is the value "seen".
var Seen = Value{way: ways[1]}

func waysFor(f *Field) []*way {
	return slices.DeleteFunc(slices.Clone(ways), func(w *way) bool { return !w.fits(f.Type) })
}

func (w *way) String() string { return w.name }

func (v Value) String() string {
	if v.way.numbers == nil {
		return v.way.name
	}
	return fmt.Sprintf("%s:%d", v.way.name, v.n)
}

func parseValue(f *Field, text string) (v Value, err error) {
	name, number, _ := strings.Cut(text, ":")
	fitting := waysFor(f)
	i := slices.IndexFunc(fitting, func(w *way) bool { return w.name == name })
	if i < 0 {
		return v, fmt.Errorf("want one of %v", fitting)
	}
	if v.way = fitting[i]; v.way.numbers != nil {
		v.n, err = strconv.ParseInt(number, 10, 64)
	}
	return v, err
}

// Fresh reports whether no two messages that t makes are alike.
func (t *Tactic) Fresh() bool {
	return slices.ContainsFunc(t.Edits, func(e Edit) bool { return e.Value.way.fresh })
}

// Apply makes the edit in m, which must share no memory with another message.
func (e Edit) Apply(m wire.Message, facts *Facts) {
	e.Field.reach(m)
	e.Field.Each(m, func(v reflect.Value) bool {
		e.Value.way.write(place{v, facts, e.Field, e.Value.n})
		return !isSlice(v.Type()) // long lists in long lists would fit no message
	})
}

// Invent returns a message of that kind, made of what the gang has seen in others.
func (k *Kind) Invent(facts *Facts) wire.Message {
	m := k.New()
	for _, f := range k.Fields {
		if f.Parent == nil {
			f.Each(m, func(v reflect.Value) bool { place{v, facts, f, 0}.recall(false); return false })
		}
	}
	return m
}

func (p place) recall(oldest bool) {
	if v, ok := p.Seen(p.field, oldest); ok {
		p.Set(Clone(v))
	}
}

// told copies the first value of the same type that a replica has sent to this liar. So
// a relay can report the very group that it was given. An answer looks in its question first.
func (p place) told() {
	kinds := Kinds
	if question := kindNamed("Ask" + p.field.kind.Name); question != nil {
		kinds = append([]*Kind{question}, Kinds...)
	}
	for _, k := range kinds {
		for _, f := range k.Fields {
			found := false
			if m := p.Told[k]; m != nil && f.Type == p.Type() {
				f.Each(m, func(v reflect.Value) bool {
					if found = !v.IsZero(); found {
						p.Set(Clone(v))
					}
					return !found
				})
			}
			if found {
				return
			}
		}
	}
}

func (p place) unit() int64 {
	if p.Type() == reflect.TypeFor[time.Duration]() {
		return int64(time.Millisecond)
	}
	return 1
}

func (p place) number() int64 {
	if p.CanInt() {
		return p.Int()
	}
	return int64(p.Uint())
}

// setNumber sets the nearest number that can be encoded.
func (p place) setNumber(n int64) {
	if n = max(n, 0); p.CanInt() {
		p.SetInt(min(n, math.MaxInt64>>(64-p.Type().Bits())))
	} else {
		p.SetUint(min(uint64(n), math.MaxUint64>>(64-p.Type().Bits())))
	}
}

func (p place) someone() string {
	return p.Roster.Witnesses[p.Rand.IntN(len(p.Roster.Witnesses))].Name
}

func (p place) corrupt() {
	if p.Len() > 0 {
		p.Bytes()[p.Rand.IntN(p.Len())] ^= 1 << p.Rand.IntN(8)
	}
}

// grow gives a list n elements, or as many as it may have. They are as different
// as the liar can make them, or all alike.
func (p place) grow(alike bool) {
	old := reflect.ValueOf(p.Interface())
	resize(p.Value, min(max(int(p.n), 1), p.field.limit()))
	if isBytes(p.Type()) {
		reflect.Copy(p.Value, old)
		return
	}
	element := p.field.kind.Fields[slices.Index(p.field.kind.Fields, p.field)+1]
	for i := range p.Len() {
		switch e := (place{p.Index(i), p.Facts, element, 0}); {
		case alike && i > 0:
			e.Set(Clone(p.Index(0)))
		case isString(e.Type()) && alike:
			e.SetString(string(p.Self))
		case isString(e.Type()):
			e.SetString(p.someone())
		case isNumber(e.Type()):
			e.setNumber(int64(i))
		case old.Len() > 0:
			e.Set(Clone(old.Index(i % old.Len())))
		default:
			e.recall(false)
		}
	}
}

// gang adds n accomplices to a list of witnesses.
func (p place) gang() {
	indices := p.Convert(reflect.TypeFor[[]int]()).Interface().([]int)
	indices = append(indices, p.Gang[:min(max(int(p.n), 0), len(p.Gang))]...)
	slices.Sort(indices)
	p.Set(reflect.ValueOf(slices.Compact(indices)).Convert(p.Type()))
}
