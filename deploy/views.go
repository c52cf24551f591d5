package deploy

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

var (
	view = regexp.MustCompile(`(?ms)^view "(\w+)" \{\n(.*?)^\};\n`)
	// A statement of a view is one line, or ends with a brace that is indented as it is.
	statement = regexp.MustCompile(`(?ms)^    \w[^\n]*;\n|^    \w[^\n]*\{\n.*?^    \};\n`)
)

// JoinBIND makes one file of those for several zones, for BIND takes each view only once.
func JoinBIND(files ...[]byte) []byte {
	// The others go into the one with the most views.
	joined := string(slices.MaxFunc(files, func(a, b []byte) int { return len(view.FindAll(a, -1)) - len(view.FindAll(b, -1)) }))
	for _, file := range files {
		for _, from := range view.FindAllStringSubmatch(string(file), -1) {
			joined = view.ReplaceAllStringFunc(joined, func(into string) string {
				if !strings.HasPrefix(into, `view "`+from[1]+`"`) {
					return into
				}
				for _, s := range statement.FindAllString(from[2], -1) {
					if !strings.Contains(into, "\n"+s) {
						into = strings.TrimSuffix(into, "};\n") + "\n" + s + "};\n"
					}
				}
				return into
			})
		}
	}
	return []byte(joined)
}

// BINDView returns what an operator's own view must include of BIND's file: all that the view "resolver" has but its choice of clients.
// An included file comes whole, and BIND does not start if the view has forwarders beside those of the file.
func BINDView(file []byte) []byte {
	lines := []byte("// Include this in each view of your own that resolves. See docs/resolver.md.\n")
	for _, s := range statement.FindAll(view.FindSubmatch(file)[2], -1) {
		if !bytes.Contains(s, []byte("match-recursive-only")) {
			lines = append(lines, s...)
		}
	}
	return lines
}
