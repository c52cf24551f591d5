package cosign

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// MaxPolicy bounds the bytes of a policy's file.
const MaxPolicy = 1 << 20

// A Policy is what one verifier asks of a certificate's signers, on top of the
// roster's threshold. It is safe for concurrent use. Its file looks like this:
//
//	begin
//	# Two of our three own witnesses, and ten in Japan.
//	group ours 2 a.example b.example c.example
//	group japan 10 JP
//	quorum ours
//	quorum japan
//
//	# A C2SP witness, which is in no roster and counts towards no number.
//	witness outsider witness.example+1a2b3c4d+BO…
//	quorum outsider
//
//	signers 1800                      # a higher count
//	countries 30                      # each with at least one signer
//	signers-without-any-country 1400  # whichever one is left out
//	end
//
// All the lines must hold. As in c2sp.org/tlog-policy, a group counts when a number
// of its members do, or "any" or "all" of them. A member is a witness, an earlier
// group, or a country, which stands for each of its witnesses. A quorum names a
// witness that must sign, or a group that must count. The lines "begin" and "end"
// may both be left out of a text in a program. A file needs them: see [Policy.HasEnd].
type Policy struct {
	rules []rule
	ended bool // its text has "begin" and "end"
	// fitted is the policy as it reads for the roster that was last used with it.
	fitted atomic.Pointer[fitted]
}

// A rule is one line of a policy.
type rule struct {
	line    int
	kind    string
	name    string     // of a group, or of an outside witness
	key     outsideKey // of the latter
	need    int        // or needAll
	members []member   // of a group; a quorum has one, and needs it
}

const needAll = -1

// The kinds of rule, as they are written.
const (
	groupRule     = "group"
	outsideRule   = "witness"
	quorumRule    = "quorum"
	signersRule   = "signers"
	countriesRule = "countries"
	withoutRule   = "signers-without-any-country"
)

type member struct {
	name  string
	group int // the place among the rules of a group or an outside witness, or -1 for a roster's witness or a country
}

