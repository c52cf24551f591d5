// Package light answers DNS questions as a zone's authoritative server would, from a proof of the
// few names that the answer depends on. It fetches nothing.
//
// One algorithm runs at both ends (answer.go and denial.go). A [Prover] runs it on the whole zone, and proves
// each name that it has read. [Answer] runs it on that proof, and fails if it reads a name that is hidden.
// So an answer depends on the snapshot and the question. A prover can withhold it, and cannot change it.
package light

import (
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

var (
	// ErrIncomplete is the fault of a proof. Any other error but [ErrUndecided] would be the same with any proof.
	ErrIncomplete = errors.New("the proof is incomplete")
	// ErrUndecided reports a name without records that may have others below it. A proof of one of those would decide it.
	ErrUndecided = errors.New("the zone is unsigned or uses opt-out, so only a whole copy can show that a name does not exist")
	// ErrWildcard is [ErrUndecided] for a name to which a wildcard would otherwise apply.
	ErrWildcard = fmt.Errorf("%w, and that a wildcard applies", ErrUndecided)
)

// A source is a snapshot, or a part of one.
type source interface {
	lookup(snapshot.Name) ([]snapshot.Record, error)
	// covering returns the owner of the span that covers an owner.
	covering(z *view, owner snapshot.Name) (snapshot.Name, error)
}

// A partialSource is one that can show a name to exist by another that it happens to hold.
type partialSource interface {
	// showsBelow reports whether it shows records below a name.
	showsBelow(snapshot.Name) (bool, error)
}

// Check returns [ErrIncomplete] unless a proof shows the apex, and all that any question about a name depends on.
func Check(proof *snapshot.Partial, name snapshot.Name) error {
	z := readAll(proven{proof}, name)
	if z.apex == "" {
		_, err := Apex(proof)
		z.fail(err)
	}
	if errors.Is(z.err, ErrIncomplete) {
		return z.err
	}
	return nil
}

// ReplyFrom returns what a proof says to a question.
func ReplyFrom(proof *snapshot.Partial, name snapshot.Name, rrtype uint16) (*Reply, error) {
	return viewFor(proven{proof}, name).reply(name, rrtype)
}

// Answer is [ReplyFrom] as a message.
func Answer(proof *snapshot.Partial, name snapshot.Name, rrtype uint16, dnssec bool) (*dns.Msg, error) {
	r, err := ReplyFrom(proof, name, rrtype)
	if err != nil {
		return nil, err
	}
	return r.Message(dnssec), nil
}

func (z *view) reply(name snapshot.Name, rrtype uint16) (*Reply, error) {
	r := z.answer(name, rrtype)
	if z.err != nil {
		return nil, z.err
	}
	return &r.Reply, nil
}

// Apex returns the name of the zone, which a [Prover] shows in every proof.
func Apex(proof *snapshot.Partial) (snapshot.Name, error) {
	for name := range proof.Names() {
		if z := viewFor(proven{proof}, name); z.apex == name {
			return name, z.err
		}
	}
	return "", fmt.Errorf("%w, or the zone is broken: it shows no apex", ErrIncomplete)
}

// readAll reads all that any question about a name depends on. No name has records of type 0, so
// that question follows every alias and ends in a denial. Only the zone's own NS records take more.
func readAll(s source, name snapshot.Name) *view {
	z := viewFor(s, name)
	if z.answer(name, dns.TypeNone); name == z.apex {
		z.answer(name, dns.TypeNS)
	}
	return z
}

// proven is the source that a proof is.
type proven struct{ *snapshot.Partial }

func (p proven) lookup(name snapshot.Name) ([]snapshot.Record, error) {
	records, shown := p.Lookup(name)
	if !shown {
		return nil, fmt.Errorf("%w: it hides %v", ErrIncomplete, name)
	}
	return records, snapshot.CheckRecords(name, records)
}

func (p proven) showsBelow(name snapshot.Name) (bool, error) {
	for other := range p.Names() {
		if other == name || !other.Within(name) {
			continue
		}
		if records, _ := p.Lookup(other); zone.Exists(records) {
			return true, nil
		}
	}
	return false, nil
}

func (p proven) covering(z *view, owner snapshot.Name) (snapshot.Name, error) {
	for name := range p.Names() {
		// A proof shows some names by chance, and without those above them.
		if z.showsSpanOver(name, owner) {
			return name, nil
		}
	}
	return "", fmt.Errorf("%w, or the zone's chain is: no %v record covers %v", ErrIncomplete, dns.Type(z.denier.Type()), owner)
}
