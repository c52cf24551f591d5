package authority_test

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// meddleWithWitness moves it to another machine, or takes one of its logs back to a few seconds ago, or deletes that. A threshold
// must go on remembering, so no client could show that it has not noticed. The storm asks the witness itself.
func (s *storm) meddleWithWitness(i int) {
	roster := s.keys.Roster
	peer, folder := core.Witness(roster, i), s.folderOf(i)
	if s.forgetful >= len(roster.Witnesses)-roster.Threshold {
		return
	}
	backup := folder.Clone()
	s.finish(s.orderAt(s.replicas, s.toggleToken))
	if r := s.newestLeader(); r != nil && s.oneIn(2) { // for a new promise
		for _, r := range s.replicas {
			s.restart(r, s.upTo(time.Second))
		}
	}
	s.play(3*time.Second, 3)
	s.Kill(peer)

	lost := ""
	if log := anyOf(s, []string{"", "record", "promise", "drafts", "escrow"}); log == "" {
		s.tell("%s moves", peer)
		s.reach("a witness moves")
		s.folders[i] = new(disk.Memory)
		s.must(witness.Import(s.folders[i], testnet.Must(witness.Export(folder))))
	} else if s.putBack(folder, anyOf(s, []*disk.Memory{backup, backup, new(disk.Memory)}), log) {
		s.tell("%s has lost the last of its %s", peer, log)
		s.reach("a witness's files are put back")
		lost = log
	}
	s.runWitness(s.keys, i, s.folders[i])
	if status := s.witnesses[peer].Status(); lost != "" && !status.Forgetful && status.Obstacle != witness.SittingOut {
		s.t.Errorf("%s has lost the last of its %s, and has not noticed", peer, lost)
	}
	s.awaitReadmission(peer)
}

// putBack gives a log the files that it has in a backup, and reports whether they differ. Its mark stays.
func (s *storm) putBack(folder, backup *disk.Memory, log string) (differ bool) {
	for _, name := range slices.DeleteFunc(testnet.Must(folder.List()), func(name string) bool { return !strings.HasPrefix(name, log+".") }) {
		old, err := disk.ReadFile(backup, name)
		differ = differ || !bytes.Equal(bytes.TrimRight(old, "\x00"), bytes.TrimRight(testnet.Must(disk.ReadFile(folder, name)), "\x00"))
		if err != nil {
			s.must(folder.Remove(name))
		} else {
			s.must(disk.WriteFile(folder, name, old))
		}
	}
	s.must(folder.Sync())
	return differ
}
