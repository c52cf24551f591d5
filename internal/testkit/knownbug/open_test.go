package knownbug

import (
	"io/fs"
	"os"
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

// A bug is open if a paragraph of its page begins in one of these ways.
const (
	shownInCI = `Still open|A limit`
	notShown  = `Open, and not shown in CI`
)

func pagesThatSay(t *testing.T, beginning string) []string {
	pages, _ := fs.Glob(root, "journal/bugs/F*.md")
	return slices.DeleteFunc(pages, func(page string) bool { return len(matches(t, page, `(?m)^\*\*(`+beginning+`)`)) == 0 })
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	open := pagesThatSay(t, shownInCI+"|"+notShown)
	for _, list := range []struct {
		file, pattern string
		pages         []string
	}{
		{"README.md", `\[F[^]]+\]\(journal/bugs/([^)]+)\)`, open},
		{"journal/bugs/README.md", `(?m)^\| \[F[^]]+\]\(([^)]+)\).*\*\*open\*\*`, open},
		{"journal/seen-without-a-test.md", `(?m)^\| \[F[^]]+\]\(bugs/([^)]+)\)`, pagesThatSay(t, notShown)},
	} {
		missing := slices.Clone(list.pages)
		for _, m := range matches(t, list.file, list.pattern) {
			if i := slices.Index(missing, "journal/bugs/"+m[1]); i >= 0 {
				missing = slices.Delete(missing, i, i+1)
			} else {
				t.Errorf("%s lists %s as open, but twice, or that page does not say so", list.file, m[1])
			}
		}
		for _, page := range missing {
			t.Errorf("%s is still open, and %s does not list it so", page, list.file)
		}
	}
}

// Unless its page says that CI does not show it, an open bug or a proved limit needs a test with a mark, or
// a case of checker/findings that is expected to fail and is not left to be played by hand.
func TestCIShowsEveryOpenBug(t *testing.T) {
	shown, byHand := map[string]bool{}, map[string]bool{}
	for _, m := range matches(t, "checker/findings/by-hand", `(?m)^[^#\s]+`) {
		byHand[m[0]] = true
	}
	for _, m := range matches(t, "checker/findings/expected-failures", `(?m)^([^#\s]+) +(F\d+)`) {
		shown[m[2]] = shown[m[2]] || !byHand[m[1]]
	}
	if err := fs.WalkDir(root, ".", func(file string, d fs.DirEntry, err error) error {
		switch {
		case file == ".git" && d.IsDir():
			return fs.SkipDir
		case strings.HasSuffix(file, "_test.go"):
			for _, m := range matches(t, file, `knownbug\.Open\(t, "(F\d+)",`) {
				shown[m[1]] = true
			}
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	for _, page := range pagesThatSay(t, shownInCI) {
		title := matches(t, page, `^# [^:]*`)[0][0]
		ids := regexp.MustCompile(`F\d+`).FindAllString(title, -1)
		if !slices.ContainsFunc(ids, func(id string) bool { return shown[id] }) {
			t.Errorf("%s is open, and CI runs no test of it that is expected to fail", page)
		}
	}
}
