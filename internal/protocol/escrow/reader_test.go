package escrow

import (
	"crypto"
	"errors"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// A liar can change any field of a label. Only a thief of the key can have a claim take pages that do not open.
func TestOnlyAThiefCanMakeAnEscrowCountAsSpoilt(t *testing.T) {
	b := newBench()
	roster := b.keys.Roster
	keys := &Keys{Sign: func(_ *cosign.Roster, message []byte) []byte {
		return testnet.Must(b.keys.Authority.Sign(nil, message, crypto.Hash(0)))
	}}
	own := keys.of(roster)
	for name, c := range map[string]struct {
		pages         *key
		change        func(*wire.Label)
		opens, spoilt bool
	}{
		"an earlier escrow":      {pages: own, opens: true},
		"a forged higher ballot": {pages: own, change: func(l *wire.Label) { l.Ballot.Count++ }},
		"a forged higher serial": {pages: own, change: func(l *wire.Label) { l.Serial++ }},
		"a forged generation":    {pages: own, change: func(l *wire.Label) { l.Ballot.Generation++ }},
		"a forged head":          {pages: own, change: func(l *wire.Label) { l.Head++ }},
		"a forged recall":        {pages: own, change: func(l *wire.Label) { l.Recall.Serial++ }},
		"no seal":                {pages: own, change: func(l *wire.Label) { l.Seals = nil }},
		"pages that do not open": {pages: new(key), opens: true, spoilt: true},
	} {
		all, l := blobs{}, b.label(1, 1)
		l.Contents = c.pages.paginate([][]byte{{1}}, all)
		for _, data := range all {
			b.store.fetcher.Put(data)
		}
		l.Seals = [][]byte{own.seal(own[:], sealed(l))}
		copy(l.Signature[:], keys.Sign(roster, new(l.Warrant()).Signed(roster)))
		if c.change != nil {
			c.change(&l)
		}
		r := keys.Open(roster, &l)
		if r != nil != c.opens || l.SignedBy(roster) != c.opens {
			t.Errorf("%s: opens is %v, and signed is %v", name, r != nil, l.SignedBy(roster))
		}
		if r == nil {
			continue
		}
		if entries, whole, err := r.Read(b.env(), b.store.fetcher, []core.Peer{"w"}); !whole || errors.Is(err, ErrSpoilt) != c.spoilt || !c.spoilt && len(entries) != 1 {
			t.Errorf("%s: %v, %v, %v", name, entries, whole, err)
		}
	}
}
