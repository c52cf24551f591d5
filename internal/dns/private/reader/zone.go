package reader

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Entries returns the records that one statement has at a name of the log, unless they are hidden.
type Entries func(snapshot.Name) (records []snapshot.Record, shown bool)

// Whole returns the entries of a snapshot.
func Whole(s *snapshot.Snapshot) Entries {
	return func(name snapshot.Name) ([]snapshot.Record, bool) { return s.Lookup(name), true }
}

// HeadOf reads the log's apex.
func HeadOf(logApex snapshot.Name, entries Entries) (private.Head, error) {
	records, shown := entries(logApex)
	if !shown {
		return private.Head{}, fmt.Errorf("%w: it hides %v", light.ErrIncomplete, logApex)
	}
	head, err := private.ReadHead(logApex, records)
	if errors.Is(err, private.ErrNotPrivate) {
		err = ErrPublic
	}
	return head, err
}

// Passes are checked passes under one key.
type Passes interface {
	Get(snapshot.Name) (_ private.Pass, ok bool)
	// Opened says that a name's pass has led to an entry.
	Opened(snapshot.Name)
}

// ErrNoPass is the error of a name in [Zone.Missing].
var ErrNoPass = errors.New("there is no pass")

// A Zone is the clear zone of one statement. It is for one goroutine. No result counts while it lacks a pass or an entry.
type Zone struct {
	Head private.Head
	Key  private.Key // under which it reads

	entries  Entries
	passes   Passes
	lastApex *atomic.Pointer[openedApex] // shared by a reader's zones; may be nil
	steps    []*Step                     // in the order of their first reading
	byName   map[snapshot.Name]*Step     // the same
}

// A Step is a name that a walk has come to.
type Step struct {
	Name  snapshot.Name
	Pass  private.Pass
	Label snapshot.Name // "" if there is no pass
	Node  *private.Node // nil if the name is absent, or there is an error
	Err   error         // [ErrNoPass], [light.ErrIncomplete] or [private.ErrUnreadable]

	entry snapshot.Record // a copy of the one that Node is from, only at the apex
}

// NewZone is for those who have passes from elsewhere than a [Reader].
func NewZone(head private.Head, key private.Key, entries Entries, passes Passes) *Zone {
	return &Zone{Head: head, Key: key, entries: entries, passes: passes, byName: map[snapshot.Name]*Step{}}
}

// With returns a zone that has the same head and passes, and other entries.
func (z *Zone) With(entries Entries) *Zone { return NewZone(z.Head, z.Key, entries, z.passes) }

// For returns a zone like z that has read only some names.
func (z *Zone) For(names ...snapshot.Name) *Zone {
	fresh := z.With(z.entries)
	for _, name := range names {
		fresh.Lookup(name)
	}
	return fresh
}

// ReadLike has z read the entries of all the names that another zone has. Either may be nil.
func (z *Zone) ReadLike(other *Zone) {
	if z == nil || other == nil {
		return
	}
	for _, step := range other.steps {
		z.node(step.Name)
	}
}

// ReadPast has z read the entries on the way to an absent name that no walk comes to. One statement could open the way to them.
func (z *Zone) ReadPast(name snapshot.Name) {
	if !name.Within(z.Apex()) {
		return
	}
	end, err := z.Walk(name)
	if err != nil || end.NextCloser == "" {
		return
	}
	for _, next := range private.Steps(z.Apex(), name) {
		z.node(next)
	}
}

// ReadAround has z read every entry at which a walk to a name could end, whatever the entries above it come to say.
// It waits until the present walk has its passes.
func (z *Zone) ReadAround(name snapshot.Name) {
	if !name.Within(z.Apex()) {
		return
	}
	_, err := z.Walk(name)
	if errors.Is(err, ErrNoPass) {
		return
	}
	for _, next := range private.Steps(z.Apex(), name) {
		z.node(next)
		z.node(zone.WildcardAt(next.Parent()))
	}
}

// HasPass reports whether a name's pass is at hand by now.
func (z *Zone) HasPass(name snapshot.Name) bool {
	_, ok := z.passes.Get(name)
	return ok
}

// Apex returns the zone's name.
func (z *Zone) Apex() snapshot.Name { return z.Head.Zone }

func (z *Zone) node(name snapshot.Name) (*private.Node, error) {
	step := z.byName[name]
	if step == nil {
		if name == z.Apex() && z.lastApex != nil {
			step = z.openApex()
		} else {
			step = z.open(name)
		}
		z.byName[name] = step
		z.steps = append(z.steps, step)
	}
	if step.Err != nil {
		return nil, fmt.Errorf("%v: %w", name, step.Err)
	}
	return step.Node, nil
}

// An openedApex spares each question the opening of the same entry, which is a third of an answer's work.
type openedApex struct {
	key  private.Key
	step *Step
}

func (z *Zone) openApex() *Step {
	last := z.lastApex.Load()
	if last != nil && last.key == z.Key && last.step.Name == z.Apex() {
		records, _ := z.entries(last.step.Label)
		if slices.EqualFunc(records, []snapshot.Record{last.step.entry}, snapshot.Record.Equal) {
			return last.step
		}
	}
	step := z.open(z.Apex())
	if step.Node != nil {
		z.lastApex.Store(&openedApex{z.Key, step})
	}
	return step
}

