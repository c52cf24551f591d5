package zone

import (
	"regexp"
	"strconv"
	"strings"
)

// isSubstitution reports whether text is empty, or a NAPTR record's substitution (RFC 3402, section 3.2):
// a regular expression, a replacement and flags, each after the same delimiter.
func isSubstitution(text []byte) bool {
	if len(text) == 0 {
		return true
	}
	var fields []string // with a rune for each byte
	for i := 0; i < len(text); i++ {
		if text[i] == text[0] {
			fields = append(fields, "")
			continue
		}
		field := &fields[len(fields)-1]
		if text[i] == '\\' && i+1 < len(text) {
			*field, i = *field+`\`, i+1
		}
		*field += string(rune(text[i]))
	}
	if len(fields) != 3 || strings.Trim(fields[2], "i") != "" || strings.ContainsAny(string(text[:1]), `0123456789i\`) || strings.ContainsRune(string(text), 0) {
		return false
	}
	groups, valid := countGroups(fields[0])
	for _, pair := range escapedRune.FindAllString(fields[1], -1) {
		if n := int(pair[1] - '0'); n == 0 || n <= 9 && n > groups {
			return false
		}
	}
	return valid
}

// The tokens of POSIX's extended regular expressions. Package regexp/syntax takes a** and refuses \1, and BIND does the opposite.
const (
	bracketClass = `\[:(?:alnum|alpha|blank|cntrl|digit|graph|lower|print|punct|space|upper|xdigit):\]|\[=[^=]+=\]|\[\.[^.]+\.\]`
	bracketItem  = `\[*(?:` + bracketClass + `)|[^][-]-[^][]|[^][-]`
)

var (
	escapedRune  = regexp.MustCompile(`(?s)\\.`)
	regexpToken  = regexp.MustCompile(`(?s)\\.|\[\^?\]?(?:\[:.*?:\]|\[=.*?=\]|\[\..*?\.\]|[^]])*\]?|\{[0-9][^}]*\}?|.`)
	regexpBound  = regexp.MustCompile(`^\{([0-9]+),?([0-9]*)\}$`)
	regexpSet    = regexp.MustCompile(`^(?:[]-](?:-[^][])?)?(?:` + bracketItem + `|\[+[^][.=:-])*(?:-|\[*)\]$`)
	bracketItems = regexp.MustCompile(`(?s)` + bracketClass + `|.-[^]]|.`)
)

// countGroups returns the number of groups in a regular expression, and whether it is valid.
func countGroups(expression string) (groups int, valid bool) {
	open, last := 0, "|"
	for _, token := range regexpToken.FindAllString(expression, -1) {
		valid = true
		switch {
		case token == "(":
			open, groups = open+1, groups+1
		case token == ")" && open > 0:
			open, valid = open-1, last != "|"
		case token == "|":
			valid = last != "|" && last != "("
		case token[0] == '\\':
			valid = len(token) > 1 && (token[1] > '9' || int(token[1])-'0' <= groups)
		case token[0] == '[':
			valid = isBracketSet(strings.TrimPrefix(token[1:], "^"))
		case token == "*", token == "+", token == "?", token[0] == '{' && len(token) > 1:
			valid, token = !strings.Contains("(|^$*", last) && (len(token) == 1 || isBound(token)), "*"
		}
		if last = token; !valid {
			return 0, false
		}
	}
	return groups, open == 0 && last != "|"
}

// isBound checks {M}, {M,} or {M,N}.
func isBound(token string) bool {
	numbers := regexpBound.FindStringSubmatch(token)
	if numbers == nil {
		return false
	}
	low, lowErr := strconv.ParseUint(numbers[1], 10, 8)
	high, highErr := strconv.ParseUint(numbers[2], 10, 8)
	return lowErr == nil && (numbers[2] == "" || highErr == nil && low <= high)
}

// isBracketSet checks what follows [ or [^. Its ranges must rise.
func isBracketSet(set string) bool {
	items := bracketItems.FindAllString(set, -1)
	for i, item := range items {
		if r := []rune(item); len(r) == 3 && (r[0] > r[2] || i+1 < len(items) && items[i+1] == "-") {
			return false
		}
	}
	return len(set) > 1 && regexpSet.MatchString(set)
}
