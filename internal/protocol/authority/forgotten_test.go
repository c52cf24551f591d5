package authority_test

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func TestARepeatIsTakenOnlyIfItsKeyCannotHaveBeenForgotten(t *testing.T) {
	long(t)
	n := newNetwork(t, 1)
	r := n.replicas[0]
	repeat := func(c snapshot.Change, first time.Time) error {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		s.FirstAge = n.Now().Sub(first)
		return n.call(r, func(done func(error)) { r.Take(s, done) })
	}
	published, began := n.change("a"), n.Now()
	n.insist(published)
	n.Run(11 * time.Minute)
	n.must(repeat(published, began))
	if err := repeat(n.change("b"), began); err == nil || !strings.Contains(err.Error(), "too old") {
		t.Errorf("after 660 statements: %v", err)
	}

	// Keys are remembered by statements, so neither a restart nor a long outage counts.
	began = n.Now()
	n.kill(r)
	n.Run(11 * time.Minute)
	n.start(r)
	c := n.change("c")
	n.await(time.Minute, "a repeat after an outage", func() bool { return repeat(c, began) == nil })
	n.acked = append(n.acked, c)
}
