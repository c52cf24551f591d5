package witness

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// A stamp or a certificate that conflicts with the published log is evidence beside the log's own certificate
// of that number, and catching up leaves most of those for later. This file keeps the one until the other has come.
// If it does not come, a later certificate takes its place.

const (
	rivalsName, rivalsFormat = "rivals", "halden-rivals/v1"
	maxSuspects              = 2 * maxCandidates

	// awaitCertificate is how long a rival waits for the plainer evidence, which is the certificate of its own number.
	awaitCertificate = 5 * time.Second
)

// A suspect is half of some evidence: one stamp, or one certificate, that the authority has signed, of a number
// that the head has passed. Nothing has yet shown that it is of the published log.
type suspect struct {
	half  *cosign.Evidence
	root  cosign.Hash // that it claims
	rival bool        // the published log has another. A jump leaves that unknown for a while
	since time.Time   // when that was found, or zero if before the start
}

type suspects struct {
	all     []*suspect // oldest first
	unsaved bool       // the rivals are not those on disk. Until they are, the record drops no vote
}

func suspectStamp(s *cosign.Stamp) *suspect {
	return &suspect{half: &cosign.Evidence{Kind: cosign.StampAgainstCertificate, Number: s.Number, Stamps: []cosign.Stamp{*s}}, root: s.Root}
}

func suspectCertificate(c cosign.Checkpoint, data []byte) *suspect {
	return &suspect{half: &cosign.Evidence{Kind: cosign.TwoCertificates, Number: c.Number, Certificates: [][]byte{data}}, root: c.Root}
}

// judgePassed holds a genuine stamp, of a number that the head has passed, against the published log.
func (w *Witness) judgePassed(s *cosign.Stamp) { w.keepSuspect(suspectStamp(s)) }

// keepSuspect keeps s unless it can be judged now. The first rivals are proof enough, so later ones give way.
func (w *Witness) keepSuspect(s *suspect) {
	x := &w.suspects
	if slices.ContainsFunc(x.all, func(o *suspect) bool {
		return o.half.Number == s.half.Number && o.half.Kind == s.half.Kind && (o.rival || o.root == s.root)
	}) || w.judge(s) {
		return
	}
	if x.all = append(x.all, s); len(x.all) > maxSuspects {
		i := slices.IndexFunc(x.all, func(o *suspect) bool { return !o.rival && w.record.voted[o.half.Number] == nil })
		if i < 0 {
			i = maxSuspects / 2
		}
		x.all = slices.Delete(x.all, i, i+1)
	}
}

// judge reports whether s is of the published log, or has become evidence. If not, it asks for what is missing.
func (w *Witness) judge(s *suspect) bool {
	number := s.half.Number
	root, known := w.rootAt(number)
	if number == 0 || known && root == s.root {
		return true
	}
	if certificate, err := w.ledger.CertificateAt(number); err == nil {
		if own, err := cosign.PeekCheckpoint(certificate); err == nil && own.Root != s.root {
			whole := *s.half
			whole.Certificates = append([][]byte{certificate}, whole.Certificates...)
			w.keepEvidence(&whole)
		}
		w.suspects.unsaved = w.suspects.unsaved || s.rival
		return true
	}
	if known && !s.rival {
		s.rival, s.since, w.suspects.unsaved = true, w.env.Clock.Now(), true
		w.env.Log.Warn("the authority has signed a rival of the published log: looking for the certificate that proves it", "number", number)
	}
	if known {
		w.catchup.Want(number)
	}
	if s.rival && w.env.Clock.Now().Sub(s.since) >= awaitCertificate {
		w.proveByLater(s.half)
	}
	return false
}

// proveByLater holds a rival against the last certificate of its number's roster: the head's, or a handover's.
func (w *Witness) proveByLater(half *cosign.Evidence) {
	roster, later := w.rosterAt(half.Number), w.head.Number
	if !w.evidence.wants(charge{roster.Authority, cosign.StampAgainstCertificate}, half.Number) {
		return
	}
	if handover, err := w.ledger.Handover(roster.Generation + 1); err == nil {
		later = handover
	}
	certificate, noCertificate := w.ledger.CertificateAt(later)
	log, noFrontier := w.ledger.FrontierAt(half.Number)
	hashes, noProof := w.ledger.ProveTree(later, half.Number)
	if errors.Join(noCertificate, noFrontier, noProof) != nil {
		return // until catching up has brought them
	}
	var proof []byte
	for _, h := range hashes {
		proof = append(proof, h[:]...)
	}
	w.keepEvidence(half.AgainstLater(certificate, log, proof))
}

// tendSuspects judges them again, and saves the rivals.
func (w *Witness) tendSuspects() {
	x := &w.suspects
	if x.all = slices.DeleteFunc(x.all, w.judge); !x.unsaved {
		return
	}
	var text []byte
	for _, s := range x.all {
		if s.rival {
			text = append(text, s.half.Bytes()...)
		}
	}
	err := disk.WriteFile(w.config.FS, rivalsName, disk.Seal(rivalsFormat, text))
	x.unsaved = err != nil
	w.complain(err)
}

// showRival shows one to a peer, which may have the published statement's stamp where nobody has a certificate.
func (w *Witness) showRival(peer core.Peer) {
	rivals := slices.DeleteFunc(slices.Clone(w.suspects.all), func(s *suspect) bool { return !s.rival })
	if len(rivals) == 0 {
		return
	}
	if half := rivals[w.env.Rand.IntN(len(rivals))].half; len(half.Stamps) > 0 {
		w.show(peer, &half.Stamps[0])
	} else {
		w.env.Net.Send(&wire.Published{Certificate: half.Certificates[0]}, peer)
	}
}

// readRivals returns those on disk. A damaged file has none.
func readRivals(fsys disk.FS) (rivals []*suspect, err error) {
	sealed, err := disk.ReadFile(fsys, rivalsName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	text, _ := disk.Unseal(rivalsFormat, sealed)
	for _, file := range cosign.SplitEvidence(text) {
		switch half, err := cosign.ParseEvidence(file); {
		case err != nil:
		case len(half.Stamps) > 0:
			rivals = append(rivals, &suspect{half: half, root: half.Stamps[0].Root, rival: true})
		case len(half.Certificates) > 0:
			c, _ := cosign.PeekCheckpoint(half.Certificates[0]) // it was valid when it was saved
			rivals = append(rivals, &suspect{half: half, root: c.Root, rival: true})
		}
	}
	return rivals, nil
}
