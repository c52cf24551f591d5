package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// offerAs sends a change of about that size with a token.
func (n *network) offerAs(r *replica, name string, size int, done func(error)) {
	n.sent++
	c := parseChange(fmt.Sprint("key-", n.sent), fmt.Sprintf("replace a%d.%s.test. 60 TXT %0*d\nremove a%[1]d.%[2]s.test.", n.sent, name, size, 0))
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	s.SentWith(new(tokenOf(name)))
	r.Take(s, done)
}

// One token sends twice what the authority takes, through every replica. Another sends ten changes a second.
func TestATokenThatFloodsDoesNotKeepAnotherOut(t *testing.T) {
	t.Parallel()
	long(t)
	for name, size := range map[string]int{"short changes": 1, "long changes": 250} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
			n.must(n.addToken("heavy"))
			n.must(n.addToken("light"))
			told, published := 0, 0
			for step := range 300 {
				for i := range 240 {
					n.offerAs(n.replicas[i%3], "heavy", size, func(err error) {
						if errors.Is(err, authority.ErrBusy) {
							told++
						}
					})
				}
				if step%10 == 9 {
					n.offerAs(n.replicas[step%3], "light", 250, func(err error) {
						if published++; err != nil {
							t.Errorf("the light token's change of step %d: %v", step, err)
						}
					})
				}
				for _, r := range n.replicas {
					n.Wake(r.peer)
				}
				n.Run(10 * time.Millisecond)
			}
			if n.Run(5 * time.Second); told < 10_000 || published != 30 {
				t.Errorf("the flood was told to wait %d times, and the light token has %d answers", told, published)
			}
		})
	}
}

// Nothing is published, and each token in turn sends until it is told to wait.
func TestTheSharesOfManyTokensAreBounded(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.config.LogSize = 0 })
	r := n.replicas[0]
	for i := range 40 {
		n.must(n.addToken(fmt.Sprint("t", i)))
	}
	n.silenceWitnesses()
	n.Run(10 * time.Second)
	for i := range 40 {
		before := r.Status().Backlog
		for full := false; !full; n.Run(time.Millisecond) {
			for range 20 {
				n.offerAs(r, fmt.Sprint("t", i), 250, func(err error) { full = full || errors.Is(err, authority.ErrBusy) })
			}
			n.Wake(r.peer)
		}
		if r.Status().Backlog == before {
			t.Errorf("token %d has no share", i)
		}
	}
	if size := r.Status().BacklogBytes; size > 3*1152<<10+1000 {
		t.Errorf("%d bytes wait", size)
	}
}

func TestTenThousandChangesASecondAreAllPublished(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
	n.must(n.addToken("a"))
	outcomes := map[error]int{}
	for range 400 {
		for i := range 100 {
			n.offerAs(n.replicas[i%3], "a", 1, func(err error) { outcomes[err]++ })
		}
		for _, r := range n.replicas {
			n.Wake(r.peer)
		}
		n.Run(10 * time.Millisecond)
	}
	if n.Run(5 * time.Second); outcomes[nil] != 40_000 {
		t.Errorf("the outcomes are %v", outcomes)
	}
}
