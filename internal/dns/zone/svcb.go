package zone

import (
	"regexp"
	"unicode/utf8"

	"github.com/miekg/dns"
)

// serviceValues gives the form of each parameter of RFC 9460 and RFC 9461. The others are opaque.
var serviceValues = map[dns.SVCBKey]part{
	dns.SVCB_MANDATORY:       repeated(skip(2)),
	dns.SVCB_ALPN:            repeated(characters(repeated(skip(1)))),
	dns.SVCB_NO_DEFAULT_ALPN: skip(0),
	dns.SVCB_PORT:            skip(2),
	dns.SVCB_IPV4HINT:        repeated(skip(4)),
	dns.SVCB_IPV6HINT:        repeated(skip(16)),
	dns.SVCB_DOHPATH:         whole(isDoHPath),
}

// serviceBinding reads the data of an SVCB or HTTPS record, which must be self-consistent (RFC 9460, sections 7.1.1 and 8).
func serviceBinding(d *rdata) bool {
	values := map[dns.SVCBKey]rdata{}
	if !d.Skip(2) || !wireName(d) {
		return false
	}
	for !d.Empty() {
		var key dns.SVCBKey
		var value rdata
		if !d.ReadUint16((*uint16)(&key)) || !d.ReadUint16LengthPrefixed(&value) {
			return false
		}
		if form := serviceValues[key]; form != nil && !consistsOf(value, form) {
			return false
		}
		values[key] = value
	}
	var key, last dns.SVCBKey
	for mandatory := values[dns.SVCB_MANDATORY]; mandatory.ReadUint16((*uint16)(&key)); last = key {
		if _, present := values[key]; !present || key <= last {
			return false
		}
	}
	_, noDefault := values[dns.SVCB_NO_DEFAULT_ALPN]
	return !noDefault || len(values[dns.SVCB_ALPN]) > 0
}

// The grammar of RFC 6570.
const (
	percentEncoded   = `%[0-9A-Fa-f]{2}`
	templateOperator = `\{[+#./;?&]?`
	templateVariable = `(\w|` + percentEncoded + `)+(\*|:[1-9][0-9]{0,3})?`
)

var (
	pathTemplate = regexp.MustCompile(`^/([^{%]|` + percentEncoded + `|` + templateOperator + templateVariable + `(,` + templateVariable + `)*\})*$`)
	// BIND overlooks a variable that follows one with a length.
	dnsVariable = regexp.MustCompile(templateOperator + `(([^}]*,)?[^}:,]+,)?dns[*:,}]`)
)

// isDoHPath reports whether path is a relative URI template with the variable "dns".
func isDoHPath(path []byte) bool {
	return utf8.Valid(path) && pathTemplate.Match(path) && dnsVariable.Match(path)
}
