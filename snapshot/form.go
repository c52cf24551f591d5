package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// This file is the form of records, as docs/spec-snapshot.md fixes it. Witnesses of
// every version must agree on it, so it uses no DNS library.

// formVersion rises with every change to these rules. A [Pager] saves a snapshot's tally, and counts again if it differs.
const formVersion = 1

// MaxData bounds the data of one record, which leaves 1 KiB of a DNS message for the
// header, the question, the owner and a TSIG record.
const MaxData = 63 << 10

const (
	typeNS    = 2
	typeCNAME = 5
	typeKEY   = 25
	typeDNAME = 39
	typeOPT   = 41
	typeDS    = 43
	typeNSEC  = 47
)

// A field is one part of a record's data. It returns how many bytes it takes of
// those that are left, or -1 if they do not begin with it.
type field func(rest []byte) int

// layouts gives the fields of each type. Types that have none here are opaque.
var layouts = [...][]field{
	1:   {octets(4)},                           // A
	2:   {domain},                              // NS
	3:   {domain},                              // MD
	4:   {domain},                              // MF
	5:   {domain},                              // CNAME
	6:   {domain, domain, octets(20)},          // SOA
	7:   {domain},                              // MB
	8:   {domain},                              // MG
	9:   {domain},                              // MR
	12:  {domain},                              // PTR
	13:  {text, text},                          // HINFO
	14:  {domain, domain},                      // MINFO
	15:  {octets(2), domain},                   // MX
	16:  {texts},                               // TXT
	17:  {domain, domain},                      // RP
	18:  {octets(2), domain},                   // AFSDB
	21:  {octets(2), domain},                   // RT
	24:  {octets(18), domain, blob},            // SIG
	26:  {octets(2), domain, domain},           // PX
	28:  {octets(16)},                          // AAAA
	29:  {octets(16)},                          // LOC
	30:  {domain, blob},                        // NXT
	33:  {octets(6), domain},                   // SRV
	35:  {octets(4), text, text, text, domain}, // NAPTR
	36:  {octets(2), domain},                   // KX
	39:  {domain},                              // DNAME
	43:  {octets(3), digest(1, 20, 32, 0, 48)}, // DS
	44:  {octets(1), digest(1, 20, 32)},        // SSHFP
	46:  {octets(18), domain, blob},            // RRSIG
	47:  {domain, bitmap},                      // NSEC
	48:  {octets(4), blob},                     // DNSKEY
	50:  {octets(4), text, text, bitmap},       // NSEC3
	51:  {octets(4), text},                     // NSEC3PARAM
	52:  {octets(3), blob},                     // TLSA
	53:  {octets(3), blob},                     // SMIMEA
	59:  {octets(3), digest(1, 20, 32, 0, 48)}, // CDS
	60:  {octets(4), blob},                     // CDNSKEY
	62:  {octets(6), bitmap},                   // CSYNC
	63:  {octets(5), digest(12, 48, 64)},       // ZONEMD
	64:  {octets(2), domain, parameters},       // SVCB
	65:  {octets(2), domain, parameters},       // HTTPS
	99:  {texts},                               // SPF
	256: {octets(4), blob},                     // URI
	257: {octets(1), text, remainder},          // CAA
}

func octets(n int) field { return func([]byte) int { return n } }

// domain is an uncompressed name, in any case.
func domain(rest []byte) int {
	for at := 0; at < min(len(rest), maxName) && rest[at] <= maxLabel; at += 1 + int(rest[at]) {
		if rest[at] == 0 {
			return at + 1
		}
	}
	return -1
}

// text is a byte of length, and so many more.
func text(rest []byte) int {
	if len(rest) == 0 {
		return -1
	}
	return 1 + int(rest[0])
}

func texts(rest []byte) (at int) {
	for at < len(rest) {
		at += text(rest[at:])
	}
	return at
}

func remainder(rest []byte) int { return len(rest) }

// blob is all the rest, and at least one byte.
func blob(rest []byte) int { return max(1, len(rest)) }