func isCountry(name string) bool {
	return len(name) == 2 && strings.Trim(name, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
}

func isWitnessName(name string) bool {
	return len(name) <= 63 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789.-") == ""
}

// ParsePolicy reads a policy's file. People write it, so any spacing will do, but it must end with a newline.
// Whether a roster has the witnesses that it names is for [Policy.Fits] to say.
func ParsePolicy(data []byte) (*Policy, error) {
	if len(data) > MaxPolicy {
		return nil, fmt.Errorf("invalid policy: it has %d bytes, and the limit is %d", len(data), MaxPolicy)
	}
	parser := policyParser{groups: map[string]int{}, used: map[string]bool{}}
	begun, ended := false, false
	for i, line := range strings.Split(string(data), "\n") {
		line, _, _ = strings.Cut(line, "#")
		switch words := strings.Fields(line); {
		case len(words) == 0:
		case ended:
			return nil, fmt.Errorf(`invalid policy: line %d: move this above "end"`, i+1)
		case slices.Equal(words, []string{"begin"}) && !begun && len(parser.rules) == 0:
			begun = true
		case slices.Equal(words, []string{"end"}) && begun:
			ended = true
		default:
			r := rule{line: i + 1, kind: words[0]}
			if err := parser.parse(&r, words[1:]); err != nil {
				return nil, fmt.Errorf("invalid policy: line %d: %w", r.line, err)
			}
			parser.rules = append(parser.rules, r)
		}
	}
	if begun && !ended {
		return nil, errors.New(`invalid policy: it has no line "end", so it may be cut short: restore its last lines`)
	}
	if len(parser.rules) == 0 {
		return nil, errors.New(`invalid policy: it asks for nothing: add a line such as "quorum WITNESS" or "signers 1800"`)
	}
	for _, r := range parser.rules {
		if r.name != "" && !parser.used[r.name] {
			return nil, fmt.Errorf("invalid policy: line %d: the %s %s is never used: add the line %q, or remove it", r.line, r.kind, r.name, "quorum "+r.name)
		}
	}
	if data[len(data)-1] != '\n' { // "signers 180" asks for less than "signers 1800"
		return nil, errors.New("invalid policy: the last line has no newline at its end, so the text may have been cut short: if it is whole, add the newline")
	}
	return &Policy{rules: parser.rules, ended: ended}, nil
}

// HasEnd reports whether the text had the lines "begin" and "end". Refuse a file without
// them, since it may have lost its last rules, and would then ask for less than its owner meant.
func (p *Policy) HasEnd() bool { return p.ended }

// ID is the same for two policies with the same rules in the same order, however they are laid out.
func (p *Policy) ID() Hash {
	var text []byte
	for _, r := range p.rules {
		text = fmt.Appendln(text, r.kind, r.name, r.need)
		if r.kind == outsideRule {
			text = fmt.Appendln(text, "", r.key.name, r.key.key)
		}
		for _, m := range r.members {
			text = fmt.Appendln(text, "", m.name)
		}
	}
	return sha256.Sum256(text)
}

type policyParser struct {
	rules  []rule
	groups map[string]int  // by name, the place among the rules
	used   map[string]bool // the names that have been members
}

func (p *policyParser) parse(r *rule, words []string) (err error) {
	switch r.kind {
	case signersRule, countriesRule, withoutRule:
		if len(words) != 1 {
			return fmt.Errorf(`write "%s NUMBER"`, r.kind)
		}
		r.need, err = parseCount(words[0], "")
		return err
	case quorumRule:
		if len(words) != 1 {
			return errors.New(`write "quorum NAME", with one line for each witness or group`)
		}
		if isCountry(words[0]) {
			return fmt.Errorf(`say how many of %s must sign, as in "group local any %[1]s" and "quorum local"`, words[0])
		}
		r.need = 1
		return p.parseMembers(r, words)
	case groupRule:
		if len(words) < 3 {
			return errors.New(`write "group NAME NUMBER MEMBER...", where the number may be "any" or "all"`)
		}
		return p.parseGroup(r, words[0], words[1], words[2:])
	case "begin", "end":
		return errors.New(`write "begin" alone on the first line, and "end" alone on the last`)
	case outsideRule:
		return p.parseOutside(r, words)
	case "log":
		return fmt.Errorf(`the roster has the keys, so remove this line: "quorum NAME" demands a witness`)
	}
	// The line is not quoted, since the file may be a secret that was given by mistake.
	return fmt.Errorf("this is no rule: begin with %s, %s, %s, %s or %s", groupRule, quorumRule, signersRule, countriesRule, withoutRule)
}

func (p *policyParser) parseGroup(r *rule, name, need string, members []string) (err error) {
	r.name = name
	switch need {
	case "any":
		r.need = 1
	case "all":
		r.need = needAll
	default:
		r.need, err = parseCount(need, `, "any" or "all"`)
	}
	if err == nil {
		err = p.parseMembers(r, members)
	}
	if err != nil {
		return err
	}
	return p.define(name)
}

// parseOutside ignores a URL after the key, which c2sp.org/tlog-policy allows.
func (p *policyParser) parseOutside(r *rule, words []string) error {
	valid := len(words) == 2 || len(words) == 3
	if valid {
		r.name, r.need = words[0], 1
		r.key, valid = parseOutsideKey(words[1])
	}
	if !valid {
		return errors.New(`the roster has the keys of its own witnesses, and "quorum NAME" demands one. For a C2SP witness, write "witness NAME KEY", with its verifier key for cosignatures`)
	}
	for _, other := range p.rules {
		if r.key.key.Equal(other.key.key) {
			return fmt.Errorf("line %d has this key already, and it would count twice: remove one", other.line)
		}
	}
	return p.define(r.name)
}

// define gives a name to the rule that is being read.
func (p *policyParser) define(name string) error {
	_, defined := p.groups[name]
	switch {
	case !isWitnessName(name):
		return fmt.Errorf("name the group with up to 63 of a-z, 0-9, dots and hyphens, not %.70q", name)
	case defined:
		return fmt.Errorf("line %d has a group %s already: choose another name", p.rules[p.groups[name]].line, name)
	case p.used[name]:
		return fmt.Errorf("%s is used before it is defined: move this line up, or choose another name", name)
	}
	p.groups[name] = len(p.rules)
	return nil
}

func (p *policyParser) parseMembers(r *rule, names []string) error {
	for _, name := range names {
		if !isWitnessName(name) && !isCountry(name) {
			return fmt.Errorf("%.70q is no name: write witnesses and groups in small letters, and countries as two capitals", name)
		}
		group, defined := p.groups[name]
		if !defined {
			group = -1
		}
		r.members, p.used[name] = append(r.members, member{name, group}), true
	}
	sorted := slices.Sorted(slices.Values(names))
	for i := 1; i < len(sorted); i++ {
		if sorted[i] == sorted[i-1] {
			return fmt.Errorf("%s is listed twice, and would count once: remove one", sorted[i])
		}
	}
	return nil
}

func parseCount(text, or string) (int, error) {
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > MaxWitnesses {
		return 0, fmt.Errorf("in place of %.30q, write a number from 1 to %d%s", text, MaxWitnesses, or)
	}
	return n, nil
}
