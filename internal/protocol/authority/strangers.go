package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	removedFile   = "removed"
	removedFormat = "halden-removed/v1"

	// strangersAfter is how long a replica must be without a leader before it hears
	// one that it does not list. An election or a restart is over in half of that.
	strangersAfter = 2 * time.Second
)

// removals is a replica's memory of those that have been taken out. It has a file of its own,
// since the replicated log forgets them, and may itself be dropped.
type removals struct {
	listed  []core.Peer // all that the log has listed since the last removal was noted
	removed []core.Peer // those that it listed once, and did not when it was last current
	unsaved bool        // the file differs from removed
	failure error       // of its last write
}

// hears reports whether a replica's message counts. The transport lets in any replica
// for which the authority's key has vouched, also one that has been removed since, and
// Raft believes whoever claims to lead. So a removed one is heard again only when a listed
// one follows it, or it has the key and either the log lists it or, after 2 s without a leader, the
// configuration does and it is ahead with other members: each shows that it was added back. But a replica that has been away may not
// know who has joined. So it hears a stranger that has the authority's key, once those that it
// lists have given it no leader. With no other voter to ask, it takes a removed one for such a stranger.
// Nor may it know who has left: see [Replica.stillBelongs].
func (r *Replica) hears(from core.Peer, m wire.Message) bool {
	_, raft := m.(*wire.Raft)
	_, keepalive := m.(*wire.Keepalive)
	removed, unled := slices.Contains(r.removals.removed, from), r.log.Leader() == ""
	switch {
	case from == r.log.Leader():
		return r.stillBelongs(from, m)
	case (raft || keepalive || unled) && !r.log.CaughtUp() && slices.Contains(r.newcomers(), from):
		return !removed && r.stillBelongs(from, m) || removed && r.admitsStranger(from)
	case removed && len(r.log.Members()) > 0 && !r.log.Alone():
		back := slices.Contains(r.log.Others(), from) ||
			slices.Contains(r.config.Replicas, from) && r.unledFor() >= strangersAfter && r.log.AheadWithOthers(from, m, time.Unix(0, r.state.Tick))
		return r.log.Followed(from) || back && r.hasKey(from)
	case !removed && (slices.Contains(r.others, from) || slices.Contains(r.log.Others(), from)):
		return r.stillBelongs(from, m)
	case raft && r.log.Followed(from):
		return true
	}
	return (r.unledFor() >= strangersAfter || (keepalive || unled) && r.log.Alone()) && r.admitsStranger(from)
}

// admitsStranger asks for the authority's key, and keeps a sole voter listening meanwhile.
func (r *Replica) admitsStranger(from core.Peer) bool {
	r.log.ListenLonger()
	return r.hasKey(from)
}

// newcomers returns the replicas that the configuration lists, and the log does not. If the disk is
// old, they have joined since. Those that were removed are left out, unless no other voter could
// tell this replica that they were added back.
func (r *Replica) newcomers() []core.Peer {
	others := r.log.Others()
	return slices.DeleteFunc(slices.Clone(r.config.Replicas), func(p core.Peer) bool {
		return p == r.env.Self || slices.Contains(others, p) || slices.Contains(r.removals.removed, p) && !r.log.Alone()
	})
}

func (r *Replica) unledFor() time.Duration {
	if r.leaderless.IsZero() {
		return 0
	}
	return r.env.Clock.Now().Sub(r.leaderless)
}

func (r *Replica) noteLeaderless() {
	if r.log.Leader() != "" {
		r.leaderless = time.Time{}
	} else if r.leaderless.IsZero() {
		r.leaderless = r.now
	}
}

// noteRemovals remembers who has left the list, and forgets who is back on it.
func (r *Replica) noteRemovals() {
	m := &r.removals
	if len(r.log.Members()) == 0 {
		return // the list is only the configuration's
	}
	m.listed = union(m.listed, r.others)
	if r.log.CaughtUp() && r.log.Leader() != "" {
		removed := slices.DeleteFunc(union(m.removed, m.listed), func(p core.Peer) bool { return slices.Contains(r.others, p) })
		m.unsaved = m.unsaved || !slices.Equal(removed, m.removed)
		// A proof from before a removal does not show that the replica is back.
		maps.DeleteFunc(r.challenges, func(p core.Peer, _ *challenge) bool {
			return slices.Contains(removed, p) && !slices.Contains(m.removed, p)
		})
		m.listed, m.removed = r.others, removed
	}
	// The log goes first, or after a restart it might need a vote that this replica will not hear.
	if m.unsaved && r.log.Sync() {
		var text []byte
		for _, p := range m.removed {
			text = fmt.Appendln(text, p)
		}
		m.failure = disk.WriteFile(r.config.FS, removedFile, disk.Seal(removedFormat, text))
		m.unsaved = m.failure != nil
	}
}

func (r *Replica) loadRemovals() error {
	data, err := disk.ReadFile(r.config.FS, removedFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		data, err = disk.Unseal(removedFormat, data)
	}
	if errors.Is(err, disk.ErrCorrupt) {
		r.env.Log.Warn("the list of removed replicas is damaged, and is forgotten", "error", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("the file %s: %w", removedFile, err)
	}
	for line := range strings.Lines(string(data)) {
		r.removals.removed = append(r.removals.removed, core.Peer(strings.TrimSuffix(line, "\n")))
	}
	return nil
}

func union(a, b []core.Peer) []core.Peer {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
