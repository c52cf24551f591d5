// Package notices keeps what each peer has announced of the latest incarnation of its signing record, so that
// an earlier record which comes back can be shown that. A notice comes in a question, or in a statement: see carried.go.
//
// A [Store] shows no notice, and answers no question that has a new one, before that is on disk.
package notices

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	// FileName is that of the notices, in the data folder and in the mirror.
	FileName = "notices"
	format   = "halden-notices/v1"

	// writeEvery is the least time between two writes of that file, so that liars cannot keep the disk busy.
	writeEvery = 250 * time.Millisecond
)

// Config is what a [Store] needs of its witness.
type Config struct {
	FS     disk.FS
	Mirror disk.FS // or nil

	Signed   iter.Seq2[*cosign.Roster, []seats.Request] // the requests in each vote that has any, with its roster
	Answer   func(core.Peer, *wire.AskPending)          // is given back each question that was held
	Complain func(error)                                // takes the outcome of each write
}

// A Store is a deterministic part of a [core.Machine].
type Store struct {
	env    core.Env
	config Config
	roster *cosign.Roster // in office

	saved File // as on disk; never changed, but replaced

	waiting []heldQuestion // one for each peer at most; none is answered before it is on disk
	saving  *write
	saveAt  time.Time // no write begins before this
}

type heldQuestion struct {
	peer core.Peer
	ask  *wire.AskPending
}

// A write belongs to its job until that is done.
type write struct {
	job  *disk.Job
	all  File
	asks []heldQuestion
	err  error
}

// A File is the latest notice of each peer.
type File map[core.Peer]wire.Notice

func (f *File) Code(c *wire.Codec) {
	peers := slices.Sorted(maps.Keys(*f))
	wire.List(c, &peers, math.MaxInt, func(peer *core.Peer) {
		c.String((*string)(peer), wire.MaxName)
		n := (*f)[*peer]
		n.Code(c)
		(*f)[*peer] = n
	})
}

// Write replaces the notices of a folder.
func (f File) Write(fsys disk.FS) error { return disk.WriteFile(fsys, FileName, f.sealed()) }

func (f File) sealed() []byte { return disk.Seal(format, wire.Marshal(&f)) }

// Read returns those on disk. A damaged file has none.
func Read(fsys disk.FS) (File, error) {
	sealed, err := disk.ReadFile(fsys, FileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	f := File{}
	if data, err := disk.Unseal(format, sealed); err != nil || wire.Unmarshal(data, &f) != nil {
		clear(f)
	}
	return f, nil
}

// Open reads the notices, and gives the data folder those that only the mirror has. The store then waits for [Store.SetRoster].
func Open(env core.Env, config Config) (*Store, error) {
	saved, err := Read(config.FS)
	x := &Store{env: env, config: config, saved: saved}
	if err != nil || config.Mirror == nil {
		return x, err
	}
	mirrored, err := Read(config.Mirror)
	maps.DeleteFunc(mirrored, func(peer core.Peer, n wire.Notice) bool { return n.Number <= saved[peer].Number })
	maps.Copy(saved, mirrored)
	if len(mirrored) > 0 {
		config.Complain(saved.Write(config.FS))
	}
	return x, mirrorError(err)
}

func mirrorError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the mirror of the signing record: %w", err)
}

// SetRoster is for a roster that has taken office.
func (x *Store) SetRoster(roster *cosign.Roster) { x.roster = roster }

// Filed returns the notices that are in the file.
func (x *Store) Filed() File { return x.saved }

// IsSignedBy reports whether a notice is that witness's.
func (x *Store) IsSignedBy(signer *cosign.Witness, n *wire.Notice) bool {
	return x.env.Work.Verify(signer.TransportKey, n.Message(x.roster.Origin, signer.Name), n.Signature[:])
}

// isNews reports whether a peer's notice must be written.
func (x *Store) isNews(peer core.Peer, n *wire.Notice) bool {
	return x.replaces(peer, n, new(x.Of(peer)))
}

// replaces reports whether a peer's notice takes the place of one that is kept, or is zero. Of two with one number the first
// stays, since it is all that tells the second of it. One that the peer's present key has not signed tells it nothing.
func (x *Store) replaces(peer core.Peer, n, kept *wire.Notice) bool {
	if n.Number > kept.Number {
		return true
	}
	i, listed := x.roster.Index(string(peer))
	return listed && *n != *kept && !x.IsSignedBy(&x.roster.Witnesses[i], kept)
}

// Hold reports whether a question has a notice that is news, and then keeps the question for [Store.Wake].
func (x *Store) Hold(from core.Peer, m *wire.AskPending) bool {
	if m.Notice.Number == 0 || from.IsReplica() || !x.isNews(from, &m.Notice) {
		return false
	}
	x.waiting = append(slices.DeleteFunc(x.waiting, func(a heldQuestion) bool { return a.peer == from }), heldQuestion{from, m})
	return true
}

// Wake writes those that wait, in the background, and then answers. After a failure their senders ask again.
func (x *Store) Wake(now time.Time) time.Time {
	if x.saving == nil && len(x.waiting) > 0 && !now.Before(x.saveAt) {
		s := &write{all: maps.Clone(x.saved), asks: x.waiting}
		for _, a := range s.asks {
			if x.isNews(a.peer, &a.ask.Notice) {
				s.all[a.peer] = a.ask.Notice
			}
		}
		data := s.all.sealed()
		fsys := x.config.FS
		mirror := x.config.Mirror
		s.job = fsys.Background(func() {
			s.err = disk.WriteFile(fsys, FileName, data)
			if s.err == nil && mirror != nil {
				s.err = mirrorError(disk.WriteFile(mirror, FileName, data))
			}
		})
		x.saving = s
		x.waiting = nil
		x.saveAt = now.Add(writeEvery)
	}
	if s := x.saving; s != nil && s.job.Done() {
		x.saving = nil
		if s.err == nil {
			x.saved = s.all
			for _, a := range s.asks {
				x.config.Answer(a.peer, a.ask)
			}
		}
		x.config.Complain(s.err)
	}
	if x.saving == nil && len(x.waiting) > 0 {
		return x.saveAt
	}
	return core.Never
}
