package scenario

import (
	"slices"

	"halden.example/halden/snapshot"
)

// An Outbox says when each submission is sent. Most go as they come due, and in an unsigned zone all do. But a
// signed change is valid only after those on which it builds, so it is held until they are confirmed. Held changes that
// build on each other then go as one, as in a signer's next version. An Outbox is not safe for concurrent use.
type Outbox struct {
	all       []Submission
	states    []state
	followers [][]int // for each submission, the held ones that build on it
}

type state uint8

const (
	scheduled state = iota
	held
	gathered // into a request that is being made up
	sent
	confirmed
)

// A Request is one change as it is sent. It has the key and the time of the first submission in it.
type Request struct {
	Submission
	Riders  []string // the keys of the others
	members []int
}

// NewOutbox returns the outbox for [Traffic.Submissions].
func NewOutbox(all []Submission) *Outbox {
	return &Outbox{all, make([]state, len(all)), make([][]int, len(all))}
}

// Due is called for each submission in turn. It returns the request to send, or nil if the submission is held.
func (o *Outbox) Due(i int) *Request {
	o.states[i] = sent
	for _, before := range o.all[i].after {
		if o.states[before] != confirmed {
			o.states[i], o.followers[before] = held, append(o.followers[before], i)
		}
	}
	if o.states[i] == held {
		return nil
	}
	return &Request{Submission: o.all[i], members: []int{i}}
}

// Confirmed returns the requests to send now that r is published. They are valid in any order.
func (o *Outbox) Confirmed(r *Request) (next []*Request) {
	var candidates, free []int
	for _, i := range r.members {
		o.states[i], candidates = confirmed, append(candidates, o.followers[i]...)
	}
	for ; len(candidates) > 0; candidates = candidates[1:] {
		if i := candidates[0]; o.mayGo(i) {
			o.states[i], free, candidates = gathered, append(free, i), append(candidates, o.followers[i]...)
		}
	}
	for _, i := range free {
		if o.states[i] == gathered {
			next = append(next, o.requestWith(i))
		}
	}
	return next
}

// mayGo reports whether all that a held submission builds on is confirmed, or can go with it. A burst goes alone.
func (o *Outbox) mayGo(i int) bool {
	return o.states[i] == held && !slices.ContainsFunc(o.all[i].after, func(before int) bool {
		together := o.states[before] == gathered && !o.all[before].Burst && !o.all[i].Burst
		return o.states[before] != confirmed && !together
	})
}

// requestWith makes one request of a gathered submission, and of all those that are tied to it.
func (o *Outbox) requestWith(first int) *Request {
	members := []int{first}
	o.states[first] = sent
	for n := 0; n < len(members); n++ {
		for _, i := range slices.Concat(o.all[members[n]].after, o.followers[members[n]]) {
			if o.states[i] == gathered {
				o.states[i], members = sent, append(members, i)
			}
		}
	}
	slices.Sort(members)
	r := &Request{Submission: o.all[members[0]], members: members}
	if len(members) > 1 {
		edits := slices.Clone(r.Edits)
		for _, i := range members[1:] {
			edits, r.Riders = append(edits, o.all[i].Edits...), append(r.Riders, o.all[i].Key)
		}
		r.Edits = net(edits)
	}
	return r
}

// net leaves out the edits that later ones undo. Each must replace an RRset or remove a name.
func net(edits []snapshot.Edit) (kept []snapshot.Edit) {
	type selection struct {
		name         snapshot.Name
		kind, covers uint16
	}
	later := map[selection]bool{}
	for _, e := range slices.Backward(edits) {
		if s := (selection{e.Name, e.Type, e.Covers}); !later[s] && !later[selection{name: e.Name}] {
			later[s], kept = true, append(kept, e)
		}
	}
	slices.Reverse(kept)
	return kept
}
