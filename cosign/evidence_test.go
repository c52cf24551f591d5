package cosign_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// history returns an honest log's tips from 0 to n.
func history(n int) []*ledger.Tip {
	tips := []*ledger.Tip{ledger.Genesis(small.Roster)}
	for i := range n {
		tips = append(tips, must(tips[i].Next(nil, testlog.Changes(fmt.Sprintf("add n%d. NS ns.example.", i)), nil)))
	}
	return tips
}

func stampOf(tip *ledger.Tip, time int64) *cosign.Stamp {
	s := small.Authority.Stamp(tip.Checkpoint, cosign.LeafHash(tip.Bytes), small.Roster.ID(), time)
	return &s
}

// forged returns tips[n] with its statement edited, and the root that follows.
func forged(tips []*ledger.Tip, n int, edit func(*cosign.Statement)) *ledger.Tip {
	tip, statement := *tips[n], *tips[n].Statement
	edit(&statement)
	tip.Bytes = statement.Bytes()
	tip.Root = tips[n-1].Frontier.Append(cosign.LeafHash(tip.Bytes)).Root()
	return &tip
}

// accusations returns each kind of evidence that can be made of a proposal, by
// a witness whose own log is tips.
func accusations(tips []*ledger.Tip, proposed *ledger.Tip) map[string]*cosign.Evidence {
	n := proposed.Number
	stamp, own, previous := stampOf(proposed, now+1), tips[n], tips[n-1]
	certificate := certificateBy(small, own.Checkpoint, 0, 7)
	all := map[string]*cosign.Evidence{
		"stamps":       cosign.NewTwoStamps(stamp, stampOf(own, now)),
		"mixed":        cosign.NewStampAgainstCertificate(stamp, certificate.Bytes()),
		"certificates": cosign.NewTwoCertificates(certificate, certificateBy(small, proposed.Checkpoint, 3, 10)),
		"fork":         cosign.NewFork(stamp, proposed.Bytes, previous.Frontier, nil, nil),
		"hidden":       cosign.NewHiddenChange(stamp, proposed.Bytes, proposed.Payload(), previous.Bytes, tips[max(n, 2)-2].Frontier, previous.Snapshot),
	}
	all["fork2"] = all["fork"]
	if n > 1 {
		all["fork"] = cosign.NewFork(stamp, proposed.Bytes, previous.Frontier, stampOf(previous, now), nil)
		all["fork2"] = cosign.NewFork(stamp, proposed.Bytes, previous.Frontier, nil, small.Certify(previous.Checkpoint, now).Bytes())
	}
	return all
}

func TestEvidenceShowsExactlyWhatHappened(t *testing.T) {
	tips := history(4)
	conflicts := []string{"stamps", "mixed", "certificates"}
	for n := 1; n <= 4; n++ {
		wrongRoot, junk := *tips[n], forged(tips, n, func(s *cosign.Statement) { s.Changes = cosign.DigestOf([]byte("junk")) })
		wrongRoot.Root[0]++
		junk.Changes = []byte("junk")
		for name, c := range map[string]struct {
			proposed *ledger.Tip
			proved   []string
		}{
			"an honest restamp": {tips[n], nil},
			"equivocation":      {must(tips[n-1].Next(nil, nil, nil)), conflicts},
			"another history":   {forged(tips, n, func(s *cosign.Statement) { s.History[0]++ }), append(conflicts, "fork", "fork2")},
			"another root":      {&wrongRoot, append(conflicts, "fork", "fork2")},
			"a hidden change":   {forged(tips, n, func(s *cosign.Statement) { s.Snapshot[0]++ }), append(conflicts, "hidden")},
			"malformed changes": {junk, append(conflicts, "hidden")},
		} {
			for kind, e := range accusations(tips, c.proposed) {
				e = must(cosign.ParseEvidence(e.Bytes()))
				if err := small.Roster.CheckEvidence(e); (err == nil) != slices.Contains(c.proved, kind) {
					t.Errorf("%s at %d, as %s: %v", name, n, kind, err)
				}
			}
		}
	}
}

