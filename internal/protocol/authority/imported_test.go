package authority_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/migrate"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// The tests of package e2e import the folders that earlier releases have really written.

// writeRaftLog gives a replica the log of version 6, with changes that a leader of that term has taken.
func (n *network) writeRaftLog(r *replica, term uint64, changes ...snapshot.Change) {
	numbers := func(data []byte, all ...uint64) []byte {
		for _, v := range all {
			data = binary.AppendUvarint(data, v)
		}
		return data
	}
	record := numbers(nil, term, 1<<62, 0, 1, uint64(len(changes)))
	for _, c := range changes {
		data := snapshot.AppendChange(nil, c)
		f := intake.FingerprintOf(data)
		entry := slices.Concat([]byte{1}, f.ID[:], f.Sum[:], numbers(nil, uint64(len(data))), data, numbers(nil, 0, 0, 0, 0))
		record = append(numbers(record, term, 0, uint64(len(entry))), entry...)
	}
	log, _, err := disk.OpenLog(r.disk, "raft", 32<<10)
	n.must(err)
	n.must(log.Rewrite(disk.Seal("halden-raft/v1", make([]byte, 6)), record))
}

// A leader that was cut off has a change which the next never had. It could undo one that was sent later.
func TestOnlyTheNewestFoldersWaitingChangesAreImported(t *testing.T) {
	t.Parallel()
	for behind := range 3 {
		var stale, waiting snapshot.Change
		n := newSeeded(t, 1, 3, func(n *network) {
			stale, waiting = n.change("a"), n.change("b")
			n.config.Zone = func() ([]byte, error) { return nil, nil }
			for i, r := range n.replicas {
				if i == behind {
					n.writeRaftLog(r, 1, stale)
				} else {
					n.writeRaftLog(r, 2, waiting)
				}
			}
		})
		n.expect(waiting, nil)
		if n.awaitPublished(waiting, 5*time.Second); n.numberOf(stale) != 0 {
			t.Errorf("replica %d was behind, and its change is published", behind)
		}
	}
}

func TestOnlyAnImportedFolderCanOverruleTheEscrow(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Converter = migrate.FromFolder })
	n.must(n.addToken("alice"))
	old := n.backUpAll()
	n.must(n.revoke("alice"))
	n.restoreAll(old)
	n.recovers()
	n.hasTokens()
}
