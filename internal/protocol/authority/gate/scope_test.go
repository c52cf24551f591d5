package gate

import (
	"strings"
	"testing"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func (b *bench) offerLarge(key string, t *orders.Token) *intake.Change {
	data := parse("add a.test. TXT" + strings.Repeat(" "+strings.Repeat("x", 250), 200))
	c := &intake.Change{Fingerprint: intake.FingerprintOf(data), Data: data, Token: t.ID()}
	b.keys[c.ID] = key
	b.Offer(c)
	b.Wake()
	return c
}

func TestTheScopeOfALargeChangeIsCheckedInTheBackground(t *testing.T) {
	token := orders.Token{Name: "alice", Hash: [32]byte{1}, Scope: []snapshot.Name{"\x01a\x04test\x00"}}
	b := newBench(testzone.New(10))
	b.state.Apply(&fsm.SetToken{Token: token})
	c := b.offerLarge("large", &token)
	b.work[0]()
	c.Data = c.Data[:20] // whoever reads it from now on finds it malformed
	b.Wake()
	b.want(t, "large")
}

func TestATokenThatIsNarrowedDuringTheExaminationAllowsNothingByIt(t *testing.T) {
	token := orders.Token{Name: "alice", Hash: [32]byte{1}}
	b := newBench(testzone.New(10))
	b.state.Apply(&fsm.SetToken{Token: token})
	b.offerLarge("large", &token)
	token.Scope = []snapshot.Name{"\x01b\x04test\x00"}
	b.state.Apply(&fsm.SetToken{Revision: 1, Token: token})
	b.finishOne()
	b.offerLarge("again", &token)
	b.finishOne()
	b.want(t)
}
