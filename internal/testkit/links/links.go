// Package links checks the links in Markdown documents.
package links

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	codeBlock    = regexp.MustCompile("(?ms)^```.*?^```")
	relativeLink = regexp.MustCompile(`\]\(([^:)#\s]*)(?:#([^)\s]+))?\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// prose returns a document without its blocks of code.
func prose(t *testing.T, repository fs.FS, name string) string {
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlock.ReplaceAllString(string(text), "")
}

// hasAnchor follows GitHub, where the second of two equal headings gets "-1".
func hasAnchor(document, anchor string) bool {
	seen := map[string]int{}
	for _, h := range heading.FindAllStringSubmatch(document, -1) {
		name := strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-")
		if anchor == name || anchor == fmt.Sprintf("%s-%d", name, seen[name]) {
			return true
		}
		seen[name]++
	}
	return false
}

// Check fails the test for each relative link that leads nowhere, in the documents that match the patterns.
func Check(t *testing.T, repository fs.FS, patterns ...string) {
	for _, pattern := range patterns {
		names, _ := fs.Glob(repository, pattern)
		if len(names) == 0 {
			t.Errorf("no document matches %s", pattern)
		}
		for _, name := range names {
			for _, link := range relativeLink.FindAllStringSubmatch(prose(t, repository, name), -1) {
				target, anchor := name, link[2]
				if link[1] != "" {
					target = path.Join(path.Dir(name), link[1])
				}
				if _, err := fs.Stat(repository, target); err != nil {
					t.Errorf("%s links to %s, which does not exist", name, target)
				} else if anchor != "" && path.Ext(target) == ".md" && !hasAnchor(prose(t, repository, target), anchor) {
					t.Errorf("%s links to #%s, which is no heading of %s", name, anchor, target)
				}
			}
		}
	}
}
