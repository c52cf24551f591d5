// Package strategy says what colluding witnesses do, in a form that can be drawn
// from a number, varied, printed and read back. Package liar carries it out.
//
// A [Strategy] is a list of tactics, and a [Tactic] is one line of text:
//
//	ignore Piece by=relays peers=50 posts=80
//	send Hello to=replicas rate=10 Boot=count Able=flip
//
// The first word is the act and the second the kind of message. Words in lower
// case are options, and those in upper case give a field of the message a [Value].
// The kinds and their fields are found by reflection over package wire (fields.go),
// so a new message is attacked as soon as it is registered.
//
// Begin with [Tactic], and then [Draw].
package strategy

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
)

// A Strategy is all that a gang does. Its tactics apply together, in order.
type Strategy []Tactic

// An Act is what a tactic does with a kind of message.
type Act string

// The first five act on the traffic of the liar's own, honest, machine.
const (
	Ignore Act = "ignore" // keep a message that arrives from the machine
	Drop   Act = "drop"   // do not send it
	Delay  Act = "delay"  // send it late
	Repeat Act = "repeat" // send it, and copies later
	Alter  Act = "alter"  // send it with other values
	Send   Act = "send"   // make one up, from the last of its kind that the gang has seen
	Pester Act = "pester" // send whichever request has drawn the most bytes in answer
)

// A Role is a set of nodes, as the gang sees them.
type Role string

// A tactic is played by All, Relays or Members, and aimed at any role.
const (
	All       Role = "all"
	Relays    Role = "relays"    // witnesses that have lately been sent pieces
	Members   Role = "members"   // the other witnesses
	Witnesses Role = "witnesses" // both
	Victim    Role = "victim"    // one honest relay, on which the gang agrees
	Leader    Role = "leader"
	Standbys  Role = "standbys"
	Replicas  Role = "replicas" // both
)

var (
	acts    = []Act{Ignore, Drop, Delay, Repeat, Alter, Send, Pester}
	players = []Role{All, Relays, Members}
	targets = []Role{All, Relays, Members, Witnesses, Victim, Leader, Standbys, Replicas}
)

// A Tactic is one act, with who does it to whom, and when.
type Tactic struct {
	Act   Act
	Kind  *Kind  // nil for every kind
	Edits []Edit // of Alter and Send

	By     Role // the liars that play it
	Share  int  // the percentage of those; a smaller share is part of a larger one
	To     Role // the receivers of a message, or for Ignore its senders
	Peers  int  // the percentage of those, drawn anew each second, alike by all liars
	Chance int  // the percentage of the messages that are left

	Rate   int           // messages a second from each liar, or for Repeat the copies
	Hold   time.Duration // of Delay, and between the copies of Repeat
	Spread time.Duration // Delay holds the liars' messages up to this much longer, evenly, so that they trickle in
	Once   bool          // Send bypasses the lane's congestion window and retries

	// The tactic waits until the gang has lied for After, and has held at least
	// Posts percent of √n relays' posts. There are about 2√n.
	After time.Duration
	Posts int
	// Then it is on for For in each period of Every, from Phase. Periods begin on a tick.
	Every, For, Phase time.Duration
	// With Late, it is on only while the liar has seen nothing published for that long.
	Late time.Duration
}

// An Edit gives a field a value.
type Edit struct {
	Field *Field
	Value Value
}

func newTactic(act Act, kind *Kind) Tactic {
	return Tactic{Act: act, Kind: kind, By: All, Share: 100, To: All, Peers: 100, Chance: 100, Rate: 1}
}

