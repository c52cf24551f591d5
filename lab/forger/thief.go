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
	"halden.example/halden/internal/protocol/authority/fsm"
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

// highest is a source of chance with which a writer claims 1<<24 more than it outbids.
type highest struct{}

func (highest) Uint64() uint64 { return math.MaxUint64 }

// steal poses as a replica, and runs a leader's side of the escrow against the witnesses. It returns only an error.
func steal(l loot, way string) error {
	outbid := uint64(1 << 62)
	var entries [][]byte
	switch way {
	case "ballot":
		outbid = math.MaxUint64 - 1<<24
	case "unreadable":
		entries = [][]byte{{255}}
	case "token":
		orders := fsm.New()
		orders.Tokens = []*fsm.Token{{Name: "forged", Hash: sha256.Sum256([]byte("forged-secret"))}}
		entries = orders.Orders(1)
	default:
		return fmt.Errorf("there is no way %q", way)
	}

	self := core.Replica(thiefAddress)
	net := must(transport.Listen(transport.Config{Self: self, Authority: []crypto.Signer{l.authority}, Listen: thiefAddress, Log: slog.Default()}))
	net.Admit(l.roster)
	for i := range l.roster.Witnesses {
		net.Locate(core.Witness(l.roster, i), must(config.ReadWitness(l.witnessFile(i, "witness.toml"))).Listen)
	}
	env := core.Env{Self: self, Clock: clock{}, Net: net, Crypto: new(core.BLS), Rand: rand.New(highest{}), Log: slog.Default()}
	link := pacer.New(env)
	var writer *escrow.Writer
	c := escrow.Config{
		Directory: directory.NewServer(env, link, l.roster), Pacer: link,
		Fetcher: fetch.New(env, fetch.Config{Find: func(_ uint64, d cosign.Digest) []byte { return writer.Find(d) }}),
		Sign: func(_ *cosign.Roster, message []byte) []byte {
			return must(l.authority.Sign(nil, message, crypto.Hash(0)))
		},
	}
	writer = escrow.NewWriter(env, c, l.roster, outbid)

	claimed, done, ticks := false, sync.OnceFunc(func() { fmt.Println("done") }), time.Tick(100*time.Millisecond)
	for {
		select {
		case d := <-net.Inbox():
			if answer, ok := d.Message.(*wire.Escrowed); ok {
				writer.Receive(d.From, answer)
			}
			c.Fetcher.Receive(d.From, d.Message)
		case <-ticks:
		}
		if !claimed {
			_, claimed = writer.Claim(escrow.Rank{Generation: math.MaxUint64})
		}
		if claimed && entries != nil {
			writer.Offer(escrow.Orders{Applied: 1, Entries: func() [][]byte { return entries }})
		}
		if claimed && (entries == nil || writer.Safe(l.roster) > 0) {
			done()
		}
		writer.Send(true, false)
		c.Fetcher.Wake()
	}
}
