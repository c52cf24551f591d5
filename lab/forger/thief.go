package main

import (
	"crypto"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

const thiefAddress = "127.0.0.1:19099"

type clock struct{}

func (clock) Now() time.Time  { return time.Now() }
func (clock) Wall() time.Time { return time.Now().Round(0) }

// steal poses as a replica, and runs a leader's side of the escrow against the witnesses. It returns only an error.
func steal(l loot, way string) error {
	var entries [][]byte
	switch way {
	case "ballot", "outbid":
	case "unreadable":
		entries = [][]byte{{255}}
	case "token":
		entries = (&orders.Orders{Tokens: []*orders.Token{{Name: "forged", Hash: sha256.Sum256([]byte("forged-secret"))}}}).Entries()
	default:
		return fmt.Errorf("there is no way %q", way)
	}

	self := core.Replica(thiefAddress)
	net := must(transport.Listen(transport.Config{Self: self, Authority: []crypto.Signer{l.authority}, Listen: thiefAddress, Log: slog.Default()}))
	net.Admit(l.roster)
	for i := range l.roster.Witnesses {
		net.Locate(core.Witness(l.roster, i), must(config.ReadWitness(l.witnessFile(i, "witness.toml"))).Listen)
	}
	env := core.Env{Self: self, Clock: clock{}, Net: net, Crypto: new(core.BLS), Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.Default()}
	link := pacer.New(env)
	sign := func(_ *cosign.Roster, message []byte) []byte {
		return must(l.authority.Sign(nil, message, crypto.Hash(0)))
	}
	keys := &escrow.Keys{Sign: sign, SignNext: func([]byte) []byte { return nil }}
	writer := escrow.NewWriter(env, escrow.Config{Directory: directory.NewServer(env, link, l.roster), Pacer: link, Keys: keys}, l.roster)
	fetcher := fetch.New(env, fetch.Config{Find: func(_ uint64, d cosign.Digest) []byte { return writer.Find(d) }})

	// That is the highest ballot that a witness takes.
	highest := func() *wire.Claim {
		claim := &wire.Claim{Ballot: wire.Ballot{Generation: l.roster.Generation, Count: uint64(time.Now().UnixMilli()), Random: math.MaxUint64}}
		copy(claim.Signature[:], sign(l.roster, new(claim.Warrant()).Signed(l.roster)))
		return claim
	}
	claim, every := highest(), 100*time.Millisecond
	if way == "outbid" {
		every = 2 * time.Millisecond // a claim on loopback is that quick
	}
	if entries != nil {
		writer.Write(wire.Edition{Rank: wire.Rank{Ballot: claim.Ballot, Serial: 1}}, func() [][]byte { return entries }, cosign.Digest{}, nil)
	}

	promised, done, ticks := map[core.Peer]bool{}, sync.OnceFunc(func() { fmt.Println("done") }), time.Tick(every)
	for {
		select {
		case d := <-net.Inbox():
			switch answer := d.Message.(type) {
			case *wire.Promise:
				promised[d.From] = true
			case *wire.Escrowed:
				writer.Receive(d.From, answer)
			}
			fetcher.Receive(d.From, d.Message)
		case <-ticks:
			if way == "outbid" {
				claim = highest()
			}
			for i := range l.roster.Witnesses {
				if p := core.Witness(l.roster, i); entries == nil && !promised[p] || way == "outbid" {
					net.Send(claim, p)
				}
			}
		}
		if len(promised) >= l.roster.Threshold || writer.Kept(l.roster) > 0 {
			done()
		}
		writer.Send(true)
		fetcher.Wake()
	}
}