func (z *Zone) open(name snapshot.Name) *Step {
	pass, ok := z.passes.Get(name)
	if !ok {
		return &Step{Name: name, Err: ErrNoPass}
	}
	step := &Step{Name: name, Pass: pass, Label: pass.Label(private.LogApex(z.Apex()))}
	records, shown := z.entries(step.Label)
	if !shown {
		step.Err = light.ErrIncomplete
		return step
	}
	if len(records) > 0 {
		z.passes.Opened(name)
	}
	step.Node, step.Err = pass.Open(name, records)
	if step.Node != nil && name == z.Apex() {
		step.entry = records[0]
		step.entry.Data = slices.Clone(step.entry.Data)
	}
	if step.Node != nil && name != z.Apex() && step.Node.IsApex() {
		step.Node, step.Err = nil, private.ErrUnreadable
	}
	return step
}

// Walk is [private.Walk].
func (z *Zone) Walk(name snapshot.Name) (private.End, error) {
	end, err := private.Walk(z.Apex(), name, z.node)
	if errors.Is(err, ErrNoPass) || errors.Is(err, light.ErrIncomplete) {
		z.lookAhead(name)
	}
	return end, err
}

// lookAhead saves round trips for a walk that could not go on. It takes the first step below the apex, which
// nearly every walk needs, and the further ones whose passes are at hand.
func (z *Zone) lookAhead(name snapshot.Name) {
	for i, next := range private.Steps(z.Apex(), name) {
		if i > 0 && !z.HasPass(next) {
			return
		}
		node, err := z.node(next)
		if err == nil && (node == nil || node.IsDelegation()) {
			return
		}
	}
}

// Records returns those of exactly this name. A name below a delegation has only its glue.
func (z *Zone) Records(name snapshot.Name) ([]snapshot.Record, error) {
	if !name.Within(z.Apex()) {
		return nil, nil
	}
	end, err := z.Walk(name)
	if err != nil || end.Outcome != private.Found && end.Outcome != private.Delegated {
		return nil, err
	}
	records := end.Node.At(name)
	for i, r := range records {
		records[i] = z.Head.WithSerial(r)
	}
	return records, nil
}

// Lookup is [Zone.Records] in the form of [snapshot.Partial.Lookup].
func (z *Zone) Lookup(name snapshot.Name) (records []snapshot.Record, shown bool) {
	records, err := z.Records(name)
	return records, err == nil
}

// Exists reports whether a name above every delegation has records, or names below it.
func (z *Zone) Exists(name snapshot.Name) (bool, error) {
	end, err := z.Walk(name)
	return err == nil && end.Outcome == private.Found, err
}

// Reply returns what the zone says to a question, without signatures or proofs.
func (z *Zone) Reply(name snapshot.Name, rrtype uint16) (*light.Reply, error) {
	if name.Within(z.Apex()) {
		_, err := z.Walk(name)
		if err != nil {
			return nil, err
		}
	}
	return light.ReplyOf(z, name, rrtype)
}

// Steps returns all that have been read. They are shared.
func (z *Zone) Steps() []*Step { return z.steps }

// Missing returns the names whose passes z has lacked.
func (z *Zone) Missing() (names []snapshot.Name) {
	for _, step := range z.steps {
		if step.Err == ErrNoPass {
			names = append(names, step.Name)
		}
	}
	return names
}

// Labels returns those that z has read, or tried to.
func (z *Zone) Labels() (labels []snapshot.Name) {
	for _, step := range z.steps {
		if step.Label != "" {
			labels = append(labels, step.Label)
		}
	}
	return labels
}

// LastLabel returns that of the last step, or "".
func (z *Zone) LastLabel() snapshot.Name {
	if len(z.steps) == 0 {
		return ""
	}
	return z.steps[len(z.steps)-1].Label
}

// IsHidden reports whether z has lacked an entry.
func (z *Zone) IsHidden() bool {
	return slices.ContainsFunc(z.steps, func(step *Step) bool { return step.Err == light.ErrIncomplete })
}

// All yields each name that has records in a node that a walk has reached.
func (z *Zone) All() iter.Seq2[snapshot.Name, []snapshot.Record] {
	return func(yield func(snapshot.Name, []snapshot.Record) bool) {
		for _, step := range z.steps {
			for _, owner := range ownersIn(step.Node) {
				records, _ := z.Lookup(owner) // and not the node's own, for it may be that no walk comes to the node
				if len(records) > 0 && !yield(owner, records) {
					return
				}
			}
		}
	}
}

// ownersIn lists the names of a node's records, its own first. The node may be nil.
func ownersIn(node *private.Node) []snapshot.Name {
	if node == nil {
		return nil
	}
	owners := []snapshot.Name{node.Name}
	for _, glue := range node.Glue {
		if glue.Owner != node.Name {
			owners = append(owners, glue.Owner)
		}
	}
	return slices.Compact(owners)
}
