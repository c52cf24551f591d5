// Package light answers DNS questions as a zone's authoritative server would, from a proof of the
// few names that the answer depends on. It fetches nothing.
//
// One algorithm runs at both ends (answer.go and denial.go). A [Prover] runs it on the whole zone, and proves
// each name that it has read. [Answer] runs it on that proof, and fails if it reads a name that is hidden.
// So an answer depends on the snapshot and the question, and on no choice of the prover's.
package light

import (
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

var (
	// ErrIncomplete is the fault of a proof. Any other error would be the same with any proof.
	ErrIncomplete = errors.New("the proof is incomplete")
	// ErrWildcard reports a wildcard that applies only if a name has nothing below it, in a zone that cannot show that.
	ErrWildcard = errors.New("no proof can show that a wildcard applies in an unsigned zone, or in an opt-out span: this name needs a whole copy")
)

// A source is a snapshot, or a part of one.
type source interface {
	lookup(snapshot.Name) ([]snapshot.Record, error)
	// covering returns the owner of the span that covers an owner.
	covering(z *view, owner snapshot.Name) (snapshot.Name, error)
}

// Check returns [ErrIncomplete] unless a proof shows the apex, and decides the answer to every question about a name.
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

func (p proven) covering(z *view, owner snapshot.Name) (snapshot.Name, error) {
	for name := range p.Names() {
		// A proof shows some names by chance, and without those above them.
		if z.showsSpanOver(name, owner) {
			return name, nil
		}
	}
	return "", fmt.Errorf("%w, or the zone's chain is: no %v record covers %v", ErrIncomplete, dns.Type(z.denier.Type()), owner)
}
