package cosign

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrPolicy reports a certificate whose signers are not enough for a [Policy].
var ErrPolicy = errors.New("the policy is not met")

// Check reports whether the signers of c meet the policy, and if not, what is
// missing. It checks no signature: c must come from [Roster.OpenCertificate], of a
// roster that the caller trusts to say who is who. After a handover, see
// [Policy.CheckHandover] and [Policy.CheckAfter].
func (p *Policy) Check(c *Certificate) error {
	if missing := p.fit(c.roster).missing(c.Aggregate.Signers, c.isCosignedBy); missing != "" {
		return fmt.Errorf("%w by statement %d: %s", ErrPolicy, c.Number, missing)
	}
	return nil
}

// CheckHandover refuses a handover that gives another key to a witness which the
// policy names, unless that witness has approved it. Its signature of the statement
// would not do, since a witness signs every handover that a threshold has approved.
// The handover must have passed [Roster.OpenHandover].
func (p *Policy) CheckHandover(old, next *Roster, h *Handover) error {
	for _, r := range p.rules {
		for _, m := range r.members {
			i, was := old.Index(m.name)
			j, is := next.Index(m.name)
			if m.group < 0 && is && !(was && (old.Key(i) == next.Key(j) || h.Approvals.Signers.Has(i))) {
				return fmt.Errorf("%w: line %d: roster %d gives %s a key that it has not approved: if the key is right, pin that roster",
					ErrPolicy, r.line, next.Generation, m.name)
			}
		}
	}
	return nil
}

// Approves reports whether those who approved a handover from old meet the policy.
// Then the new roster can be trusted as old was, whoever signed the statement.
func (p *Policy) Approves(old *Roster, h *Handover) bool {
	return p.fit(old).missing(h.Approvals.Signers, noOutsider) == ""
}

// Introduces is Approves for a policy that names witnesses which no roster of line has yet. The handover from the
// last of those may bring them in. But it may give no other named witness a key without its approval, and those who
// approved must meet the policy's numbers. A policy that names a country is never met so.
func (p *Policy) Introduces(line []*Roster, next *Roster, h *Handover) bool {
	var named, numbers Policy
	for _, r := range p.rules {
		if slices.ContainsFunc(r.members, func(m member) bool { return m.group < 0 && isCountry(m.name) }) {
			return false
		} else if len(r.members) == 0 {
			numbers.rules = append(numbers.rules, r)
		}
		r.members = slices.DeleteFunc(slices.Clone(r.members), func(m member) bool {
			return !slices.ContainsFunc(line, func(r *Roster) bool { _, listed := r.Index(m.name); return listed })
		})
		named.rules = append(named.rules, r)
	}
	old := line[len(line)-1]
	return named.CheckHandover(old, next, h) == nil && numbers.Approves(old, h)
}

// CheckAfter is Check for a certificate of a later roster than trusted. A threshold
// could have made that roster in secret, and given its own keys any names and
// countries. So the policy must also be met by the signers whose keys trusted lists,
// as it describes them. That shows that they have seen the handovers in between.
func (p *Policy) CheckAfter(trusted *Roster, c *Certificate) error {
	if err := p.Check(c); err != nil {
		return err
	}
	signed := map[PublicKey]bool{}
	for i := range c.Aggregate.Signers.All() {
		signed[c.roster.Key(i)] = true
	}
	known := NewSet(len(trusted.Witnesses))
	for i := range trusted.Witnesses {
		if signed[trusted.Key(i)] {
			known.Add(i)
		}
	}
	if missing := p.fit(trusted).missing(known, c.isCosignedBy); missing != "" {
		return fmt.Errorf("%w by those signers of statement %d whose keys are in roster %d: %s", ErrPolicy, c.Number, trusted.Generation, missing)
	}
	return nil
}

// CanBeMet reports whether the policy would be met if all of r's witnesses signed.
func (p *Policy) CanBeMet(r *Roster) error {
	if missing := p.fit(r).missing(Set(nil).Complement(len(r.Witnesses)), everyOutsider); missing != "" {
		return fmt.Errorf("roster %d cannot meet the policy, even if all its witnesses sign: %s: ask for less, or for others", r.Generation, missing)
	}
	return nil
}

// Fits is CanBeMet for the roster that the policy was written for. It also refuses
// a name that r lacks, or gives to a witness as well as to a group.
func (p *Policy) Fits(r *Roster) error {
	f := p.fit(r)
	for _, rule := range p.rules {
		if _, taken := r.Index(rule.name); taken {
			return fmt.Errorf("invalid policy: line %d: %s is a witness of roster %d: give the group another name", rule.line, rule.name, r.Generation)
		}
		for _, m := range rule.members {
			if _, listed := r.Index(m.name); m.group < 0 && !listed && !slices.Contains(f.countries, m.name) {
				return fmt.Errorf("invalid policy: line %d: roster %d has no witness or country %s: spell it as the roster does, or define it as a group on an earlier line",
					rule.line, r.Generation, m.name)
			}
		}
	}
	return p.CanBeMet(r)
}