// Whatever an accuser puts together from an honest log's parts proves nothing.
func TestHonestAuthorityCannotBeFramed(t *testing.T) {
	tips := history(4)
	invented := must(tips[1].Next(nil, nil, nil))
	impostor := testnet.Generation(2, 1, 1).Authority.Stamp(invented.Checkpoint, cosign.LeafHash(invented.Bytes), small.Roster.ID(), now)
	framings := []*cosign.Evidence{cosign.NewTwoStamps(stampOf(tips[2], now), &impostor)}
	parts := append(tips[1:5:5], invented)
	for _, accused := range tips[1:] {
		stamp := stampOf(accused, now)
		for _, other := range tips[1:] {
			earlier, certificate := stampOf(other, now), small.Certify(other.Checkpoint, now)
			framings = append(framings, cosign.NewTwoStamps(stamp, earlier), cosign.NewStampAgainstCertificate(stamp, certificate.Bytes()),
				cosign.NewTwoCertificates(small.Certify(accused.Checkpoint, now), certificate))
			for _, a := range parts {
				framings = append(framings, cosign.NewFork(stamp, accused.Bytes, a.Frontier, earlier, nil),
					cosign.NewFork(stamp, accused.Bytes, a.Frontier, nil, nil), cosign.NewFork(stamp, a.Bytes, other.Frontier, earlier, nil))
				for _, b := range append(parts, tips[0]) {
					framings = append(framings,
						cosign.NewHiddenChange(stamp, accused.Bytes, other.Payload(), a.Bytes, b.Frontier, a.Snapshot),
						cosign.NewHiddenChange(stamp, accused.Bytes, accused.Payload(), a.Bytes, b.Frontier, other.Snapshot))
				}
			}
		}
	}
	for _, e := range framings {
		if small.Roster.CheckEvidence(e) == nil {
			t.Fatalf("framed by\n%s", e.Bytes())
		}
	}
}

func TestTwoCertificatesNameAtLeast800(t *testing.T) {
	prereq.Long(t)
	skipIfSlow(t)
	other := first
	other.Root[0]++
	e := cosign.NewTwoCertificates(certificateBy(full(), first, 0, 1400), certificateBy(full(), other, 600, 2000))
	names := full().Roster.Names(must(full().Roster.DoubleSigners(e)))
	if len(names) != 800 || names[0] != "w600" || names[799] != "w1399" {
		t.Errorf("named %d witnesses: %v", len(names), names)
	}

	// A false list of signers must not get anyone named.
	padded := certificateBy(full(), other, 601, 2000)
	padded.Aggregate.Signers.Add(0)
	e.Certificates[1] = padded.Bytes()
	refused(t, "a false list", full().Roster.CheckEvidence(e), "not signed by the witnesses")
}

// someEvidence returns files of every kind, some of which hold.
func someEvidence() (files [][]byte) {
	tips := history(3)
	for _, e := range accusations(tips, forged(tips, 3, func(s *cosign.Statement) { s.Snapshot[0]++ })) {
		files = append(files, e.Bytes())
	}
	slices.SortFunc(files, bytes.Compare)
	return files
}

func TestSplitEvidence(t *testing.T) {
	files := someEvidence()
	if got := cosign.SplitEvidence(slices.Concat(files...)); !slices.EqualFunc(got, files, bytes.Equal) {
		t.Errorf("got %q", got)
	}
}

func TestAForkJustAfterAChangeOfKeyTakesBothRosters(t *testing.T) {
	tips, next := history(2), testnet.Generation(2, 3, 2)
	line := []*cosign.Roster{small.Roster, next.Roster}
	accuse := func(tip *ledger.Tip, signers int) *cosign.Evidence {
		stamp := next.Authority.Stamp(tip.Checkpoint, cosign.LeafHash(tip.Bytes), next.Roster.ID(), now)
		return cosign.NewFork(&stamp, tip.Bytes, tips[1].Frontier, nil, certificateBy(small, tips[1].Checkpoint, 0, signers).Bytes())
	}
	fork := forged(tips, 2, func(s *cosign.Statement) { s.History[0]++ })
	if r, err := cosign.Accused(line, must(cosign.ParseEvidence(accuse(fork, 7).Bytes()))); r != next.Roster {
		t.Errorf("a fork: %v", err)
	}
	_, err := cosign.Accused(line[1:], accuse(fork, 7))
	refused(t, "without the old roster", err, "did not sign")
	refused(t, "by the retired key alone", next.Roster.CheckEvidenceAfter(small.Roster, accuse(fork, 6)), "did not sign")
	refused(t, "an honest statement", next.Roster.CheckEvidenceAfter(small.Roster, accuse(tips[2], 7)), "nothing in it is in conflict")
}
