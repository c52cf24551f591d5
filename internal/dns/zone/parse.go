package zone

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A parser turns the entries of a zone file into records. A record gets the bytes that
// BIND would give it, or is refused. The library does the work, except where it is known to
// make other bytes; a test in deploy holds the two against each other.
type parser struct {
	origin string
	owner  string // of the last record
	ttl    string // for a record that gives none; "" until there is one
	fixed  bool   // $TTL has set ttl, so records no longer do
	typed  bool   // it reads an edit, whose names may be in Unicode

	firstTTLs map[rrsetType]uint32 // of the RRsets since the owner last changed
}

// parse calls add with each record of an entry.
func (p *parser) parse(e entry, add func(dns.RR)) error {
	for _, word := range e.words {
		if _, err := unescape(word); err != nil {
			return err
		}
	}
	switch directive := strings.ToUpper(e.words[0]); {
	case e.indented && p.owner == "":
		return errors.New("the record has no owner")
	case e.indented:
		return p.records([]string{p.owner}, e.words, func(rr dns.RR) { p.join(rr); add(rr) })
	case directive[0] != '$':
		return p.records(e.words[:1], e.words[1:], func(rr dns.RR) { p.join(rr); add(rr) })
	case directive == "$GENERATE" && len(e.words) > 3:
		if strings.ContainsAny(strings.Join(e.words, ""), `"\`) {
			return errors.New("$GENERATE cannot have quotes or escapes: write the records out")
		}
		return p.records(e.words[:3], e.words[3:], add)
	case directive == "$ORIGIN" && len(e.words) == 2:
		return p.run([]string{e.words[1], "0 TXT x"}, func(rr dns.RR) { p.origin = rr.Header().Name })
	case directive == "$TTL" && len(e.words) == 2 && beginsWithDigit(e.words[1]):
		p.ttl, p.fixed = e.words[1], true
		return cmp.Or(checkTimes(p.ttl), p.run([]string{".", p.ttl, "TXT x"}, func(dns.RR) {}))
	}
	return errors.New("the directives are $ORIGIN NAME, $TTL TIME and $GENERATE; $INCLUDE is refused")
}

func beginsWithDigit(word string) bool { return '0' <= word[0] && word[0] <= '9' }

var longNumber = regexp.MustCompile(`[1-9][0-9]{10}`)

// checkTimes refuses a time of over ten digits, which the library may wrap around.
func checkTimes(words ...string) error {
	if slices.ContainsFunc(words, func(word string) bool { return len(word) > 10 && longNumber.MatchString(word) }) {
		return errors.New("a time is too large")
	}
	return nil
}

// records parses [TTL] [CLASS] TYPE DATA, after the words that give the owner.
func (p *parser) records(owner, words []string, add func(dns.RR)) error {
	at := slices.IndexFunc(words, func(word string) bool { return !beginsWithDigit(word) && parseType(word) != 0 })
	if at < 0 || at > 2 {
		return errors.New("the record has no known type")
	}
	head, rrtype, data := words[:at], parseType(words[at]), words[at+1:]
	if err := checkTimes(head...); err != nil {
		return err
	}
	if i := slices.IndexFunc(head, beginsWithDigit); i >= 0 && !p.fixed {
		p.ttl = head[i]
	} else if i < 0 && p.ttl == "" {
		return errors.New("the record has no TTL: give it one, or put $TTL before it")
	} else if i < 0 {
		head = append([]string{p.ttl}, head...)
	}
	if len(data) == 0 {
		return fmt.Errorf("the data of the %v record is missing", dns.Type(rrtype))
	}
	if owner[0][0] == '$' && len(owner) > 1 {
		if !slices.Contains(generated, rrtype) {
			return fmt.Errorf("$GENERATE cannot make %v records: write them out", dns.Type(rrtype))
		}
		var split error
		err := p.run(slices.Concat(owner, head, words[at:]), func(rr dns.RR) {
			if txt, ok := rr.(*dns.TXT); ok && len(txt.Txt) > len(data) {
				split = errLongString
			}
			add(rr)
		})
		return cmp.Or(err, split)
	}
	if p.typed {
		if err := respellNames(rrtype, data); err != nil {
			return err
		}
	}
	wire, err := literalData(rrtype, data)
	if err != nil {
		return err
	} else if wire == nil {
		if err := prepare(rrtype, data); err != nil {
			return err
		}
		return p.run(slices.Concat(owner, head, words[at:]), add)
	}
	return p.run(slices.Concat(owner, head, []string{"TXT x"}), func(rr dns.RR) {
		rr.Header().Rrtype = rrtype
		add(&dns.RFC3597{Hdr: *rr.Header(), Rdata: hex.EncodeToString(wire)})
	})
}

// generated lists the types that $GENERATE may make.
var generated = []uint16{dns.TypeA, dns.TypeAAAA, dns.TypeCNAME, dns.TypeDNAME, dns.TypeNS, dns.TypePTR, dns.TypeTXT}

// run has the library parse one line.
func (p *parser) run(words []string, add func(dns.RR)) error {
	library := dns.NewZoneParser(strings.NewReader(strings.Join(words, " ")+"\n"), p.origin, "")
	found := false
	for rr, ok := library.Next(); ok; rr, ok = library.Next() {
		found = true
		add(rr)
	}
	if err := library.Err(); err != nil {
		reason, _, _ := strings.Cut(strings.TrimPrefix(err.Error(), "dns: "), " at line: ")
		return errors.New(reason)
	} else if !found {
		return errors.New("the record is missing")
	}
	return nil
}

var x25Address = regexp.MustCompile(`^([0-9]{4,}|"[0-9]{4,}")$`)

// literalData returns the data of a record that is in the generic form of RFC 3597, or is
// only strings. For other records it returns nil.
func literalData(rrtype uint16, words []string) (data []byte, err error) {
	if words[0] == `\#` && len(words) > 1 {
		if data, err = hex.DecodeString(strings.Join(words[2:], "")); err != nil || words[1] != strconv.Itoa(len(data)) || len(data) == 0 {
			return nil, errors.New(`after \#, the data is missing, is not hexadecimal, or has another length`)
		}
		return data, nil
	}
	if rrtype == dns.TypeX25 && !x25Address.MatchString(words[0]) {
		return nil, errors.New("an X25 record has an address of at least four digits")
	}
	switch rrtype {
	case dns.TypeTXT, dns.TypeSPF, dns.TypeHINFO, dns.TypeISDN, dns.TypeX25, dns.TypeNINFO, dns.TypeAVC, dns.TypeRESINFO:
		for _, word := range words {
			text, err := characterString(word)
			if err != nil {
				return nil, err
			}
			data = append(append(data, byte(len(text))), text...)
		}
	}
	return data, nil
}

// prepare refuses or respells the words of data of which the library would make other bytes.
func prepare(rrtype uint16, words []string) error {
	switch rrtype {
	case dns.TypeSOA: // it fills in zeros
		if len(words) != 7 {
			return errors.New("an SOA record has two names and five numbers")
		}
		return checkTimes(words[2:]...)
	case dns.TypeL32: // it makes zeros of an IPv6 address
		if strings.Contains(words[len(words)-1], ":") {
			return errors.New("an L32 record has an IPv4 address")
		}
	case dns.TypeNID, dns.TypeL64: // it ignores the rest
		if len(words[len(words)-1]) > len("0000:0000:0000:0000") {
			return errors.New("an identifier or a locator is over 64 bits long")
		}
	case dns.TypeAMTRELAY: // it drops the relay
		if len(words) > 1 && strings.Trim(words[1], "0") != "" {
			return errors.New("an AMTRELAY record with the discovery flag cannot be published")
		}
	case dns.TypeRRSIG, dns.TypeSIG: // it wraps dates wrongly
		for _, date := range words[min(4, len(words)):min(6, len(words))] {
			if len(date) == len("YYYYMMDDHHmmSS") && (date < "1970" || date > "2106") {
				return errors.New("a signature's date is not between 1970 and 2105")
			}
		}
	case dns.TypeLOC: // it rounds seconds down, so that 1.001 becomes 1.000
		for i := 1; i < len(words); i++ {
			if _, part, found := strings.Cut(words[i-1], "."); found && strings.ContainsAny(words[i][:1], "NSEWnsew") {
				words[i-1] += "000"[min(len(part), 3):] + "1"
			}
		}
	case dns.TypeNXT, dns.TypeUINFO, dns.TypeUID, dns.TypeGID:
		return fmt.Errorf(`write the data of a %v record as \# LENGTH HEX`, dns.Type(rrtype))
	}
	return nil
}

// characterString returns the bytes of a word, which may be in quotes.
func characterString(word string) (string, error) {
	if len(word) > 1 && word[0] == '"' && word[len(word)-1] == '"' {
		word = word[1 : len(word)-1]
	}
	if strings.Contains(escapedQuotes.Replace(word), `"`) {
		return "", errors.New("a quote is in the middle of a string: escape it, or put a space between the strings")
	}
	text, err := unescape(word)
	if len(text) > 255 {
		err = cmp.Or(err, errLongString)
	}
	return text, err
}

var errLongString = errors.New("a string is over 255 bytes long: split it")

var escapedQuotes = strings.NewReplacer(`\\`, "", `\"`, "")

// unescape replaces each \X and \DDD.
func unescape(word string) (string, error) {
	var done []byte
	for {
		before, rest, found := strings.Cut(word, `\`)
		if !found {
			return string(done) + before, nil
		}
		if done = append(done, before...); rest != "" && !beginsWithDigit(rest) {
			done, word = append(done, rest[0]), rest[1:]
		} else if n, err := strconv.ParseUint(rest[:min(3, len(rest))], 10, 8); err == nil && len(rest) >= 3 {
			done, word = append(done, byte(n)), rest[3:]
		} else {
			return "", errors.New(`an escape is neither \X nor \DDD up to 255`)
		}
	}
}

// parseRecord reads what follows the owner in a zone file.
func parseRecord(owner snapshot.Name, text string) (r snapshot.Record, err error) {
	e, err := (&entryReader{in: strings.NewReader(" " + text)}).next()
	if len(e.words) == 0 {
		return r, errors.New("the record is missing")
	} else if err != nil {
		return r, err
	}
	var rr dns.RR
	p := parser{origin: ".", owner: owner.String(), ttl: strconv.Itoa(defaultTTL), typed: true}
	if err := p.parse(e, func(parsed dns.RR) { rr = parsed }); err != nil {
		return r, err
	}
	_, r, err = Record(rr)
	return r, err
}
