package authority_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// manyEdits are the shortest way to be over the bounds of a log that states no limit. They have no effect.
func manyEdits(key string) snapshot.Change {
	return snapshot.Change{ID: snapshot.ChangeID(key), Edits: slices.Repeat([]snapshot.Edit{{Op: snapshot.Remove, Name: "\x00"}}, snapshot.MaxEdits+1)}
}

// outcome sends a forced change until it is published or refused.
func (n *network) outcome(c snapshot.Change) (err error) {
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, true))
	for range 20 {
		if err = n.call(n.leader(), func(done func(error)) { n.leader().Take(s, done) }); !errors.Is(err, authority.ErrUnavailable) {
			break
		}
	}
	return err
}

func (n *network) wantLimit(want snapshot.Limit) {
	n.t.Helper()
	n.publishes(2, 10*time.Second)
	if got := n.leader().Ledger().Head().Statement.Limit; got != want {
		n.t.Fatalf("the log states the limit %d, want %d", got, want)
	}
}

func TestALogKeepsItsBoundsUntilItsOperatorRaisesTheLimit(t *testing.T) {
	long(t)
	n := newNetwork(t, 1)
	n.unaudited = true
	if err := n.outcome(manyEdits("early")); !errors.Is(err, authority.ErrInvalid) || !strings.Contains(err.Error(), "zone_limit_mib") {
		t.Fatalf("got %v, want a refusal that names the setting", err)
	}
	n.wantLimit(0)
	restart := func(limit snapshot.Limit) {
		n.config.Limit = limit
		n.kill(n.replicas...)
		n.start(n.replicas...)
		n.publishes(10, time.Minute)
	}
	restart(1 << 30)
	n.wantLimit(1 << 30)
	restart(0)
	n.must(n.outcome(manyEdits("late")))
	n.wantLimit(1 << 30)
}

func TestAFirstZoneBringsTheLimitThatItNeeds(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.config.Zone, n.unaudited = nil, true })
	n.wantLimit(0)
	n.must(n.outcome(manyEdits("first")))
	n.wantLimit(snapshot.MaxSize)
}

func TestAFirstZoneFromAFileDoesToo(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) {
		n.unaudited, n.config.Zone = true, func() ([]byte, error) {
			edits := slices.Repeat([]byte{byte(snapshot.Remove), 0, 0, 0}, snapshot.MaxEdits+1)
			return append(binary.AppendUvarint(make([]byte, 16), snapshot.MaxEdits+1), edits...), nil
		}
	})
	n.wantLimit(snapshot.MaxSize)
}
