package cosign_test

import (
	"bytes"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"halden.example/halden/cosign"
)

// oneSpelling checks that what was accepted is written again exactly as it came.
func oneSpelling(t *testing.T, in, out []byte) {
	if !bytes.Equal(in, out) {
		t.Fatalf("accepted %q, which is written as %q", in, out)
	}
}

func FuzzRoster(f *testing.F) {
	f.Add(cosign.FormatRoster("o", 1, small.Roster.Authority, 2, small.Roster.Listings()[:2]))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := cosign.PeekRoster(data); err == nil {
			oneSpelling(t, data, cosign.FormatRoster(r.Origin, r.Generation, r.Authority, r.Threshold, r.Listings()))
		}
		if r, err := cosign.ParseRoster(data); err == nil {
			must(cosign.LoadRoster(data, r.Checked()))
		}
	})
}

func FuzzChecked(f *testing.F) {
	f.Add(small.Roster.Checked())
	f.Fuzz(func(t *testing.T, checked []byte) {
		if _, err := cosign.LoadRoster(small.Roster.Bytes(), checked); err == nil {
			oneSpelling(t, checked, small.Roster.Checked())
		}
	})
}

func FuzzListingAndKeys(f *testing.F) {
	f.Add(small.Roster.Listings()[0].String())
	f.Add(small.Authority.Secret())
	f.Add(string(small.Keys[0].Bytes()))
	f.Fuzz(func(t *testing.T, text string) {
		if l, err := cosign.ParseListing(text); err == nil {
			oneSpelling(t, []byte(text), []byte(l.String()))
		}
		if k, err := cosign.ParseSecretKey([]byte(text)); err == nil {
			oneSpelling(t, []byte(text), k.Bytes())
		}
		if k, err := cosign.ParseAuthorityKey(text); err == nil {
			must(note.NewVerifier(k.Verifier()))
		}
	})
}

func FuzzStatement(f *testing.F) {
	f.Add(fullStatement.Bytes())
	f.Add(history(1)[1].Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := cosign.ParseStatement(data); err == nil {
			oneSpelling(t, data, s.Bytes())
		}
	})
}

func FuzzCertificate(f *testing.F) {
	good := small.Certify(first, now).Bytes()
	verifiers := note.VerifierList(must(note.NewVerifier(small.Roster.Authority)))
	f.Add(good)
	f.Add(replaced(good, "\n\n", "\n\n— someone.example AAAAAAAA\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := small.Roster.OpenCertificate(data)
		if err != nil {
			return
		}
		if !bytes.Equal(c.Bytes(), good) {
			t.Fatalf("accepted a forgery: %q", data)
		}
		// Package note has a limit of 100 signatures, which its format does not.
		if _, err := note.Open(data, verifiers); err != nil && bytes.Count(data, []byte("\n")) < 100 {
			t.Fatalf("accepted %q, which is not a signed note: %v", data, err)
		}
	})
}

func FuzzEvidence(f *testing.F) {
	for _, file := range someEvidence() {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		oneSpelling(t, data, bytes.Join(cosign.SplitEvidence(data), nil))
		if e, err := cosign.ParseEvidence(data); err == nil {
			oneSpelling(t, data, e.Bytes())
			if small.Roster.CheckEvidence(e) == nil && e.Number != 3 {
				t.Fatalf("%v, though the authority cheated only at 3", e)
			}
		}
	})
}

func FuzzExcerpt(f *testing.F) {
	tips := history(4)
	certificate := small.Certify(tips[4].Checkpoint, now)
	f.Add(excerptOf(tips[0], tips[1:]...).Bytes())
	f.Add(excerptOf(tips[3], tips[4]).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		x, err := cosign.ParseExcerpt(data)
		if err != nil {
			return
		}
		oneSpelling(t, data, x.Bytes())
		leaves, _ := x.Leaves(certificate)
		for _, leaf := range leaves {
			if leaf.Checkpoint != tips[leaf.Number].Checkpoint {
				t.Fatalf("accepted a false statement %d", leaf.Number)
			}
		}
	})
}