// A fitted is a policy whose names have been looked up in one roster. It never changes.
type fitted struct {
	rules     []rule
	roster    *Roster
	countries []string // each once
	countryOf []uint16 // by witness, the place in countries
	witnesses [][]int  // by rule, the witnesses among its members, each once
}

func (p *Policy) fit(r *Roster) *fitted {
	if f := p.fitted.Load(); f != nil && f.roster == r {
		return f
	}
	f := &fitted{rules: p.rules, roster: r}
	place, in := map[string]uint16{}, map[string][]int{}
	for i, w := range r.Witnesses {
		if in[w.Country] == nil {
			place[w.Country], f.countries = uint16(len(f.countries)), append(f.countries, w.Country)
		}
		f.countryOf, in[w.Country] = append(f.countryOf, place[w.Country]), append(in[w.Country], i)
	}
	for _, rule := range p.rules {
		var witnesses []int
		for _, m := range rule.members {
			switch i, listed := r.Index(m.name); {
			case m.group >= 0:
			case listed:
				witnesses = append(witnesses, i)
			case len(in[m.name]) > 0:
				witnesses = append(witnesses, in[m.name]...)
			default:
				// It stays a member that never signs, or "all" would come to mean fewer.
				witnesses = append(witnesses, -1-len(witnesses))
			}
		}
		slices.Sort(witnesses)
		f.witnesses = append(f.witnesses, slices.Compact(witnesses))
	}
	p.fitted.Store(f)
	return f
}

// An outside witness approves no handover, and can always be asked.
func noOutsider(outsideKey) bool    { return false }
func everyOutsider(outsideKey) bool { return true }

// missing describes the lines that signers, and the outside witnesses that have cosigned, do not meet, or returns "".
func (f *fitted) missing(signers Set, cosigned func(outsideKey) bool) string {
	byCountry, total, countries, largest := make([]int, len(f.countries)), 0, 0, 0
	for i := range signers.All() {
		byCountry[f.countryOf[i]]++
	}
	for i, n := range byCountry {
		total, countries = total+n, countries+min(n, 1)
		if n > byCountry[largest] {
			largest = i
		}
	}

	var unmet []string
	have, need := make([]int, len(f.rules)), make([]int, len(f.rules))
	for i, r := range f.rules {
		have[i], need[i] = f.count(i, signers, have, need)
		want := func(n int, what string) {
			if n < r.need {
				unmet = append(unmet, fmt.Sprintf("line %d asks for %d %s, and there are %d", r.line, r.need, what, n))
			}
		}
		switch r.kind {
		case outsideRule:
			if cosigned(r.key) {
				have[i] = 1
			}
		case signersRule:
			want(total, "signers")
		case countriesRule:
			want(countries, "countries")
		case withoutRule:
			want(total-byCountry[largest], "signers outside "+f.countries[largest])
		case quorumRule:
			if m := r.members[0]; have[i] == 0 && m.group < 0 {
				unmet = append(unmet, fmt.Sprintf("line %d asks for %s, which is absent", r.line, m.name))
			} else if have[i] == 0 && f.rules[m.group].kind == outsideRule {
				unmet = append(unmet, fmt.Sprintf("line %d asks for a cosignature of %s, which only an archive that asks that witness has", r.line, m.name))
			} else if have[i] == 0 {
				unmet = append(unmet, fmt.Sprintf("line %d asks for %d of the group %s, and there are %d%s",
					r.line, need[m.group], m.name, have[m.group], f.absent(m.group, signers, have, need)))
			}
		}
	}
	return strings.Join(unmet, "; ")
}

// count returns how many of a rule's members count, and how many must. It is given
// the same for the rules before.
func (f *fitted) count(rule int, signers Set, have, need []int) (counted, needed int) {
	all := len(f.witnesses[rule])
	for _, i := range f.witnesses[rule] {
		if signers.Has(i) {
			counted++
		}
	}
	for _, m := range f.rules[rule].members {
		if m.group >= 0 {
			if all++; have[m.group] >= need[m.group] {
				counted++
			}
		}
	}
	if needed = f.rules[rule].need; needed == needAll {
		needed = all
	}
	return counted, needed
}

// absent names a few of the members of a group that do not count.
func (f *fitted) absent(group int, signers Set, have, need []int) string {
	const shown = 5
	var names []string
	for _, m := range f.rules[group].members {
		if _, listed := f.roster.Index(m.name); m.group >= 0 && have[m.group] < need[m.group] ||
			m.group < 0 && !listed && !slices.Contains(f.countries, m.name) {
			names = append(names, m.name)
		}
	}
	for _, i := range f.witnesses[group] {
		if i >= 0 && !signers.Has(i) {
			names = append(names, f.roster.Witnesses[i].Name)
		}
	}
	if len(names) > shown {
		names = append(names[:shown], fmt.Sprintf("and %d more", len(names)-shown))
	}
	if len(names) == 0 {
		return ""
	}
	return " (absent: " + strings.Join(names, ", ") + ")"
}
