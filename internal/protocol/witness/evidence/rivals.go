package evidence

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// A stamp or a certificate that conflicts with the published log is evidence beside the log's own certificate
// of that number, and catching up leaves most of those for later. This file keeps the one until the other has come.
// If it does not come, a later certificate takes its place.

const (
	rivalsName, rivalsFormat = "rivals", "halden-rivals/v1"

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
	unsaved bool       // the rivals are not those on disk
}

// JudgePassed holds a genuine stamp, of a number that the head has passed, against the published log.
func (k *Collector) JudgePassed(s *cosign.Stamp) {
	half := &cosign.Evidence{Kind: cosign.StampAgainstCertificate, Number: s.Number, Stamps: []cosign.Stamp{*s}}
	k.keepSuspect(&suspect{half: half, root: s.Root})
}

// JudgeCertificate does the same for a verified certificate.
func (k *Collector) JudgeCertificate(c *cosign.Certificate) {
	half := &cosign.Evidence{Kind: cosign.TwoCertificates, Number: c.Number, Certificates: [][]byte{c.Bytes()}}
	k.keepSuspect(&suspect{half: half, root: c.Root})
}

// keepSuspect keeps s unless it can be judged now. The first rivals are proof enough, so later ones give way.
func (k *Collector) keepSuspect(s *suspect) {
	x := &k.suspects
	if slices.ContainsFunc(x.all, func(o *suspect) bool {
		return o.half.Number == s.half.Number && o.half.Kind == s.half.Kind && (o.rival || o.root == s.root)
	}) || k.judge(s) {
		return
	}
	x.all = append(x.all, s)
	if len(x.all) > k.config.MaxSuspects {
		i := slices.IndexFunc(x.all, func(o *suspect) bool { return !o.rival && k.config.Vote(o.half.Number) == nil })
		if i < 0 {
			i = k.config.MaxSuspects / 2
		}
		x.all = slices.Delete(x.all, i, i+1)
	}
}

// judge reports whether s is of the published log, or has become evidence. If not, it asks for what is missing.
func (k *Collector) judge(s *suspect) bool {
	number := s.half.Number
	root, known := k.config.RootAt(number)
	if number == 0 || known && root == s.root {
		return true
	}
	if certificate, err := k.config.Ledger.CertificateAt(number); err == nil {
		if own, err := cosign.PeekCheckpoint(certificate); err == nil && own.Root != s.root {
			whole := *s.half
			whole.Certificates = append([][]byte{certificate}, whole.Certificates...)
			k.Keep(&whole)
		}
		k.suspects.unsaved = k.suspects.unsaved || s.rival
		return true
	}
	if known && !s.rival {
		s.rival = true
		s.since = k.env.Clock.Now()
		k.suspects.unsaved = true
		k.env.Log.Warn("the authority has signed a rival of the published log: looking for the certificate that proves it", "number", number)
	}
	if known {
		k.config.Want(number)
	}
	if s.rival && k.env.Clock.Now().Sub(s.since) >= awaitCertificate {
		k.proveByLater(s.half)
	}
	return false
}

// proveByLater holds a rival against the last certificate of its number's roster: the head's, or a handover's.
func (k *Collector) proveByLater(half *cosign.Evidence) {
	roster, later := k.config.RosterAt(half.Number), k.head.Number
	if !k.Wants(roster, cosign.StampAgainstCertificate, half.Number) {
		return
	}
	if handover, err := k.config.Ledger.Handover(roster.Generation + 1); err == nil {
		later = handover
	}
	certificate, noCertificate := k.config.Ledger.CertificateAt(later)
	log, noFrontier := k.config.Ledger.FrontierAt(half.Number)
	hashes, noProof := k.config.Ledger.ProveTree(later, half.Number)
	if errors.Join(noCertificate, noFrontier, noProof) != nil {
		return // until catching up has brought them
	}
	var proof []byte
	for _, h := range hashes {
		proof = append(proof, h[:]...)
	}
	k.Keep(half.AgainstLater(certificate, log, proof))
}

// TendSuspects judges the suspects again, and saves the rivals.
func (k *Collector) TendSuspects() error {
	k.check()
	x := &k.suspects
	x.all = slices.DeleteFunc(x.all, k.judge)
	if !x.unsaved {
		return nil
	}
	var text []byte
	for _, s := range x.all {
		if s.rival {
			text = append(text, s.half.Bytes()...)
		}
	}
	err := disk.WriteFile(k.config.FS, rivalsName, disk.Seal(rivalsFormat, text))
	x.unsaved = err != nil
	return err
}

// RivalsAreSaved reports whether the rivals are on disk. Until they are, the record must drop no vote.
func (k *Collector) RivalsAreSaved() bool { return !k.suspects.unsaved }

// DrawRival returns a rival at random, as evidence with one stamp or one certificate. It returns nil if there is none.
func (k *Collector) DrawRival() *cosign.Evidence {
	rivals := slices.DeleteFunc(slices.Clone(k.suspects.all), func(s *suspect) bool { return !s.rival })
	if len(rivals) == 0 {
		return nil
	}
	return rivals[k.env.Rand.IntN(len(rivals))].half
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
