package transport

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// A replica starts with its clock eight days behind, and NTP then sets it. A test cannot move the
// clock, so it gives the replica the endorsement that it would have made at its start. The
// replica looks at that again only after an hour, and until then no witness can talk to it.
func TestBugAReplicaStaysUnreachableAfterItsClockIsSet(t *testing.T) {
	if knownbug.Open(t, "F74") {
		return
	}
	for name, behind := range map[string]time.Duration{"control, six days": 6 * 24 * time.Hour, "eight days": 8 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, w := replica(t), witness(t, 0)
			if err := r.endorse(0, network.Authority.PrivateKey(), time.Now().Add(-behind)); err != nil {
				t.Fatal(err)
			}
			for range 30 {
				w.Send(datagram(1), r.self)
				select {
				case <-r.Inbox():
					return
				case <-time.After(500 * time.Millisecond):
				}
			}
			t.Error("15 s after its clock was set, with its signer at hand, the replica still cannot be reached")
		})
	}
}
