package status

import (
	"strings"
	"testing"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/protocol/witness"
)

func TestAWaitingNewcomerIsNotToldToCheckUDP(t *testing.T) {
	for obstacle, isUDP := range map[witness.Refusal]bool{witness.NotListed: false, "": true} {
		var s Summary
		s.witness(node.WitnessStatus{Status: witness.Status{Obstacle: obstacle, CutOff: true}})
		if text := s.String(); strings.Contains(text, "UDP") != isUDP || strings.Contains(text, "until the authority proposes") == isUDP {
			t.Errorf("with the obstacle %q:\n%s", obstacle, text)
		}
	}
}
