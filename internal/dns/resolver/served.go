package resolver

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const (
	servedFile   = "served"
	servedFormat = "halden-resolver-served/v1"
)

// served is what the DNS servers may hold, from this process or an earlier one.
//
// A DNS server knows its copy only by a serial, and the authority may use one serial
// for two zones: by a rollback, by a wrap, or by not raising it. The difference from
// the wrong one of the two would leave the server with a zone that nobody cosigned.
// So every serial is put on disk before it is offered, and IXFR starts only from one
// that has been offered for a single snapshot.
//
// An old disk lacks the latest serials. So after every start, transfers are whole until
// each server has had one in place of the difference that it asked for, unless the mirror vouches for the disk: see resume.go.
type served struct {
	folder disk.FS
	log    *slog.Logger

	mu      sync.Mutex
	servers uint32 // how many DNS servers take transfers; at least 1
	servedState
	renewing snapshot.Hash // the last snapshot that this process sent whole in answer to IXFR
	renewed  uint32        // how often it did so; it stays once it is as many as the servers
}

// servedState is the part that is on disk.
type servedState struct {
	// Offered is the newest snapshot that was offered, with the first statement at which
	// it was. No earlier one is offered again.
	Offered stated
	// Spent holds every serial that was ever offered.
	Spent serials
	// Known is set once all the servers have taken one snapshot from this folder.
	Known bool

	// Highest is the highest serial that a server may hold, if Sent.Number is not 0.
	// Such a server takes no zone with a serial that is not newer.
	Highest uint32
	// Sent is the snapshot that went out under it. Its root is zero if a second one has
	// gone out since without a newer serial, so that the servers may hold either.
	Sent stated
	// Transfers counts the transfers of Sent that were completed.
	Transfers uint32
	// Current is a time, in Unix milliseconds, at which what all the servers have taken
	// was the log's newest snapshot. In a new folder it is that of the first offer.
	Current int64
}

// stated is a snapshot, and a statement that names it.
type stated struct {
	Number uint64
	Root   snapshot.Hash
}

// openServed reads the file. Without it, an earlier process may have offered any
// statement up to mark.
func openServed(folder disk.FS, servers int, mark uint64, log *slog.Logger) *served {
	s := &served{folder: folder, log: log, servers: uint32(max(servers, 1))}
	data, err := disk.ReadFile(folder, servedFile)
	if err == nil {
		data, err = disk.Unseal(servedFormat, data)
	}
	if err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &s.servedState)
	}
	if err != nil || int(s.Spent.Count) > len(s.Spent.Spans) {
		if mark > 0 || !errors.Is(err, fs.ErrNotExist) {
			log.Warn("there is no record of what the DNS servers hold: restart them, so that they fetch the zone afresh", "reason", err)
		}
		s.servedState = servedState{Offered: stated{Number: mark}}
	}
	return s
}

// expect has the servers counted anew.
func (s *served) expect(count func() int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.servers = uint32(max(count(), 1))
	s.renewed = min(s.renewed, s.servers)
	next := s.servedState
	next.Known = next.Known || next.Transfers >= s.servers
	s.record(next)
}

func (s *served) write(state servedState) error {
	data, _ := binary.Append(nil, binary.BigEndian, state) // cannot fail: its size is fixed
	return disk.WriteFile(s.folder, servedFile, disk.Seal(servedFormat, data))
}

func (s *served) state() servedState {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.servedState
}

// offer records that v is about to take the place of old, which may be nil and
// otherwise has another snapshot. It reports whether v's serial is new. After an
// error, v must not be offered.
func (s *served) offer(old, v *version) (unspent bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.servedState
	if next.Offered.Root == v.snapshot.Root() {
		return false, nil // an earlier process did
	}
	next.Offered = v.stated()
	next.Spent.add(v.soa.Serial)
	if old != nil {
		next.Current = s.currentAt(old).UnixMilli()
	} else if next.Current == 0 {
		next.Current = v.time.UnixMilli()
	}
	if err := s.write(next); err != nil {
		return false, err
	}
	unspent, s.servedState = !s.Spent.has(v.soa.Serial), next
	return unspent, nil
}

// begin records that a server is about to be sent v.
func (s *served) begin(v *version) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.servedState
	switch {
	case v.snapshot.Root() == next.Sent.Root, v.Number < next.Sent.Number:
	case next.Sent.Number == 0, zone.Newer(v.soa.Serial, next.Highest):
		next.Highest, next.Sent, next.Transfers = v.soa.Serial, v.stated(), 0
	default:
		next.Sent, next.Transfers = stated{Number: v.Number}, 0
	}
	s.record(next)
}

// end sends the last message of a transfer of v, and records the transfer unless that fails. The
// record goes first, so that whoever has the message finds it, but nobody sees it before the outcome.
func (s *served) end(v *version, incremental bool, send func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.servedState
	s.record(s.afterTransfer(v, incremental))
	if send() != nil {
		s.record(before)
	} else if incremental && s.renewed < s.servers {
		if s.renewing != v.snapshot.Root() {
			s.renewing, s.renewed = v.snapshot.Root(), 0
		}
		s.renewed++
	}
}

// afterTransfer returns the state once a server has been sent all of v. One that asked for IXFR has
// shown that it held an older serial; AXFR may have been asked for by anyone, such as dig.
func (s *served) afterTransfer(v *version, incremental bool) servedState {
	next := s.servedState
	if incremental && next.Sent == (stated{Number: next.Sent.Number}) && v.Number >= next.Sent.Number {
		next.Highest, next.Sent = v.soa.Serial, v.stated()
	}
	if v.snapshot.Root() != next.Sent.Root {
		return next
	}
	if next.Transfers = min(next.Transfers+1, s.servers); next.Transfers == s.servers {
		next.Known, next.Current = true, max(next.Current, v.time.UnixMilli())
	}
	return next
}

// allRenewed reports whether every server holds what this process has sent it.
func (s *served) allRenewed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.renewed == s.servers
}

// renewAll is for when every server is known to hold what this folder has recorded.
func (s *served) renewAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.renewed = s.servers
}

// record needs s.mu. It goes on if the disk fails, for a DNS server without a zone is worse
// off than one whose copy is misjudged after a restart.
func (s *served) record(next servedState) {
	if next == s.servedState {
		return
	}
	s.servedState = next
	if err := s.write(next); err != nil {
		s.log.Error("cannot record a transfer", "reason", err)
	}
}

// judge returns when the DNS servers' copy was last the newest, given that v is. It
// also reports whether a server may hold a serial that keeps it from taking v.
func (s *served) judge(v *version) (current time.Time, stuck bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.currentAt(v), s.Sent.Number != 0 && s.Sent.Root != v.snapshot.Root() && !zone.Newer(v.soa.Serial, s.Highest)
}

// taken reports whether v has been transferred as often as there are servers.
func (s *served) taken(v *version) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isTaken(v)
}

func (s *served) isTaken(v *version) bool {
	return s.Sent.Root == v.snapshot.Root() && s.Transfers >= s.servers
}

func (s *served) currentAt(v *version) time.Time {
	if s.isTaken(v) {
		return v.time
	}
	return time.UnixMilli(s.Current)
}
