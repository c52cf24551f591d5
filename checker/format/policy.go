package format

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Policy is the words of each line of a client's policy.
type Policy [][]string

// ParsePolicy checks only that each line is of a known kind, and has its words.
func ParsePolicy(text string) (p Policy, err error) {
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		switch words := strings.Fields(line); {
		case len(words) == 0, len(words) == 1 && (words[0] == "begin" || words[0] == "end"):
		case len(words) == 2 && words[0] == "quorum",
			len(words) == 2 && slices.Contains([]string{"signers", "countries", "signers-without-any-country"}, words[0]) && count(words[1], 0) > 0,
			len(words) > 3 && words[0] == "group" && count(words[2], 1) > 0:
			p = append(p, words)
		default:
			return nil, fmt.Errorf("%q is no line of a policy", line)
		}
	}
	return p, nil
}

// count reads a number, "any" or "all". It returns 0 for anything else.
func count(word string, all int) int {
	switch word {
	case "any":
		return 1
	case "all":
		return all
	}
	n, _ := strconv.Atoi(word)
	return n
}

// Names reports whether the policy names a witness.
func (p Policy) Names(witness string) bool {
	return slices.ContainsFunc(p, func(words []string) bool {
		return words[0] == "quorum" && words[1] == witness || words[0] == "group" && slices.Contains(words[3:], witness)
	})
}

// MetBy reports whether some signers of a roster meet every line.
func (p Policy) MetBy(roster *Roster, signers []int) bool {
	counts := map[string]bool{} // the witnesses that signed, and the groups that count
	countries, largest := map[string]int{}, 0
	for _, i := range signers {
		counts[roster.Names[i]] = true
		countries[roster.Countries[i]]++
		largest = max(largest, countries[roster.Countries[i]])
	}
	have := map[string]int{"signers": len(signers), "countries": len(countries), "signers-without-any-country": len(signers) - largest}
	for _, words := range p {
		switch words[0] {
		case "group":
			members := roster.members(words[3:])
			need := count(words[2], len(members))
			counts[words[1]] = len(slices.DeleteFunc(members, func(m string) bool { return !counts[m] })) >= need
		case "quorum":
			if !counts[words[1]] {
				return false
			}
		default:
			if have[words[0]] < count(words[1], 0) {
				return false
			}
		}
	}
	return true
}

// members puts each country's witnesses in its place, and lists each member once.
func (roster *Roster) members(listed []string) []string {
	members := slices.DeleteFunc(slices.Clone(listed), func(m string) bool { return m != strings.ToLower(m) })
	for i, country := range roster.Countries {
		if slices.Contains(listed, country) {
			members = append(members, roster.Names[i])
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}
