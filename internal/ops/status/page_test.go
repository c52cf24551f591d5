package status

import (
	"strings"
	"testing"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/protocol/witness"
)

func TestAWitnesssPageSaysHowItIs(t *testing.T) {
	for want, status := range map[string]witness.Status{
		`"good">Signing`:          {Serving: true},
		`"warn">Needs attention`:  {Serving: true, Obstacle: witness.SittingOut},
		`"bad">There is proof`:    {Serving: true, Evidence: 1},
		"The disk says: &lt;b&gt": {Serving: true, Trouble: "<b>"},
	} {
		page := string(WitnessPage(node.WitnessStatus{Name: "<b>", Status: status}))
		if !strings.Contains(page, want) || strings.Contains(page, "<b>") {
			t.Errorf("want %q, and no markup but the page's own:\n%s", want, page)
		}
	}
}
