package deploy

import (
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
