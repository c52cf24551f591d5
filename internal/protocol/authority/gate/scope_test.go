package gate

import (
	"strings"
	"testing"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func (b *bench) setToken(t orders.Token) { b.orders = orders.Orders{Tokens: []*orders.Token{&t}} }

func (b *bench) offerLarge(key string, t *orders.Token) *intake.Change {
	data := parse("add a.test. TXT" + strings.Repeat(" "+strings.Repeat("x", 250), 200))
	c := changeOf(data)
	c.Token, b.keys[c.ID] = t.ID(), key
	b.Offer(c)
	b.Wake()
	return c
}

func TestTheScopeOfALargeChangeIsCheckedInTheBackground(t *testing.T) {
	token := orders.Token{Name: "alice", Hash: [32]byte{1}, Scope: []snapshot.Name{"\x01a\x04test\x00"}}
	b := newBench(testzone.New(10))
	b.setToken(token)
	c := b.offerLarge("large", &token)
	b.work[0]()
	c.Data = c.Data[:20] // whoever reads it from now on finds it malformed
	b.Wake()
	b.want(t, "large")
}

func TestATokenThatIsNarrowedDuringTheExaminationAllowsNothingByIt(t *testing.T) {
	token := orders.Token{Name: "alice", Hash: [32]byte{1}}
	b := newBench(testzone.New(10))
	b.setToken(token)
	b.offerLarge("large", &token)
	token.Scope = []snapshot.Name{"\x01b\x04test\x00"}
	b.setToken(token)
	b.finishOne()
	b.offerLarge("again", &token)
	b.finishOne()
	b.want(t)
}
