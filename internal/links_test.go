package internal_test

import (
	"os"
	"testing"

	"halden.example/halden/internal/testkit/links"
)

func TestLinksInDocumentsLeadSomewhere(t *testing.T) {
	links.Check(t, os.DirFS(".."), "*.md", "*/*.md", "*/*/*.md", "internal/*/*/*.md")
}
