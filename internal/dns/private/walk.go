package private

import (
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// An Outcome says where a [Walk] has ended.
type Outcome int

const (
	Found      Outcome = iota // the node is the name's own, and is no delegation
	Delegated                 // the node is a delegation, at or above the name
	Redirected                // the node is above the name, and has a DNAME record
	Wildcard                  // the name is absent, and the node is the wildcard that stands for it
	Absent                    // the name is absent, and the node is its closest encloser
)

// An End is what a zone says about a name.
type End struct {
	Outcome Outcome
	Node    *Node // never nil
	Apex    *Node // never nil
	// NextCloser is the first absent name on the way down, with Wildcard and Absent.
	NextCloser snapshot.Name
}

// ErrNoApex means that the log has a key, but no node with an SOA record at the zone's apex.
var ErrNoApex = errors.New("the private log has no entry for the zone's apex")

// Walk defines the zone: an entry that no walk reaches has no effect. It reads the nodes from the apex down to
// a name, and stops at a delegation, a DNAME record or the first absent node. read returns nil for an absent
// node, and all its answers must be of one statement. The names that it was given are all that decide the end.
func Walk(apex, name snapshot.Name, read func(snapshot.Name) (*Node, error)) (End, error) {
	if !name.Within(apex) {
		return End{}, fmt.Errorf("%v is not in the zone %v", name, apex)
	}
	top, err := read(apex)
	if err != nil {
		return End{}, err
	}
	if top == nil || !top.IsApex() {
		return End{}, ErrNoApex
	}
	readBelow := func(name snapshot.Name) (*Node, error) {
		n, err := read(name)
		if n != nil && n.IsApex() {
			return nil, ErrUnreadable
		}
		return n, err
	}
	at := top
	for _, next := range Steps(apex, name) {
		if has(at.Records, dns.TypeDNAME) {
			return End{Outcome: Redirected, Node: at, Apex: top}, nil
		}
		if next == zone.WildcardAt(at.Name) && !at.Wildcard {
			return End{Absent, at, top, next}, nil
		}
		child, err := readBelow(next)
		if err != nil {
			return End{}, err
		}
		if child == nil {
			return endAbove(End{Absent, at, top, next}, readBelow)
		}
		if child.IsDelegation() {
			return End{Outcome: Delegated, Node: child, Apex: top}, nil
		}
		at = child
	}
	return End{Outcome: Found, Node: at, Apex: top}, nil
}

// endAbove looks for the wildcard that stands for an absent name.
func endAbove(end End, read func(snapshot.Name) (*Node, error)) (End, error) {
	if !end.Node.Wildcard {
		return end, nil
	}
	wildcard, err := read(zone.WildcardAt(end.Node.Name))
	if err != nil {
		return End{}, err
	}
	if wildcard != nil {
		end.Outcome, end.Node = Wildcard, wildcard
	}
	return end, nil
}

// Steps returns the names below an apex on the way down to a name within it, which is the last.
func Steps(apex, name snapshot.Name) (steps []snapshot.Name) {
	for ; len(name) > len(apex); name = name.Parent() {
		steps = append(steps, name)
	}
	slices.Reverse(steps)
	return steps
}
