package snapshot

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/miekg/dns"
)

// String returns the record as a zone file spells it after the owner, such as
// "3600 IN NS ns.example.". Data that its type's own text would not bring back
// byte for byte is given in the generic form of RFC 3597.
func (r Record) String() string {
	if text, ok := r.typeAndData(); ok {
		return fmt.Sprintf("%d IN %s", r.TTL, text)
	}
	return fmt.Sprintf(`%d IN TYPE%d \# %d %x`, r.TTL, r.Type, len(r.Data), r.Data)
}

func (r Record) typeAndData() (text string, exact bool) {
	header := dns.RR_Header{Name: ".", Rrtype: r.Type, Class: dns.ClassINET, Rdlength: uint16(len(r.Data))}
	rr, _, err := dns.UnpackRRWithHeader(header, r.Data, 0)
	if err != nil || len(r.Data) == 0 {
		return "", false
	}
	fields := strings.SplitN(rr.String(), "\t", 4)
	if len(fields) != 4 || strings.Contains(fields[3], "\n") {
		return "", false
	}
	text = strings.Replace(fields[3], "\t", " ", 1)
	var back dns.RFC3597
	rr, ok := dns.NewZoneParser(strings.NewReader(". 0 "+text+"\n"), ".", "").Next()
	return text, ok && back.ToRFC3597(rr) == nil && back.Hdr.Rrtype == r.Type && back.Rdata == hex.EncodeToString(r.Data)
}
