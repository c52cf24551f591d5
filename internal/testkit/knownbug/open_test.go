package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var root = os.DirFS("../../..")

func matches(t *testing.T, file, pattern string) [][]string {
	text, err := fs.ReadFile(root, file)
	if err != nil {
		t.Fatal(err)
	}
	return regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1)
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	pages, _ := fs.Glob(root, "journal/bugs/F*.md")
	pages = slices.DeleteFunc(pages, func(page string) bool { return len(matches(t, page, `(?m)^\*\*(Still open|A limit)`)) == 0 })
	for file, pattern := range map[string]string{
		"README.md":              `\[F\d+\]\(journal/bugs/([^)]+)\)`,
		"journal/bugs/README.md": `(?m)^\| \[F\d+\]\(([^)]+)\).*\*\*open\*\*`,
	} {
		missing := slices.Clone(pages)
		for _, m := range matches(t, file, pattern) {
			if i := slices.Index(missing, "journal/bugs/"+m[1]); i >= 0 {
				missing = slices.Delete(missing, i, i+1)
			} else {
				t.Errorf(`%s lists %s as open, but twice, or that page has no "Still open"`, file, m[1])
			}
		}
		for _, page := range missing {
			t.Errorf("%s is still open, and %s does not list it so", page, file)
		}
	}
}

// A bug is open, or a proved limit, if its page in the journal says so. It needs a test with a mark, or
// a case of checker/findings that is expected to fail and is not left to be played by hand.
func TestCIShowsEveryOpenBug(t *testing.T) {
	shown, byHand := map[string]bool{}, map[string]bool{}
	for _, m := range matches(t, "checker/findings/by-hand", `(?m)^[^#\s]+`) {
		byHand[m[0]] = true
	}
	for _, m := range matches(t, "checker/findings/expected-failures", `(?m)^([^#\s]+) +(F\d+)`) {
		shown[m[2]] = shown[m[2]] || !byHand[m[1]]
	}
	var open []string
	if err := fs.WalkDir(root, ".", func(file string, d fs.DirEntry, err error) error {
		switch {
		case file == ".git" && d.IsDir():
			return fs.SkipDir
		case strings.HasSuffix(file, "_test.go"):
			for _, m := range matches(t, file, `knownbug\.Open\(t, "(F\d+)",`) {
				shown[m[1]] = true
			}
		case path.Dir(file) == "journal/bugs" && len(matches(t, file, `(?m)^\*\*(Still open|A limit)`)) > 0:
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
