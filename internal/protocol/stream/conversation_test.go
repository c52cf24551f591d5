package stream

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/script"
	"halden.example/halden/internal/testkit/testnet"
)

// The conversations are among eight witnesses, numbered from 0, of whom six must sign.
// Every message takes 40 ms, and nothing is lost by chance.
func TestConversations(t *testing.T) {
	script.Play(t, func(t *testing.T, out io.Writer) func([]string) {
		c := &conversation{network: newNetwork(t, 8), out: out}
		c.tamper, c.began = c.overhear, c.Now()
		return func(words []string) { c.obey(words[0], words[1:]) }
	})
}

type conversation struct {
	*network
	out   io.Writer
	began time.Time
	data  []byte    // the last segment
	lean  *Transfer // of the last lean one, or nil

	silent, deaf []int // whose symbols are lost, and to whom
	brief        bool  // sum up each run, and do not list its messages
	heard        []utterance
}

// An utterance is the messages of one kind that were sent at one time.
type utterance struct {
	at       time.Duration
	text     string
	from, to []int
	count    int
}

func (c *conversation) obey(command string, words []string) {
	var numbers []int
	for _, w := range words {
		numbers = append(numbers, testnet.Must(strconv.Atoi(w)))
	}
	switch command {
	case "brief":
		c.brief = true
	case "lose-symbols-from":
		c.silent = numbers
	case "lose-symbols-to":
		c.deaf = numbers
	case "send":
		c.data = c.random(numbers[0])
		c.send(c.data)
	case "send-lean":
		c.data = c.random(numbers[0])
		c.lean = c.sendLean(c.data)
	case "offer":
		c.data = c.random(numbers[0])
		c.offer(c.data)
	case "propose":
		c.need(c.sender.env.Work.Digest(c.data), leader)
	case "run":
		c.Run(time.Duration(numbers[0]) * time.Millisecond)
		c.report()
	default:
		c.t.Fatalf("unknown command %q", command)
	}
}

func (c *conversation) overhear(from, to int, m wire.Message) wire.Message {
	u := utterance{at: c.Now().Sub(c.began)}
	switch m := m.(type) {
	case *wire.Symbol:
		if u.text = "symbols"; m.Pass {
			u.text = "symbols to pass on"
		}
	case *wire.AskWhole:
		u.text = "say when you have it"
	case *wire.Whole:
		u.text = "I have it"
	case *wire.Repair:
		u.text = fmt.Sprintf("repair, having the symbols %010b", m.Gaps[0].Have)
	}
	_, symbol := m.(*wire.Symbol)
	if symbol && (slices.Contains(c.silent, from) || slices.Contains(c.deaf, to)) {
		u.text, m = u.text+" LOST", nil
	}
	i := slices.IndexFunc(c.heard, func(o utterance) bool { return o.at == u.at && o.text == u.text })
	if i < 0 {
		i, c.heard = len(c.heard), append(c.heard, u)
	}
	h := &c.heard[i]
	h.from, h.to, h.count = append(h.from, from), append(h.to, to), h.count+1
	return m
}

func (c *conversation) report() {
	names := func(nodes []int) string {
		slices.Sort(nodes)
		return strings.ReplaceAll(strings.Trim(fmt.Sprint(slices.Compact(nodes)), "[]"), "-1", "leader")
	}
	for _, u := range c.heard {
		if !c.brief {
			fmt.Fprintf(c.out, "    %4d ms  %s -> %s: %d × %s\n", u.at.Milliseconds(), names(u.from), names(u.to), u.count, u.text)
		}
	}
	c.heard = nil
	fmt.Fprintf(c.out, "    %4d ms  ", c.Now().Sub(c.began).Milliseconds())
	for _, o := range c.sender.offers {
		fmt.Fprintf(c.out, "%d of %d blocks sent, %d arrived; kept by %d; may be named: %v; ",
			o.sent(), blocksIn(o.Digest.Size), o.arrived, o.kept.Count(), c.sender.Kept(o.Digest))
	}
	if c.lean != nil {
		fmt.Fprintf(c.out, "may be named: %v; ", c.lean.Arrived(c.Now()))
	}
	fmt.Fprintf(c.out, "lacking: %v\n", c.lacking(c.data, nil))
}