// digest is the number of an algorithm and then all the rest. Algorithms from 1 on
// take sizes; where that is 0 or missing, they take at least so many bytes.
func digest(least int, sizes ...int) field {
	return func(rest []byte) int {
		if len(rest) > 0 && 1 <= rest[0] && int(rest[0]) <= len(sizes) && sizes[rest[0]-1] != 0 {
			return 1 + sizes[rest[0]-1]
		}
		return max(1+least, len(rest))
	}
}

// bitmap is the list of types of RFC 4034, section 4.1.2.
func bitmap(rest []byte) (at int) {
	for window := -1; at < len(rest); {
		if at+2 > len(rest) || int(rest[at]) <= window {
			return -1
		}
		size := int(rest[at+1])
		window, at = int(rest[at]), at+2+size
		if size < 1 || size > 32 || at > len(rest) || rest[at-1] == 0 {
			return -1
		}
	}
	return at
}

// parameters are those of RFC 9460, section 2.2: keys in increasing order, each with a sized value.
func parameters(rest []byte) (at int) {
	for last := -1; at < len(rest); {
		if at+4 > len(rest) {
			return -1
		}
		key := int(binary.BigEndian.Uint16(rest[at:]))
		if key <= last {
			return -1
		}
		last, at = key, at+4+int(binary.BigEndian.Uint16(rest[at+2:]))
	}
	return at
}

var (
	errType  = errors.New("its type cannot be in a zone")
	errTTL   = errors.New("its TTL is over 2147483647")
	errData  = errors.New("its data is missing or malformed")
	errLarge = fmt.Errorf("its data takes over %d bytes", MaxData)

	errAlias = errors.New("a CNAME record cannot stand beside other data")
	errTwice = errors.New("a name can have only one CNAME, DNAME or SOA record")
)

// Check returns an error unless r has the form that its type calls for.
func (r Record) Check() error {
	switch {
	case r.Type == 0 || r.Type == typeOPT || 128 <= r.Type && r.Type <= 255:
		return errType
	case r.TTL > math.MaxInt32:
		return errTTL
	case len(r.Data) > MaxData:
		return errLarge
	case int(r.Type) >= len(layouts) || layouts[r.Type] == nil:
		return nil
	case len(r.Data) == 0:
		return errData
	}
	rest := r.Data
	for _, f := range layouts[r.Type] {
		n := f(rest)
		if n < 0 || n > len(rest) {
			return errData
		}
		rest = rest[n:]
	}
	if len(rest) > 0 {
		return errData
	}
	return nil
}

// An examiner checks the records of one name, alone and together. The zero value has had none.
type examiner struct {
	last                      uint16 // the type of the last record
	alias, other, soa, ns, ds bool   // it has had a CNAME record, one that cannot stand beside that, and so on
	culprit                   uint16 // the type that err is about
	err                       error  // the first fault
}

// add takes the records in canonical order.
func (e *examiner) add(r Record) {
	fault := r.Check()
	if r.Type == e.last && (r.Type == typeCNAME || r.Type == typeDNAME || r.Type == typeSOA) {
		fault = errTwice
	}
	if fault != nil && e.err == nil {
		e.culprit, e.err = r.Type, fault
	}
	switch r.Type {
	case typeCNAME:
		e.alias = true
	case typeRRSIG, typeNSEC, typeKEY: // RFC 4035, section 2.5
	default:
		e.other, e.soa, e.ns, e.ds = true, e.soa || r.Type == typeSOA, e.ns || r.Type == typeNS, e.ds || r.Type == typeDS
	}
	e.last = r.Type
}

func (e *examiner) delegates() bool { return e.ns && !e.soa }

// fault returns what is wrong with the records, if anything is, and the type that is at fault.
func (e *examiner) fault() (culprit uint16, err error) {
	if e.alias && e.other && e.err == nil {
		return typeCNAME, errAlias
	}
	return e.culprit, e.err
}

// A FormError names records that no witness would sign.
type FormError struct {
	Name Name
	Type uint16
	Err  error
}

func (e *FormError) Error() string {
	return fmt.Sprintf("bad record of type %d at %v: %v", e.Type, e.Name, e.Err)
}
