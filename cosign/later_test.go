package cosign_test

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
)

// Every stamp or certificate is tried with every frontier, certificate and proof.
func TestALaterCertificateProvesOnlyARival(t *testing.T) {
	tips := history(5)
	rival := must(tips[2].Next(nil, nil, nil))
	var stored []tlog.Hash
	tree := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	for _, later := range tips[1:] {
		size := int64(later.Number)
		stored = append(stored, must(tlog.StoredHashes(size-1, later.Bytes, tree))...)
		certificate := small.Certify(later.Checkpoint, now).Bytes()
		for _, accused := range append(tips[1:], rival) {
			for _, half := range []*cosign.Evidence{
				{Number: accused.Number, Stamps: []cosign.Stamp{*stampOf(accused, now)}},
				{Number: accused.Number, Certificates: [][]byte{small.Certify(accused.Checkpoint, now).Bytes()}},
			} {
				for _, log := range append(tips, rival) {
					for from := int64(1); from < size && later.Number != accused.Number; from++ {
						var proof []byte
						for _, h := range must(tlog.ProveTree(size, from, tree)) {
							proof = append(proof, h[:]...)
						}
						file := half.AgainstLater(certificate, log.Frontier, proof).Bytes()
						if err := small.Roster.CheckEvidence(must(cosign.ParseEvidence(file))); (err == nil) != (accused == rival && log == tips[3] && from == 3) {
							t.Fatalf("got %v for\n%s", err, file)
						}
					}
				}
			}
		}
	}
}

func TestTrimmingTakesOffJustThePadding(t *testing.T) {
	tips, junk := history(3), []byte("junk")
	for n := 1; n <= 3; n++ {
		for kind, e := range accusations(tips, forged(tips, n, func(s *cosign.Statement) { s.Snapshot[0]++ })) {
			padded := *e
			if padded.Statements = append(padded.Statements, junk, junk)[:2]; e.Kind != cosign.HiddenChange {
				padded.Payload, padded.Proof = junk, junk
			}
			padded.Certificates = nil
			for _, c := range e.Certificates {
				padded.Certificates = append(padded.Certificates, slices.Concat(c, []byte("— stranger AAAAAAAAAAAA\n")))
			}
			if got := small.Roster.TrimEvidence(nil, &padded).Bytes(); !bytes.Equal(got, e.Bytes()) {
				t.Errorf("%s at %d becomes\n%s", kind, n, got)
			}
		}
	}
}

func TestEvidenceHoldsWhenAFalseCosignatureIsTrimmedOff(t *testing.T) {
	tips := history(1)
	certificate := small.Certify(tips[1].Checkpoint, now).Bytes()
	cut := len(certificate) - 41
	padded := slices.Concat(certificate[:cut], bytes.Repeat([]byte("AAAA"), 10_000), certificate[cut:])
	e := cosign.NewStampAgainstCertificate(stampOf(must(tips[0].Next(nil, nil, nil)), now), padded)
	trimmed := small.Roster.TrimEvidence(nil, e)
	if before, after := small.Roster.CheckEvidence(e), small.Roster.CheckEvidence(trimmed); before != nil || after != nil || len(trimmed.Bytes()) > 1000 {
		t.Errorf("got %v and %v, with %d bytes", before, after, len(trimmed.Bytes()))
	}
}