// options names t's options. Their defaults are the values that t has now.
func (t *Tactic) options() *flag.FlagSet {
	set := flag.NewFlagSet("", flag.ContinueOnError)
	for name, p := range map[string]*Role{"by": &t.By, "to": &t.To} {
		set.StringVar((*string)(p), name, string(*p), "")
	}
	for name, p := range map[string]*int{"share": &t.Share, "peers": &t.Peers, "chance": &t.Chance, "rate": &t.Rate, "posts": &t.Posts} {
		set.IntVar(p, name, *p, "")
	}
	for name, p := range map[string]*time.Duration{"hold": &t.Hold, "spread": &t.Spread, "after": &t.After, "every": &t.Every, "for": &t.For, "phase": &t.Phase, "late": &t.Late} {
		set.DurationVar(p, name, *p, "")
	}
	set.BoolVar(&t.Once, "once", t.Once, "")
	return set
}

const everyKind = "*"

func (t Tactic) String() string {
	words := []string{string(t.Act), everyKind}
	if t.Kind != nil {
		words[1] = t.Kind.Name
	}
	for _, e := range t.Edits {
		words = append(words, e.Field.Path+"="+e.Value.String())
	}
	plain := newTactic(t.Act, t.Kind)
	defaults := plain.options()
	t.options().VisitAll(func(f *flag.Flag) {
		if f.DefValue != defaults.Lookup(f.Name).DefValue {
			words = append(words, f.Name+"="+f.DefValue)
		}
	})
	return strings.Join(words, " ")
}

func (s Strategy) String() string {
	lines := make([]string, len(s))
	for i, t := range s {
		lines[i] = t.String()
	}
	return strings.Join(lines, "; ")
}

// Parse reads tactics that are separated by semicolons.
func Parse(text string) (Strategy, error) {
	var s Strategy
	for line := range strings.SplitSeq(text, ";") {
		t, err := parseTactic(strings.Fields(line))
		if err != nil {
			return nil, fmt.Errorf("tactic %q: %w", strings.TrimSpace(line), err)
		}
		s = append(s, t)
	}
	return s, nil
}

func parseTactic(words []string) (Tactic, error) {
	if len(words) < 2 || !slices.Contains(acts, Act(words[0])) {
		return Tactic{}, fmt.Errorf("want one of %v, and then a kind of message or %s", acts, everyKind)
	}
	t := newTactic(Act(words[0]), kindNamed(words[1]))
	if t.Kind == nil && (words[1] != everyKind || t.Act == Send) {
		return t, fmt.Errorf("%s is no kind of message", words[1])
	}
	options := t.options()
	for _, word := range words[2:] {
		name, value, _ := strings.Cut(word, "=")
		var err error
		if name != "" && unicode.IsUpper(rune(name[0])) {
			err = t.parseEdit(name, value)
		} else {
			err = options.Set(name, value)
		}
		if err != nil {
			return t, fmt.Errorf("%s: %w", word, err)
		}
	}
	switch {
	case !slices.Contains(players, t.By):
		return t, fmt.Errorf("by: want one of %v", players)
	case !slices.Contains(targets, t.To):
		return t, fmt.Errorf("to: want one of %v", targets)
	case t.Rate < 1 || t.Rate > maxRate:
		return t, fmt.Errorf("rate: want 1 to %d", maxRate)
	}
	return t, nil
}

// maxRate is the most messages a second that a node takes from one peer.
const maxRate = 1000

func (t *Tactic) parseEdit(path, text string) error {
	if t.Kind == nil {
		return fmt.Errorf("name a kind of message in place of %s", everyKind)
	}
	i := slices.IndexFunc(t.Kind.Fields, func(f *Field) bool { return f.Path == path })
	if i < 0 {
		return fmt.Errorf("%s has only the fields %v", t.Kind.Name, t.Kind.Fields)
	}
	value, err := parseValue(t.Kind.Fields[i], text)
	t.Edits = append(t.Edits, Edit{t.Kind.Fields[i], value})
	return err
}

// Scheduled reports whether t's period has it on at that date.
func (t *Tactic) Scheduled(wall time.Time) bool {
	return t.Every <= 0 || time.Duration(wall.Add(-t.Phase).UnixNano())%t.Every < t.For
}
