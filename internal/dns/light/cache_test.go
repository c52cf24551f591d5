package light

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func TestACacheAnswersAsTheLastSnapshotOrNotAtAll(t *testing.T) {
	t.Parallel()
	random, hits := rand.New(rand.NewPCG(1, 1)), map[int]int{}
	draw := func() snapshot.Name {
		return nameOf(fmt.Sprintf([]string{"d%d.test.", "www.d%d.test.", "d%dx.test."}[random.IntN(3)], random.IntN(40)))
	}
	var cache Cache
	var prover Prover
	for range 12 {
		s := testzone.Edit(testzone.New(40), "remove "+draw().String(), "add "+draw().String()+" TXT x")
		s = testzone.SignWithoutDigest(s, testzone.Expiry, []byte{1}, 1)
		for i := range 300 {
			name := draw()
			proof := prover.shown(s, name)
			if i%10 == 0 {
				cache.Add(proof)
				must(cache.Reply(name, dns.TypeTXT))
			}
			got, err := cache.Reply(name, dns.TypeTXT)
			if errors.Is(err, ErrIncomplete) {
				continue
			}
			if want := must(Answer(proof, name, dns.TypeTXT, true)); must(got, err).Message(true).String() != want.String() {
				t.Fatalf("%v:\n%v\nand not\n%v", name, got.Message(true), want)
			}
			hits[got.Rcode]++
		}
	}
	if hits[dns.RcodeSuccess] < 1000 || hits[dns.RcodeNameError] < 500 {
		t.Errorf("of 3,600 questions, with a proof for one in ten, it answered only %v", hits)
	}
}

// One copy answers from snapshot after snapshot, in which the names that it keeps come, change and go.
func TestACopyAnswersFromTheSnapshotThatItIsGiven(t *testing.T) {
	t.Parallel()
	random, s := rand.New(rand.NewPCG(1, 1)), testzone.New(20_000)
	var kept Prover
	var shape *zone.Shape
	for i := range 300 {
		edit := []string{"remove d%[1]d.test.", "replace d%d.test. NS ns%d.example."}[random.IntN(2)]
		s = testzone.Edit(s, fmt.Sprintf(edit, random.IntN(20), i))
		shape = shape.Next(s)
		for n := range 20 {
			name := nameOf(fmt.Sprintf("d%d.test.", n))
			reply := must(kept.Reply(s, shape, name, dns.TypeNS))
			if reply.End.Name == name != (s.Lookup(name) != nil) || reply.End.Name == name && !slices.EqualFunc(reply.End.Records, s.Lookup(name), snapshot.Record.Equal) {
				t.Fatalf("after %d changes, %v has %v, and gets %v", i, name, s.Lookup(name), reply.Message(false))
			}
		}
	}
}

func TestAProofTakesFurtherNamesWhileItIsSmall(t *testing.T) {
	t.Parallel()
	s := testzone.Edit(testzone.New(100), fmt.Sprintf(`add big.test. TYPE65280 \# 60000 %0120000d`, 0))
	further := []snapshot.Name{nameOf("www.d2.test."), nameOf("absent.test."), nameOf("big.test."), nameOf("d3.test.")}
	proof := must(snapshot.OpenPartial(s.Root(), must(new(Prover).Prove(s, nameOf("d1.test."), free, further...))))
	for i, name := range append([]snapshot.Name{nameOf("d1.test.")}, further...) {
		if err := Check(proof, name); (err == nil) != (i < 3) {
			t.Errorf("%v: %v", name, err)
		}
	}
}
