package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// A bug is open, or a proved limit, if its page in the journal says so. It needs a test with a mark, or
// a case of review/findings that is expected to fail and is not left to be played by hand.
func TestCIShowsEveryOpenBug(t *testing.T) {
	root := os.DirFS("../../..")
	matches := func(file, pattern string) [][]string {
		text, err := fs.ReadFile(root, file)
		if err != nil {
			t.Fatal(err)
		}
		return regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1)
	}
	shown, byHand := map[string]bool{}, map[string]bool{}
	for _, m := range matches("review/findings/by-hand", `(?m)^[^#\s]+`) {
		byHand[m[0]] = true
	}
	for _, m := range matches("review/findings/expected-failures", `(?m)^([^#\s]+) +(F\d+)`) {
		shown[m[2]] = shown[m[2]] || !byHand[m[1]]
	}
	var open []string
	if err := fs.WalkDir(root, ".", func(file string, d fs.DirEntry, err error) error {
		switch {
		case file == ".git" && d.IsDir():
			return fs.SkipDir
		case strings.HasSuffix(file, "_test.go"):
			for _, m := range matches(file, `knownbug\.Open\(t, "(F\d+)"\)`) {
				shown[m[1]] = true
			}
		case path.Dir(file) == "journal/bugs" && len(matches(file, `(?m)^\*\*(Still open|A limit)`)) > 0:
			open = append(open, path.Base(file))
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	for _, page := range open {
		if id, _, _ := strings.Cut(page, "-"); !shown[id] {
			t.Errorf("journal/bugs/%s is open, and CI runs no test of it that is expected to fail", page)
		}
	}
}
