package node

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"
)

func TestTheChangelogBeginsWithThisRelease(t *testing.T) {
	text, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	newest := regexp.MustCompile(`(?m)^## (\d\S*)`).FindSubmatch(text)
	if newest == nil || string(newest[1]) != Number {
		t.Errorf("the changelog's first release is %q, and the program's is %s", newest, Number)
	}
}

func TestABuildNamesItsCommit(t *testing.T) {
	commit := []debug.BuildSetting{{Key: "vcs.time", Value: "2027-01-10T05:06:07Z"}, {Key: "vcs.revision", Value: "0123456789abcdef0123"}}
	for want, settings := range map[string][]debug.BuildSetting{
		Number:                                  nil,
		Number + "+20270110050607.0123456789ab": commit,
		Number + "+20270110050607.0123456789ab.dirty": append(commit, debug.BuildSetting{Key: "vcs.modified", Value: "true"}),
	} {
		if got := releaseOf(settings); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
