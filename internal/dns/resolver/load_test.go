package resolver

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// F3003 and F3004: the questions come down one connection while the server is stalled.
func TestQuestionsThatWaitShareRequests(t *testing.T) {
	t.Parallel()
	const questions = 600
	for _, server := range []string{"this release", "one that proves one name"} {
		log := newLog()
		var edits []string
		for i := range questions {
			edits = append(edits, fmt.Sprintf("add n%d. TXT t%[1]d", i))
		}
		log.Publish(edits...)
		var requests atomic.Int64
		honest, resumed := testlog.Handler(log.Config()), make(chan struct{})
		l := must(OpenLight(configFor(t, log, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			<-resumed
			requests.Add(1)
			if server != "this release" {
				r.Header.Del("Halden-Also")
			}
			honest.ServeHTTP(w, r)
		})))))
		l.waiting.patience = time.Hour
		startLight(t, l)
		conn := must(dns.Dial("tcp", l.Addr()))
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		for i := range questions {
			must(0, conn.WriteMsg(question(fmt.Sprintf("n%d.", i), dns.TypeTXT)))
		}
		// That reply comes at once, so the others have been read.
		must(0, conn.WriteMsg(new(dns.Msg).SetNotify(".")))
		must(conn.ReadMsg())
		close(resumed)
		for range questions {
			m := must(conn.ReadMsg())
			if len(m.Answer) != 1 || "n"+m.Answer[0].(*dns.TXT).Txt[0][1:]+"." != m.Question[0].Name {
				t.Fatalf("with %s: %v", server, m)
			}
		}
		if server == "this release" && requests.Load() > questions/4 {
			t.Errorf("%d questions took %d requests", questions, requests.Load())
		}
	}
}

func TestTheNewestQuestionsGoFirstAndTheOldestAreDropped(t *testing.T) {
	list, began := waitingList{patience: time.Hour}, time.Now()
	second := func(w waiter) int { return int(w.arrived.Sub(began) / time.Second) }
	workers := 0
	for i := range maxWaiting + 5 {
		now := began.Add(time.Duration(i) * time.Second)
		dropped, start := list.add(now, waiter{arrived: now})
		if start {
			workers++
		}
		if len(dropped) > 1 || (len(dropped) == 1) != (i >= maxWaiting) || len(dropped) == 1 && second(dropped[0]) != i-maxWaiting {
			t.Fatalf("question %d drops %v", i, dropped)
		}
	}
	batch, dropped := list.take(began.Add(time.Hour + 6*time.Second))
	if workers != maxProving || len(batch) != maxBatch || second(batch[maxBatch-1]) != maxWaiting+4 || len(dropped) != 2 {
		t.Errorf("%d workers, the first of which takes %d questions and drops %d", workers, len(batch), len(dropped))
	}
}

// proofOf returns one about a name, as if from a statement.
func proofOf(number uint64, s *snapshot.Snapshot, name snapshot.Name) *client.Proof {
	partial := must(snapshot.OpenPartial(s.Root(), must(new(light.Prover).Prove(s, name, func(int) error { return nil }))))
	return &client.Proof{Partial: partial, Head: &client.Entry{Leaf: cosign.Leaf{Checkpoint: cosign.Checkpoint{Number: number}}}}
}

// F3003: there are 2,000 new absent names each second.
func TestJunkNamesSoonNeedNoRequest(t *testing.T) {
	t.Parallel()
	s, recent, now, requests := testzone.Sign(testzone.New(100), 1), newRecentProofs(), time.Now(), 0
	for i := range 10_000 {
		name := must(snapshot.ParseName(fmt.Sprintf("d%djunk%d.test.", i%100, i)))
		now = now.Add(time.Second / 2000)
		reply, _, err := recent.reply(name, dns.TypeA, now)
		if recent.takeOwnProof(name, now) || err != nil {
			requests++
			recent.add(name, proofOf(uint64(1+i/2000), s, name), now)
		} else if reply.Rcode != dns.RcodeNameError {
			t.Fatalf("%v: %v", name, reply.Message(true))
		}
	}
	if requests > 400 {
		t.Errorf("10,000 absent names took %d requests, in a zone of 100", requests)
	}
}

func TestProofsAreKeptForASecondAndNeverGoBack(t *testing.T) {
	a, b := must(snapshot.ParseName("a.test.")), must(snapshot.ParseName("b.test."))
	before := testzone.Edit(testzone.New(100), "add a.test. TXT x", "add b.test. TXT x")
	after := testzone.Edit(before, "remove a.test.")
	recent, now := newRecentProofs(), time.Now()
	has := func(name snapshot.Name, at time.Duration) bool {
		reply, _, err := recent.reply(name, dns.TypeTXT, now.Add(at))
		return !errors.Is(err, light.ErrIncomplete) && len(reply.Answers) > 0
	}
	recent.add(a, proofOf(1, before, a), now)
	if !has(a, recentFor-1) || has(a, recentFor) {
		t.Error("not kept for just a second")
	}
	recent.add(b, proofOf(2, after, b), now)
	recent.add(a, proofOf(1, before, a), now.Add(recentFor/2))
	if has(a, 0) || !has(b, 0) || has(b, recentFor) {
		t.Error("an earlier statement still counts")
	}
	for i := range 2 * recentBytes / 60_000 {
		large := testzone.Edit(after, fmt.Sprintf(`add n%d.test. TYPE65280 \# 60000 %s`, i, strings.Repeat("00", 60_000)))
		name := must(snapshot.ParseName(fmt.Sprintf("n%d.test.", i)))
		recent.add(name, proofOf(3, large, name), now)
		if size := recent.cache.Size(); size < 60_000 || size > recentBytes+100_000 {
			t.Fatalf("%d bytes are kept", size)
		}
	}
}
