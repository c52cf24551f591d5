package tree

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/script"
)

// The conversations are among twelve witnesses, of whom nine must sign. They lie on a line:
// w0 is 2 ms from the leader, and each next one 4 ms further. Nothing is lost by chance.
func TestConversations(t *testing.T) {
	script.Play(t, func(t *testing.T, out io.Writer) func([]string) {
		c := newConversation(t)
		c.out = out
		return c.obey
	})
}

type conversation struct {
	*network
	out   io.Writer
	lines []line // of the present command
}

// A line is one message, or several that are alike.
type line struct {
	at       time.Duration
	from, to []string
	text     string
}

func newConversation(t *testing.T) *conversation {
	const witnesses = 12
	place := func(i int) time.Duration { return time.Duration((4*i+2)%(4*witnesses+2)) * time.Millisecond }
	c := &conversation{network: newNetwork(t, witnesses, func(from, to int) time.Duration { return (place(from) - place(to)).Abs() })}
	c.loss, c.jitter = 0, 0
	c.obey([]string{"skip", "300"}) // for the round trips to be measured without jitter
	c.obey([]string{"new-leader"})
	c.obey([]string{"skip", "8"})
	return c
}

func (c *conversation) obey(words []string) {
	var named []int
	for _, w := range words[1:] {
		named = append(named, c.index(core.Peer(w)))
	}
	switch words[0] {
	case "groups":
		for _, g := range slices.Backward(c.root.View().Groups) {
			fmt.Fprintf(c.out, "    relays %v carry to %v\n", g.Relays, g.Members)
		}
	case "marked":
		fmt.Fprintf(c.out, "    %v\n", c.blamed())
	case "kill":
		c.kill(named)
	case "forge-reports":
		c.everyLiarSays(named, func(m wire.Message) wire.Message {
			if _, ok := m.(*wire.Report); ok {
				return lies["wrong signatures"](c.network, m)
			}
			return m
		})
	case "new-leader":
		c.root.Lead(true)
	case "skip":
		var rounds int
		fmt.Sscan(words[1], &rounds)
		for range rounds {
			c.publish()
		}
	case "round":
		c.round()
	default:
		c.t.Fatalf("unknown command %q", words[0])
	}
}

func (c *conversation) round() {
	began := c.Now()
	c.root.Full()
	c.sent = func(from, to core.Peer, m wire.Message, _ bool) { c.note(c.Now().Sub(began), from, to, m) }
	c.begin()
	c.RunUntil(time.Second, func() bool {
		for _, r := range c.root.Finished() {
			c.lines = append(c.lines, line{at: c.Now().Sub(began), text: fmt.Sprint("CERTIFIED by ", slices.Collect(r.Aggregate.Signers.All()))})
		}
		return false
	})
	for _, l := range take(&c.lines) {
		if l.from != nil {
			l.text = fmt.Sprintf("%s -> %s: %s", strings.Join(l.from, " "), strings.Join(l.to, " "), l.text)
		}
		fmt.Fprintf(c.out, "    %3d ms  %s\n", l.at.Milliseconds(), l.text)
	}
	c.sent = nil
}

// note leaves out the pieces that go to relays. Their reports show them.
func (c *conversation) note(at time.Duration, from, to core.Peer, m wire.Message) {
	l := line{at: at, from: []string{strings.TrimPrefix(string(from), "@")}, to: []string{strings.TrimPrefix(string(to), "@")}}
	switch m := m.(type) {
	case *wire.Proposal:
		if l.text = "proposal"; len(m.Group) > 0 {
			l.text = fmt.Sprint("proposal, to carry to ", m.Group)
		}
	case *wire.Report:
		if l.text = fmt.Sprint("report of ", m.Signers); len(m.Signers) == 0 {
			l.text = "empty report"
		}
	case *wire.Piece:
		if l.text = "piece"; to != leader {
			return
		}
	default:
		return
	}
	if n := len(c.lines); n > 0 && c.lines[n-1].at == at && c.lines[n-1].text == l.text && slices.Equal(c.lines[n-1].from, l.from) {
		c.lines[n-1].to = append(c.lines[n-1].to, l.to...)
		return
	}
	c.lines = append(c.lines, l)
}
