package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// F2090: a token sends more bad changes than a leader remembers refusals. The main token's changes do not say when they were sent.
func TestOneTokensRefusalsShutOutNoOther(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	leader, token := n.leader(), tokenOf("shop")
	n.must(n.addToken("shop"))
	n.must(n.confirm(leader, n.change("shop")))
	bad := parseChange("", "add shop.test. 60 CNAME example.")
	for i := range 70_000 {
		copy(bad.ID[:], fmt.Sprintf("%016d", i))
		s := testnet.Must(authority.NewSubmission(core.Work{}, bad, false))
		s.Age = 1
		s.SentWith(&token)
		if leader.Take(s, func(error) {}); i%100 == 0 {
			n.Wake(leader.peer)
			n.Run(40 * time.Millisecond)
		}
	}
	n.Run(5 * time.Second)
	n.must(n.confirm(leader, n.change("a")))
	n.kill(leader)
	n.insist(n.change("b"))
}
