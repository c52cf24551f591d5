package authority_test

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F2807: only a leader readmits a witness, and none can begin while over two of the seven answer no claim.
func TestAClaimThatWaitsForForgetfulWitnessesSaysSo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ wiped, dead int }{"three are forgetful": {3, 0}, "one is, and two are down": {1, 2}, "three are down": {0, 3}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			r := n.replicas[0]
			n.kill(r)
			for i := range c.wiped {
				n.knownWipeWitness(i)
			}
			n.drop = func(from, _ core.Peer, _ wire.Message) bool { return n.seated(from, 7-c.dead, 7) }
			n.unaudited = true
			n.start(r)
			n.Run(15 * time.Second)
			if s := r.Status(); s.Leading || strings.Contains(s.Problem, "forgetful") != (c.wiped > 0) {
				t.Errorf("it leads: %v, and its problem is %q", s.Leading, s.Problem)
			}
		})
	}
}
