package authority

import (
	"testing"

	"halden.example/halden/cosign"
)

// A leader keeps the holders of its hearsay across a handover.
func TestAHolderFromALargerRosterIsIgnored(t *testing.T) {
	h := holding{panel: cosign.NewSet(4), holders: cosign.NewSet(4), needed: 1, anyMore: 1, among: 4}
	if h.hear(9); h.held() {
		t.Error("it counts")
	}
	if h.hear(3); !h.held() {
		t.Error("one of the roster does not count")
	}
}
