package compare

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

type rrset struct {
	owner  snapshot.Name
	rrtype uint16
}

// A reply is a DNS server's answer to one question.
type reply struct {
	question      rrset
	rcode         int
	authoritative bool
	records       map[rrset][]snapshot.Record
	sections      map[rrset]section // the first that has each set
	room          int               // how many more bytes the server could surely have sent
}

type section int

const (
	answerSection section = iota
	authoritySection
	additionalSection
)

func parseReply(message []byte) (*reply, error) {
	const headerSize = 12
	field := func(at int) int { return int(binary.BigEndian.Uint16(message[at:])) }
	if len(message) < headerSize || field(4) != 1 {
		return nil, errors.New("the reply does not have one question")
	}
	text, at, err := dns.UnpackDomainName(message, headerSize)
	if err != nil || at+4 > len(message) {
		return nil, errors.New("the reply's question is malformed")
	}
	name, err := snapshot.ParseName(text)
	if err != nil {
		return nil, err
	}
	r := &reply{rrset{name, uint16(field(at))}, field(2) & 0xf, field(2)&0x400 != 0, map[rrset][]snapshot.Record{}, map[rrset]section{}, 0}
	limit := dns.MinMsgSize
	at += 4
	for i := range field(6) + field(8) + field(10) {
		var record zone.WireRecord
		record, at, err = new(zone.WireReader).Read(message, at)
		if err != nil {
			return nil, fmt.Errorf("the reply is malformed: %w", err)
		}
		set, in := rrset{record.Name, record.Type}, answerSection
		if i >= field(6)+field(8) {
			in = additionalSection
		} else if i >= field(6) {
			in = authoritySection
		}
		if in == additionalSection && record.Type == dns.TypeNS { // no resolver takes it for part of the referral
			continue
		}
		if record.Type == dns.TypeOPT {
			limit = int(record.Class)
		}
		if record.Type == dns.TypeOPT || record.Class != dns.ClassINET || len(zone.Lacking([]snapshot.Record{record.Record}, r.records[set])) == 0 {
			continue
		}
		if r.records[set] == nil {
			r.sections[set] = in
		}
		r.records[set] = append(r.records[set], record.Record)
	}
	r.room = min(limit, udpSize-12) - len(message) // NSD stops 12 bytes short over IPv6
	if len(message) > udpSize {
		r.room = dns.MaxMsgSize - len(message)
	}
	return r, nil
}

// A difference is an RRset that a server gives otherwise than the log's zone would. Either side may be empty.
type difference struct {
	rrset
	served, logged []snapshot.Record
	direct         bool // logged is proved to be the owner's own records of that type, and comes of no wildcard
	usurped        bool // the server has answered for the child at this delegation
}

// differences holds a reply against the one that the log's zone gives. It leaves out TTLs, and the SOA
// record and the signer's own, which may differ between two good copies. Of the glue, a server need give only
// that within the delegation, without which nobody can reach the name (RFC 9471).
func (r *reply) differences(proof *snapshot.Partial) (found []difference, _ error) {
	own, err := loggedReply(proof, r.question.owner, r.question.rrtype)
	if errors.Is(err, light.ErrWildcard) {
		return r.besideWildcard(proof)
	}
	if err != nil {
		return nil, err
	}
	logged, served := map[rrset][]snapshot.Record{}, r.asResolversTakeIt(own)
	for _, s := range slices.Concat(own.Answers, own.Authority, own.Additional) {
		logged[rrset{s.Owner, s.Type}] = s.Data()
	}
	for _, set := range slices.SortedFunc(maps.Keys(served), compareSets) {
		all, shown := proof.Lookup(set.owner)
		if own.Apex == "" || !set.owner.Within(own.Apex) || set.rrtype == dns.TypeSOA || zone.IsSignersOwn(set.rrtype) {
			continue
		}
		if !shown && r.sections[set] == additionalSection || set.rrtype == dns.TypeCNAME && followsFromDNAME(proof, set.owner, served[set]) {
			continue
		}
		d := difference{rrset: set, served: served[set], logged: ofType(all, set.rrtype), direct: shown}
		if d.logged == nil && logged[set] != nil {
			d.logged, d.direct = logged[set], false
		}
		if !sameSet(d.served, d.logged) && !d.isOnlyUnfit(proof, own.Apex) {
			found = append(found, d)
		}
	}
	if isReferral(own) && r.authoritative && len(found) == 0 {
		cut := rrset{own.End.Name, dns.TypeNS}
		found = append(found, difference{rrset: cut, logged: logged[cut], direct: true, usurped: true})
	}
	return found, nil
}

// isOnlyUnfit reports whether the server has just the log's DS records, with those that the log has set aside.
func (d difference) isOnlyUnfit(proof *snapshot.Partial, apex snapshot.Name) bool {
	if d.rrtype != dns.TypeDS {
		return false
	}
	atApex, _ := proof.Lookup(apex)
	records, _ := proof.Lookup(d.owner)
	return sameSet(d.served, slices.Concat(d.logged, zone.KeysAt(apex, atApex).UnfitDS(d.owner, records)))
}

