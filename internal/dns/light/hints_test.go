package light

import (
	"fmt"
	"testing"

	"halden.example/halden/snapshot"
)

func TestHintsAreFewAndHaveTheNewest(t *testing.T) {
	var hints Hints
	for i := range 2 * maxHints {
		name := nameOf(fmt.Sprintf("shop.e%d.test.", i))
		hints.Note(&Reply{Apex: nameOf("test."), End: End{Name: name, Records: make([]snapshot.Record, 1)}})
		if hints.Below(name.Parent()) != name || len(hints.below) > maxHints {
			t.Fatalf("after %v there are %d hints, and %q for its parent", name, len(hints.below), hints.Below(name.Parent()))
		}
	}
}
