package escrow

import (
	"crypto"
	"math/rand/v2"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// claimant returns a writer that has asked for a ballot.
func (b *bench) claimant() *Writer {
	env := core.Env{Self: "@r", Clock: b, Net: b, Rand: rand.New(rand.NewPCG(1, 2))}
	d := NewWriter(env, Config{
		Directory: directory.NewServer(env, nil, b.keys.Roster), Fetcher: fetch.New(env, fetch.Config{}),
		Sign: func(_ *cosign.Roster, message []byte) []byte {
			return testnet.Must(b.keys.Authority.Sign(nil, message, crypto.Hash(0)))
		},
	}, b.keys.Roster, 0)
	d.Claim(Rank{})
	return d
}

func TestOnlyAThiefCanMakeAnEscrowCountAsSpoilt(t *testing.T) {
	b := &bench{keys: testnet.New(4, 3)}
	sign := func(d *Writer, l wire.Label) wire.Label {
		copy(l.Signature[:], d.Sign(d.roster, signed(d.roster.Origin, l)))
		return l
	}
	// escrowOf is an earlier leader's, with pages under some key.
	escrowOf := func(d *Writer, pages *key) wire.Label {
		all, k := blobs{}, d.keyOf(d.roster)
		l := wire.Label{Generation: d.roster.Generation, Ballot: 1, Serial: 1, Contents: pages.paginate([][]byte{{1}}, all)}
		for _, data := range all {
			d.Fetcher.Put(data)
		}
		l.Seals = [][]byte{k.seal(k[:], sealed(l))}
		return sign(d, l)
	}
	for name, c := range map[string]struct {
		label  func(d *Writer) wire.Label
		spoilt bool
	}{
		"its own label":     {func(d *Writer) wire.Label { return d.question.Label }, false},
		"an earlier escrow": {func(d *Writer) wire.Label { return escrowOf(d, d.keyOf(d.roster)) }, false},
		"a forged higher ballot": {func(d *Writer) wire.Label {
			l := d.question.Label
			l.Ballot++
			return l
		}, false},
		"a forged higher serial": {func(d *Writer) wire.Label {
			l := d.question.Label
			l.Serial++
			return l
		}, false},
		"a later generation": {func(d *Writer) wire.Label { return sign(d, wire.Label{Generation: d.roster.Generation + 1}) }, false},
		"a higher ballot without a seal": {func(d *Writer) wire.Label {
			return sign(d, wire.Label{Generation: d.roster.Generation, Ballot: d.ballot + 1})
		}, true},
		"pages that do not open": {func(d *Writer) wire.Label { return escrowOf(d, new(key)) }, true},
	} {
		d := b.claimant()
		d.Receive(core.Witness(d.roster, 0), &wire.Escrowed{Ballot: d.ballot, Other: []wire.Label{c.label(d)}})
		if d.Claim(Rank{}); d.Spoilt() != c.spoilt {
			t.Errorf("%s: spoilt is %v", name, d.Spoilt())
		}
	}
}

func TestAWitnessThatShowsAThiefsLabelHasNotAnsweredTheClaim(t *testing.T) {
	b := &bench{keys: testnet.New(4, 3)}
	d := b.claimant()
	l := d.question.Label
	l.Serial = 1
	copy(l.Signature[:], d.Sign(d.roster, signed(d.roster.Origin, l)))
	for _, w := range d.witnesses {
		d.Receive(w.peer, &wire.Escrowed{Ballot: d.ballot, Other: []wire.Label{l}})
	}
	if _, done := d.Claim(Rank{}); done || !d.Spoilt() {
		t.Errorf("done is %v, and spoilt is %v", done, d.Spoilt())
	}
}
