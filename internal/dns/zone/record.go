package zone

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// Record returns rr as a snapshot holds it. Only the owner is put in lower
// case: the data stays byte for byte, as DNSSEC and ZONEMD need.
func Record(rr dns.RR) (snapshot.Name, snapshot.Record, error) {
	h := rr.Header()
	name, err := snapshot.ParseName(h.Name)
	if err != nil {
		return "", snapshot.Record{}, err
	}
	if h.Class != dns.ClassINET {
		return "", snapshot.Record{}, fmt.Errorf("a record of %v has class %v; only IN can be published", name, dns.Class(h.Class))
	}
	data, err := pack(rr)
	if err != nil {
		return "", snapshot.Record{}, fmt.Errorf("bad %v record of %v: %w", dns.Type(h.Rrtype), name, err)
	}
	r := snapshot.Record{Type: h.Rrtype, TTL: h.Ttl, Data: data}
	return name, r, check(name, r)
}

// check returns an error if neither DNS servers nor the library can read a record. Each takes some
// that the other does not. What only the library reads is for [CheckForBIND] to refuse.
func check(name snapshot.Name, r snapshot.Record) error {
	if r.Check() == nil && serversRead(r) {
		return nil
	}
	_, err := RR(name, r)
	return err
}

// pack returns the data of rr in wire form, uncompressed.
func pack(rr dns.RR) ([]byte, error) {
	wire := make([]byte, dns.Len(rr)+1) // the library wants a byte to spare after an empty field
	end, err := dns.PackRR(rr, wire, 0, nil, false)
	if err != nil {
		return nil, err
	}
	return wire[end-int(rr.Header().Rdlength) : end], nil
}

// RR decodes a record. It fails if the data is not what the type calls for.
func RR(name snapshot.Name, r snapshot.Record) (dns.RR, error) {
	if err := r.Check(); err != nil {
		return nil, fmt.Errorf("bad %v record of %v: %w", dns.Type(r.Type), name, err)
	}
	if len(r.Data) == 0 && serversRead(r) {
		return Opaque(name, r), nil
	}
	rr, _, err := dns.UnpackRRWithHeader(header(name, r), r.Data, 0)
	if err != nil {
		return nil, fmt.Errorf("bad %v record of %v: %w", dns.Type(r.Type), name, err)
	}
	// The library takes data that is cut short or compressed. That would not come
	// back the same.
	if data, err := pack(rr); err != nil || len(data) == 0 || !bytes.Equal(data, r.Data) {
		return nil, fmt.Errorf("bad %v record of %v: its data is missing or malformed", dns.Type(r.Type), name)
	}
	return rr, nil
}

// Opaque returns a record whose data goes into a DNS message exactly as it is.
func Opaque(name snapshot.Name, r snapshot.Record) dns.RR {
	return &dns.RFC3597{Hdr: header(name, r), Rdata: hex.EncodeToString(r.Data)}
}

func header(name snapshot.Name, r snapshot.Record) dns.RR_Header {
	return dns.RR_Header{Name: name.String(), Rrtype: r.Type, Class: dns.ClassINET, Ttl: r.TTL, Rdlength: uint16(len(r.Data))}
}

// Text returns a record as a line of a zone file, without the newline.
func Text(name snapshot.Name, r snapshot.Record) string {
	return fmt.Sprintf("%v %d IN %s", name, r.TTL, typeAndData(r))
}

// typeAndData returns the text of a record without its TTL and class. That is in the
// generic form if BIND would not read the library's spelling as the same bytes.
func typeAndData(r snapshot.Record) string {
	text := strings.SplitN(r.String(), " ", 3)[2]
	if fields := strings.Fields(text); r.Type == dns.TypeCERT && len(fields) > 3 && fields[1] != `\#` && len(r.Data) > 4 {
		fields[3] = fmt.Sprint(r.Data[4]) // DNS servers disagree on the algorithms' names
		text = strings.Join(fields, " ")
	}
	if words, err := splitWords(text); err == nil && parseType(words[0]) == r.Type {
		if data, err := new(parser).data(r.Type, words[1:]); err == nil && bytes.Equal(data, r.Data) {
			return text
		}
	}
	return fmt.Sprintf(`TYPE%d \# %d %x`, r.Type, len(r.Data), r.Data)
}

// Lines returns the [Text] of each of a name's records.
func Lines(name snapshot.Name, records []snapshot.Record) []string {
	lines := make([]string, len(records))
	for i, r := range records {
		lines[i] = Text(name, r)
	}
	return lines
}

// ordinary lists the types on whose form all versions of all DNS servers agree.
var ordinary = []uint16{
	dns.TypeA, dns.TypeAAAA, dns.TypeCNAME, dns.TypeDNAME, dns.TypeDS, dns.TypeMX, dns.TypeNS,
	dns.TypePTR, dns.TypeSOA, dns.TypeSRV, dns.TypeSSHFP, dns.TypeTLSA, dns.TypeTXT,
}

// CheckOrdinary returns an error if a DNS server might refuse a well-formed record of that
// name and type, and with it the whole zone.
func CheckOrdinary(name snapshot.Name, rrtype uint16) error {
	switch {
	case !slices.Contains(ordinary, rrtype):
		return fmt.Errorf("one faulty %v record can make DNS servers refuse the whole zone", dns.Type(rrtype))
	case rrtype == dns.TypeNS && strings.HasPrefix(string(name), "\x01*"):
		return errors.New("BIND refuses a zone with NS records at a wildcard")
	}
	return nil
}
