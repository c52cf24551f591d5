package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// throttleGate lets the standbys' changes reach the leader one at a time, in their order.
func (n *network) throttleGate(each time.Duration) {
	turns := map[[16]byte]time.Time{}
	var last time.Time
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		forward, ok := m.(*wire.Forward)
		if !ok {
			return n.path(from, to, m)
		}
		var delay time.Duration
		for _, c := range forward.Changes {
			if turns[c.ID].IsZero() {
				last = n.Now().Add(max(0, last.Sub(n.Now())) + each)
				turns[c.ID] = last
			}
			delay = max(delay, turns[c.ID].Sub(n.Now()))
		}
		return m, delay
	}
}

// offerSteadily sends a standby small changes for some seconds, and counts the answers.
func (n *network) offerSteadily(perSecond, seconds int, each func(elapsed time.Duration)) (confirmed, deferred, unknown int) {
	const step = 10 * time.Millisecond
	standby := n.followers()[0]
	for i := range seconds * 100 {
		each(time.Duration(i) * step)
		for j := range perSecond / 100 {
			c := parseChange(fmt.Sprint(i, "-", j), fmt.Sprintf("replace a%d-%d.test. 60 TXT x\n", i, j))
			standby.Submit(c, func(err error) {
				switch {
				case err == nil:
					confirmed++
					n.acked = append(n.acked, c)
				case errors.Is(err, authority.ErrBusy):
					deferred++
				default:
					unknown++
				}
			})
		}
		n.Wake(standby.peer)
		n.Run(step)
	}
	n.Run(5 * time.Second)
	return confirmed, deferred, unknown
}

func TestAtTenTimesItsPaceTheGateStillConfirmsFourFifthsOfThat(t *testing.T) {
	const carried, seconds = 500, 8
	n := newNetwork(t, 3)
	n.throttleGate(time.Second / carried)
	confirmed, deferred, unknown := n.offerSteadily(10*carried, seconds, func(time.Duration) {})
	if confirmed < carried*seconds*4/5 || unknown > 0 {
		t.Errorf("%d are confirmed, %d told to wait, and %d in doubt", confirmed, deferred, unknown)
	}
}

func TestAFailOverIsNotTakenForASlowGate(t *testing.T) {
	n := newNetwork(t, 3)
	confirmed, deferred, unknown := n.offerSteadily(1000, 4, func(elapsed time.Duration) {
		if elapsed == time.Second {
			n.kill(n.leader())
		}
	})
	if deferred+unknown > 0 {
		t.Errorf("%d are confirmed, %d told to wait, and %d in doubt", confirmed, deferred, unknown)
	}
}

// A flow is one token's changes, and what has become of them.
type flow struct {
	token     string
	perSecond int
	edits     string // with a verb for what tells one change from another

	confirmed, deferred, unknown int
}

// offerFlows sends a standby the changes of several tokens for some seconds.
func (n *network) offerFlows(seconds int, flows ...*flow) {
	for _, f := range flows {
		n.must(n.addToken(f.token))
	}
	standby := n.followers()[0]
	n.Run(2 * time.Second)
	for i := range seconds * 100 {
		for _, f := range flows {
			for j := range f.perSecond / 100 {
				key := fmt.Sprint(f.token, "-", i, "-", j)
				c := parseChange(key, fmt.Sprintf(f.edits, key))
				s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
				s.SentWith(new(tokenOf(f.token)))
				standby.Take(s, func(err error) {
					switch {
					case err == nil:
						f.confirmed++
						n.acked = append(n.acked, c)
					case errors.Is(err, authority.ErrBusy):
						f.deferred++
					case !errors.Is(err, authority.ErrInvalid):
						f.unknown++
					}
				})
			}
		}
		n.Wake(standby.peer)
		n.Run(10 * time.Millisecond)
	}
	n.Run(5 * time.Second)
}

// F5086. None of them has most of what waits, which used to exempt each from the gate's pace.
func TestSeveralTokensAtTenTimesTheGatesPaceShareFourFifthsOfThat(t *testing.T) {
	long(t)
	const carried, seconds = 500, 8
	n := newNetwork(t, 3)
	n.throttleGate(time.Second / carried)
	var flows []*flow
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		flows = append(flows, &flow{token: name, perSecond: 2 * carried, edits: "replace %s." + name + ".test. 60 TXT x"})
	}
	n.offerFlows(seconds, flows...)
	for _, f := range flows {
		if f.confirmed < carried*seconds/len(flows)*4/5 || f.unknown > 0 {
			t.Errorf("%+v", *f)
		}
	}
}

// F5530. A refusal takes a second or two to become final, which passed for a slow gate.
func TestOneTokensBadChangesGetAnothersNo429(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	bad := &flow{token: "a", perSecond: 1000, edits: "add %[1]s.a.test. 60 TXT x\nadd %[1]s.a.test. 60 CNAME example."}
	good := &flow{token: "b", perSecond: 3000, edits: "replace %s.b.test. 60 TXT x"}
	n.offerFlows(4, bad, good)
	if good.deferred+good.unknown > 0 || bad.confirmed > 0 {
		t.Errorf("%+v beside %+v", *good, *bad)
	}
}
