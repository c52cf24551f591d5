package zone

import (
	"errors"
	"fmt"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A parser turns the entries of a zone file into records. A record gets the bytes that BIND
// would give it, or is refused; a test in e2e holds the two against each other. The DNS
// library reads no text here: see journal/reading-records-as-bind-does.md.
//
// Its names are in wire form, and keep their capitals.
type parser struct {
	add      func(snapshot.Name, snapshot.Record) error // takes each record, unchecked
	zoneName func() (snapshot.Name, error)              // is asked if the text needs an origin and gives none; may be nil
	typed    bool                                       // it reads an edit, whose names are absolute, and may be in Unicode

	origin string // completes relative names; "" until it is known
	owner  string // of the last record; "" until there is one
	ttl    uint32 // for a record that gives none
	hasTTL bool   // the text has set ttl
	fixed  bool   // $TTL has set ttl, so records no longer do

	firstTTLs map[rrsetType]uint32 // of the RRsets since the owner last changed
}

// parse passes each record of an entry to p.add.
func (p *parser) parse(e entry) error {
	owner, words := p.owner, e.words
	switch {
	case e.indented && owner == "":
		return errors.New("the record has no owner: begin its line with a name, and no space")
	case e.indented:
	case words[0][0] == '$':
		return p.directive(strings.ToUpper(words[0]), words[1:])
	default:
		var err error
		if owner, err = p.name(unquote(words[0])); err != nil {
			return err
		}
		words = words[1:]
	}
	r, words, err := p.head(words)
	if err != nil {
		return err
	}
	if r.Type == dns.TypeSOA && p.origin == "" {
		p.origin = owner // a DNS server is told this name, and begins with it
	}
	if r.Data, err = p.data(r.Type, words); err != nil {
		return err
	}
	if !p.hasTTL && !p.typed { // then this is the SOA record, and its last number serves as $TTL
		if err := r.Check(); err != nil {
			return err
		}
		r.TTL = be.Uint32(r.Data[len(r.Data)-4:])
		p.ttl, p.hasTTL, p.fixed = r.TTL, true, true
	}
	p.join(owner, &r)
	return p.add(snapshot.Name(folded([]byte(owner))), r)
}

func (p *parser) directive(name string, words []string) (err error) {
	switch {
	case name == "$GENERATE" && len(words) > 3:
		return p.generate(words[0], words[1], words[2:])
	case name == "$ORIGIN" && len(words) == 1:
		p.origin, err = p.name(words[0])
		return err
	case name == "$TTL" && len(words) == 1:
		p.ttl, err = parseSeconds(words[0])
		p.hasTTL, p.fixed = true, true
		return err
	case name == "$INCLUDE":
		return errors.New("$INCLUDE is refused, for a zone is one file: make that with named-compilezone")
	}
	return errors.New("the directives are $ORIGIN NAME, $TTL TIME and $GENERATE RANGE NAME TYPE DATA")
}

// head reads [TTL] [CLASS] TYPE, with the first two in any order. It returns the words that follow.
func (p *parser) head(words []string) (r snapshot.Record, data []string, err error) {
	var hasTTL, hasClass bool
	for r.TTL = p.ttl; r.Type == 0; words = words[1:] {
		if len(words) == 0 {
			return r, nil, errors.New("the record has no known type")
		}
		switch word := strings.ToUpper(words[0]); {
		case isDigit(word[0]) && !hasTTL:
			if r.TTL, err = parseSeconds(words[0]); err != nil {
				return r, nil, err
			}
			hasTTL = true
		case (word == "IN" || word == "CLASS1") && !hasClass:
			hasClass = true
		case dns.StringToClass[word] > dns.ClassINET || strings.HasPrefix(word, "CLASS"):
			return r, nil, fmt.Errorf("the record has class %.12s; only IN can be published", word)
		default:
			if r.Type = parseType(word); r.Type == 0 {
				return r, nil, fmt.Errorf("the record has no known type: found %.40q", words[0])
			}
		}
	}
	if hasTTL && !p.fixed {
		p.ttl, p.hasTTL = r.TTL, true
	}
	if !p.hasTTL && !p.typed && r.Type != dns.TypeSOA {
		return r, nil, errors.New("the record has no TTL: give it one, or put $TTL before it")
	}
	return r, words, nil
}

var errNoOrigin = errors.New("a name is relative, and nothing says yet what the zone is called: begin the file with $ORIGIN and the zone's name")

// name returns the wire form of a name, which the origin completes unless it ends in a dot.
func (p *parser) name(word string) (string, error) {
	if p.typed && (word == "@" || !isASCII(word)) {
		name, err := ParseName(word)
		return string(name), err
	}
	wire, absolute, err := packLabels(word)
	if err != nil {
		return "", err
	}
	if !absolute {
		if p.origin == "" && p.zoneName != nil {
			name, err := p.zoneName()
			if err != nil {
				return "", fmt.Errorf("%w (%w)", errNoOrigin, err)
			}
			p.origin = string(name)
		}
		if p.origin == "" {
			return "", errNoOrigin
		}
		wire = append(wire, p.origin...)
	}
	if len(wire) > 255 {
		return "", fmt.Errorf("the name %.40q... is over 255 bytes long", word)
	}
	return string(wire), nil
}

// parseRecord reads what follows the owner in an edit.
func parseRecord(owner snapshot.Name, words []string) (r snapshot.Record, hasTTL bool, err error) {
	p := parser{origin: "\x00", owner: string(owner), ttl: defaultTTL, typed: true}
	p.add = func(_ snapshot.Name, parsed snapshot.Record) error { r = parsed; return check(owner, r) }
	err = p.parse(entry{indented: true, words: words})
	return r, p.hasTTL, err
}
