package pacer

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A crowd is a pacer's 200 witnesses, who answer when a test says so.
type crowd struct {
	*Pacer
	link             *link
	all              []core.Peer
	number           uint64
	question, answer wire.Message // the last
}

func newCrowd() *crowd {
	l := &link{now: time.Unix(1e9, 0), mbit: 1000}
	c := &crowd{Pacer: New(core.Env{Clock: l, Net: l}), link: l}
	for i := range 200 {
		c.all = append(c.all, core.Peer(fmt.Sprint("w", i)))
	}
	c.SetWitnesses(len(c.all))
	return c
}

func (c *crowd) lodge() {
	c.number++
	c.question = &wire.Lodge{Nonce: c.number}
	c.answer = &wire.Lodged{Nonce: c.number}
	c.Ask(c.question, c.all...)
}

func (c *crowd) propose() {
	c.number++
	stamp := cosign.Stamp{Checkpoint: cosign.Checkpoint{Number: c.number}}
	c.question = &wire.Proposal{Stamp: stamp}
	c.answer = &wire.Piece{Round: wire.RoundOf(&stamp)}
	c.Ask(c.question, c.all...)
}

func (c *crowd) answerAfter(ms time.Duration, witnesses []core.Peer) {
	c.link.now = c.link.now.Add(ms * time.Millisecond)
	for _, w := range witnesses {
		c.Hear(w, c.answer)
	}
}

func (c *crowd) expect(t *testing.T, starved bool, after string) {
	t.Helper()
	if c.Starved() != starved || starved != (c.RepeatGap() > 0) {
		t.Errorf("after %s, a repeat waits for %v", after, c.RepeatGap())
	}
}

func TestRepeatsWaitForStarvedWitnessesAndNoLonger(t *testing.T) {
	c := newCrowd()
	c.propose()
	c.answerAfter(1300, c.all)
	c.expect(t, true, "pieces that took 1.3 s")
	c.propose()
	c.answerAfter(150, c.all)
	c.expect(t, false, "quick pieces")

	c.lodge()
	c.answerAfter(4000, c.all)
	c.answerAfter(4000, nil)
	c.expect(t, true, "a draft that took 4 s, and as long a silence")
	c.propose()
	c.answerAfter(900, c.all)
	c.expect(t, false, "pieces from the worst able paths")
}

// Drafts wait for their changes there, and other witnesses are unlucky each time.
func TestNoRepeatWaitsOnTheWorstAblePaths(t *testing.T) {
	c := newCrowd()
	liars, honest := c.all[:50], c.all[50:]
	for turn := range 6 {
		c.lodge()
		c.answerAfter(1800, c.all)
		c.propose()
		unlucky := turn % 3 * 50
		c.answerAfter(950, honest[:unlucky])
		c.answerAfter(0, honest[unlucky+50:])
		c.answerAfter(300, honest[unlucky:unlucky+50])
		for range 3 {
			c.answerAfter(10, liars)
			c.expect(t, false, "late answers of the liars and a third of the rest")
		}
	}
}

func TestAnOutageIsNoStarvation(t *testing.T) {
	c := newCrowd()
	c.lodge()
	for range 40 {
		c.answerAfter(240, nil)
		c.Ask(c.question, c.all...)
	}
	c.answerAfter(150, c.all)
	c.expect(t, false, "an outage")
}

// A leader that lacks holders sends them the proposal again, long after the round.
func TestARepeatOutsideTheRoundIsNoLateAnswer(t *testing.T) {
	c := newCrowd()
	c.propose()
	c.answerAfter(800, c.all)
	c.answerAfter(600, nil)
	c.Net().Send(c.question, c.all...)
	c.answerAfter(800, c.all)
	c.expect(t, false, "two asks that were each answered in 0.8 s")
}
