package holders

import (
	"testing"

	"halden.example/halden/cosign"
)

// A leader keeps the holders of its unheld certificate across a handover.
func TestAHolderFromALargerRosterIsIgnored(t *testing.T) {
	h := Holding{panel: cosign.NewSet(4), holders: cosign.NewSet(4), needed: 1, anyMore: 1, among: 4}
	if h.Hear(9); h.Held() {
		t.Error("it counts")
	}
	if h.Hear(3); !h.Held() {
		t.Error("one of the roster does not count")
	}
}