// besideWildcard is for a question that leads to a name without records, to which the log cannot show whether a wildcard applies.
// That name's true answer is then empty, or that of the nearest wildcard. It returns the served RRsets that are false either way.
// The error is [light.ErrWildcard] only if every one could be compared.
func (r *reply) besideWildcard(proof *snapshot.Partial) (found []difference, problem error) {
	apex, err := light.Apex(proof)
	if err != nil {
		return nil, err
	}
	problem = light.ErrWildcard
	for _, set := range slices.SortedFunc(maps.Keys(r.records), compareSets) {
		all, shown := proof.Lookup(set.owner)
		d := difference{rrset: set, served: r.records[set], direct: len(all) > 0}
		switch {
		case !set.owner.Within(apex) || set.rrtype == dns.TypeSOA || zone.IsSignersOwn(set.rrtype):
			continue
		case !d.direct && r.sections[set] == additionalSection:
			continue
		case set.rrtype == dns.TypeCNAME && followsFromDNAME(proof, set.owner, d.served):
			continue
		case !shown:
			problem = fmt.Errorf("the answer leads through a wildcard to %v, which the log's proof does not show", set.owner)
			continue
		case !d.direct:
			all = nearestWildcard(proof, set.owner)
		}
		d.logged = ofType(all, set.rrtype)
		if !sameSet(d.served, d.logged) {
			found = append(found, d)
		}
	}
	return found, problem
}

// nearestWildcard returns its records.
func nearestWildcard(proof *snapshot.Partial, name snapshot.Name) (records []snapshot.Record) {
	for len(records) == 0 && name != name.Parent() {
		name = name.Parent()
		records, _ = proof.Lookup(zone.WildcardAt(name))
	}
	return records
}

// asResolversTakeIt returns the reply's RRsets, and an empty one for each that the log's reply needs and this one lacks or denies.
func (r *reply) asResolversTakeIt(own *light.Reply) map[rrset][]snapshot.Record {
	served := maps.Clone(r.records)
	for _, s := range own.Answers {
		set := rrset{s.Owner, s.Type}
		if s.Owner == r.question.owner && (r.records[set] == nil || r.sections[set] != answerSection) {
			served[set] = nil
		}
	}
	if !isReferral(own) {
		return served
	}
	servers, keys := rrset{own.End.Name, dns.TypeNS}, rrset{own.End.Name, dns.TypeDS}
	if r.records[servers] == nil || r.rcode == dns.RcodeNameError {
		served[servers] = nil
	}
	for _, set := range r.lostGlue(own) {
		served[set] = nil
	}
	// A validator believes a referral's denial of DS records, and then never asks for them.
	for set := range r.records {
		denies := set.rrtype == dns.TypeNSEC || set.rrtype == dns.TypeNSEC3
		if denies && (r.records[keys] == nil || r.sections[keys] != authoritySection) {
			served[keys] = nil
		}
	}
	return served
}

// lostGlue returns the addresses within a delegation that its referral lacks. NSD and BIND leave out what does
// not fit, without saying that the reply is truncated. That is no loss while the domain can be reached.
func (r *reply) lostGlue(own *light.Reply) (lost []rrset) {
	servers := map[snapshot.Name]bool{}
	for _, ns := range r.records[rrset{own.End.Name, dns.TypeNS}] {
		servers[zone.ServerOf(ns)] = true
	}
	const beforeData = 10
	size, reachable := 0, false
	for _, glue := range own.Additional {
		set := rrset{glue.Owner, glue.Type}
		switch {
		case !servers[glue.Owner] || !glue.Owner.Within(own.End.Name):
		case r.records[set] != nil:
			reachable = true
		default:
			lost = append(lost, set)
			for _, record := range glue.Data() {
				size += len(glue.Owner) + beforeData + len(record.Data)
			}
		}
	}
	if reachable && size > r.room {
		return nil
	}
	return lost
}

// followsFromDNAME reports whether an alias is the one that a server makes of a DNAME record in the log.
func followsFromDNAME(proof *snapshot.Partial, name snapshot.Name, alias []snapshot.Record) (follows bool) {
	for owner := name; owner != owner.Parent(); {
		owner = owner.Parent()
		records, _ := proof.Lookup(owner)
		for _, r := range ofType(records, dns.TypeDNAME) { // the highest hides the others
			target := append([]byte(name[:len(name)-len(owner)]), r.Data...)
			follows = sameSet(alias, []snapshot.Record{{Type: dns.TypeCNAME, Data: target}})
		}
	}
	return follows
}

// loggedReply takes a name that may or may not exist for one without records, since only records are compared.
func loggedReply(proof *snapshot.Partial, name snapshot.Name, rrtype uint16) (*light.Reply, error) {
	own, err := light.ReplyFrom(proof, name, rrtype)
	if !errors.Is(err, light.ErrUndecided) || errors.Is(err, light.ErrWildcard) {
		return own, err
	}
	apex, err := light.Apex(proof)
	return &light.Reply{Apex: apex, Authoritative: true}, err
}

func isReferral(r *light.Reply) bool {
	return r.Apex != "" && !r.Authoritative && len(r.Answers) == 0
}

func compareSets(a, b rrset) int {
	return cmp.Or(zone.Compare(a.owner, b.owner), cmp.Compare(a.rrtype, b.rrtype))
}

func sameSet(a, b []snapshot.Record) bool {
	return len(zone.Lacking(a, b))+len(zone.Lacking(b, a)) == 0
}

func ofType(records []snapshot.Record, rrtype uint16) (some []snapshot.Record) {
	for _, r := range records {
		if r.Type == rrtype {
			some = append(some, r)
		}
	}
	return some
}

// isSigned reports whether the reply has a signature of just the served records of a difference, by one of the zone's
// keys in the log. That of a wildcard does not count, since it holds for any name.
func (r *reply) isSigned(d difference, proof *snapshot.Partial) bool {
	apex, err := light.Apex(proof)
	if err != nil || len(d.served) == 0 {
		return false
	}
	atApex, _ := proof.Lookup(apex)
	signatures := r.records[rrset{d.owner, dns.TypeRRSIG}]
	return zone.KeysAt(apex, atApex).HaveSigned(d.owner, slices.Concat(d.served, signatures), d.rrtype)
}
