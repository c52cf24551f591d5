package witness

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	noticesName, noticesFormat = "notices", "halden-notices/v1"

	// noticesEvery is the least time between two writes of that file, so that liars cannot keep the disk busy.
	noticesEvery = 250 * time.Millisecond

	// needsNothing, as the head in a question, keeps certificates and votes out of the answer.
	needsNothing = math.MaxInt64
)

// notices holds what each peer has announced of its latest incarnation: see incarnation.go.
type notices struct {
	saved noticeFile // as on disk; never changed, but replaced

	waiting []heldQuestion // one for each peer at most; none is answered before it is on disk
	saving  *noticesWrite
	saveAt  time.Time // no write begins before this
}

type heldQuestion struct {
	peer core.Peer
	ask  *wire.AskPending
}

// A noticesWrite belongs to its job until that is done.
type noticesWrite struct {
	job  *disk.Job
	all  noticeFile
	asks []heldQuestion
	err  error
}

type noticeFile map[core.Peer]wire.Notice

func (f *noticeFile) Code(c *wire.Codec) {
	peers := slices.Sorted(maps.Keys(*f))
	wire.List(c, &peers, math.MaxInt, func(peer *core.Peer) {
		c.String((*string)(peer), wire.MaxName)
		n := (*f)[*peer]
		n.Code(c)
		(*f)[*peer] = n
	})
}

func (f noticeFile) sealed() []byte { return disk.Seal(noticesFormat, wire.Marshal(&f)) }

// readNotices returns those on disk. A damaged file has none.
func readNotices(fsys disk.FS) (noticeFile, error) {
	sealed, err := disk.ReadFile(fsys, noticesName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	f := noticeFile{}
	if data, err := disk.Unseal(noticesFormat, sealed); err != nil || wire.Unmarshal(data, &f) != nil {
		clear(f)
	}
	return f, nil
}

// openNotices reads them, and gives the data folder those that only the mirror has.
func (w *Witness) openNotices() (err error) {
	if w.notices.saved, err = readNotices(w.config.FS); err != nil || w.config.Mirror == nil {
		return err
	}
	mirrored, err := readNotices(w.config.Mirror)
	maps.DeleteFunc(mirrored, func(peer core.Peer, n wire.Notice) bool { return n.Number <= w.notices.saved[peer].Number })
	if maps.Copy(w.notices.saved, mirrored); len(mirrored) > 0 {
		w.complain(disk.WriteFile(w.config.FS, noticesName, w.notices.saved.sealed()))
	}
	return mirrorError(err)
}

// isNews reports whether a peer's notice must be written.
func (w *Witness) isNews(peer core.Peer, n *wire.Notice) bool {
	return w.replaces(peer, n, new(w.noticeOf(peer)))
}

// replaces reports whether a peer's notice takes the place of one that is kept, or is zero. Of two with one number the first
// stays, since it is all that tells the second of it. One that the peer's present key has not signed tells it nothing.
func (w *Witness) replaces(peer core.Peer, n, kept *wire.Notice) bool {
	if n.Number > kept.Number {
		return true
	}
	i, listed := w.roster.Index(string(peer))
	return listed && *n != *kept && !w.isSignedBy(&w.roster.Witnesses[i], kept)
}

func (w *Witness) isSignedBy(signer *cosign.Witness, n *wire.Notice) bool {
	return w.env.Work.Verify(signer.TransportKey, n.Message(w.roster.Origin, signer.Name), n.Signature[:])
}

// awaitsDisk reports whether a question has a notice that is news, and then keeps the question for [Witness.saveNotices].
func (w *Witness) awaitsDisk(from core.Peer, m *wire.AskPending) bool {
	if m.Notice.Number == 0 || from.IsReplica() || !w.isNews(from, &m.Notice) {
		return false
	}
	x := &w.notices
	x.waiting = append(slices.DeleteFunc(x.waiting, func(a heldQuestion) bool { return a.peer == from }), heldQuestion{from, m})
	return true
}

// saveNotices writes those that wait, in the background, and then answers. After a failure their senders ask again.
func (w *Witness) saveNotices(now time.Time) time.Time {
	x := &w.notices
	if x.saving == nil && len(x.waiting) > 0 && !now.Before(x.saveAt) {
		s := &noticesWrite{all: maps.Clone(x.saved), asks: x.waiting}
		for _, a := range s.asks {
			if w.isNews(a.peer, &a.ask.Notice) {
				s.all[a.peer] = a.ask.Notice
			}
		}
		data, fsys, mirror := s.all.sealed(), w.config.FS, w.config.Mirror
		s.job = fsys.Background(func() {
			if s.err = disk.WriteFile(fsys, noticesName, data); s.err == nil && mirror != nil {
				s.err = mirrorError(disk.WriteFile(mirror, noticesName, data))
			}
		})
		x.saving, x.waiting, x.saveAt = s, nil, now.Add(noticesEvery)
	}
	if s := x.saving; s != nil && s.job.Done() {
		if x.saving = nil; s.err == nil {
			x.saved = s.all
			for _, a := range s.asks {
				w.answerAskPending(a.peer, a.ask)
			}
		}
		w.complain(s.err)
	}
	if x.saving == nil && len(x.waiting) > 0 {
		return x.saveAt
	}
	return core.Never
}
