package witness

import (
	"crypto/ed25519"
	"testing"

	"halden.example/halden/internal/protocol/wire"
)

var writKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func (n *network) writOf(count uint64) wire.Writ {
	w := wire.Writ{Ballot: counted(count), Key: [32]byte(writKey.Public().(ed25519.PublicKey))}
	w.Signature = n.vouch(w.Warrant())
	return w
}

func (n *network) depositOf(count uint64, certificate string, chosen bool) *wire.Deposit {
	d := &wire.Deposit{Grade: wire.Grade{Number: 1}, Certificate: []byte(certificate), Seal: wire.Seal{Writ: n.writOf(count), Chosen: chosen}}
	d.Seal.Signature = [64]byte(ed25519.Sign(writKey, d.Seal.Signed(1, d.Certificate)))
	return d
}

func TestDepositsGoUnderThePromise(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	keeps := func(m wire.Message) bool { return answer[*wire.Deposited](n, w, m) != nil }
	search := func(count uint64) *wire.Deposits {
		return answer[*wire.Deposits](n, w, &wire.Search{Writ: n.writOf(count), Above: []wire.Merit{{Grade: wire.Grade{Number: 1}}}})
	}
	shows := func(count uint64, want string) {
		t.Helper()
		if d := search(count); d == nil || len(d.Certificates) != 1 || string(d.Certificates[0]) != want {
			t.Errorf("want %s, and it shows %+v", want, d)
		}
	}
	if !keeps(n.depositOf(2, "a", false)) {
		t.Error("it does not serve the leader")
	}
	shows(4, "a")
	n.restart(w, w.disk)
	altered, unvouched := n.depositOf(4, "b", false), n.depositOf(4, "b", true)
	altered.Certificate, unvouched.Seal.Writ.Ballot.Sub = []byte("c"), 1
	if keeps(n.depositOf(3, "b", false)) || search(3) != nil || keeps(altered) || keeps(unvouched) {
		t.Error("it serves a lower ballot, or one who lacks the key")
	}
	shows(4, "a")
	if !keeps(n.depositOf(3, "d", true)) || keeps(n.depositOf(5, "e", false)) || !keeps(n.depositOf(5, "d", false)) {
		t.Error("one that is chosen does not outrank every ballot")
	}
	shows(5, "d")
	w.acceptor.Forget()
	if search(6) != nil || keeps(n.depositOf(6, "d", false)) {
		t.Error("it takes part though it has forgotten its promise")
	}
}
