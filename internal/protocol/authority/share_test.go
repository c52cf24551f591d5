package authority_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// F1483. Short changes are taken beyond the limits for others, so a flood of them would leave no room.
func TestOneTokenCannotKeepAnotherOut(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	hash := sha256.Sum256([]byte("secret"))
	n.must(n.call(n.leader(), func(done func(error)) { n.leader().AddToken(orders.Token{Name: "tenant", Hash: hash}, done) }))
	tenant, _ := n.leader().Bearer(hash)
	sent, turnedAway, answered := 0, 0, 0
	for round := range 30 {
		r := n.replicas[round%len(n.replicas)]
		for before := turnedAway; turnedAway == before; sent++ { // until there is no room
			s := testnet.Must(authority.NewSubmission(core.Work{}, parseChange(fmt.Sprint("flood-", sent), fmt.Sprintf("remove t%d.test.\n", sent%1000)), false))
			s.SentWith(tenant)
			r.Take(s, func(err error) {
				if errors.Is(err, authority.ErrBusy) {
					turnedAway++
				}
			})
		}
		c := n.change(fmt.Sprint("registry", round))
		r.Submit(c, func(err error) {
			if answered++; n.expect(c, err) != nil {
				t.Errorf("change %d beside the flood: %v", round, err)
			}
		})
		n.Wake(r.peer)
		n.Run(100 * time.Millisecond)
	}
	n.await(10*time.Second, "every answer", func() bool { return answered == 30 })
}
