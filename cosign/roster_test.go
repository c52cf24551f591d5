package cosign_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

// edited returns small's roster as a later generation, after edit has had its way.
func edited(generation uint64, edit func(l []cosign.Listing)) []byte {
	listings := small.Roster.Listings()
	edit(listings)
	return cosign.FormatRoster(testnet.Origin, generation, small.Roster.Authority, 7, listings)
}

// onCurve decodes a point, which need not be in its subgroup, or returns nil.
func onCurve[Point any](data []byte) *Point {
	point := new(Point)
	if curve.NewDecoder(bytes.NewReader(data), curve.NoSubgroupChecks()).Decode(point) != nil {
		return nil
	}
	return point
}

// offSubgroup returns a point that is on a curve but, as nearly all are, outside
// its subgroup.
func offSubgroup[Point any](size int) []byte {
	point := make([]byte, size)
	for point[0] = 0x80; point[size-1] == 0 || onCurve[Point](point) == nil; {
		point[size-1]++
	}
	return point
}

func TestBadKeysAreRefused(t *testing.T) {
	outside := offSubgroup[curve.G2Affine](96)
	for name, c := range map[string]struct {
		edit   func(l []cosign.Listing)
		reason string
	}{
		"identity":            {func(l []cosign.Listing) { l[3].Key, l[3].Proof = cosign.PublicKey{0xc0}, cosign.Signature{0xc0} }, "w3: its key is not"},
		"outside subgroup":    {func(l []cosign.Listing) { l[3].Key = cosign.PublicKey(outside) }, "w3: its key is not"},
		"not a point":         {func(l []cosign.Listing) { l[3].Key = cosign.PublicKey{} }, "w3: its key is not"},
		"another's proof":     {func(l []cosign.Listing) { l[3].Proof = l[4].Proof }, "w3: its proof"},
		"proofs that cancel":  {func(l []cosign.Listing) { l[3].Proof, l[4].Proof = l[4].Proof, l[3].Proof }, "w3: its proof"},
		"signature for proof": {func(l []cosign.Listing) { l[3].Proof = small.Keys[3].Sign(l[3].Key[:]) }, "w3: its proof"},
		"repeated key":        {func(l []cosign.Listing) { l[3].Key, l[3].Proof = l[2].Key, l[2].Proof }, "w3 repeats a key of w2"},
		"repeated transport":  {func(l []cosign.Listing) { l[3].TransportKey = l[2].TransportKey }, "w3 repeats a key of w2"},
		"authority's key":     {func(l []cosign.Listing) { l[3].TransportKey = small.Roster.AuthorityKey() }, "of the authority"},
		"repeated name":       {func(l []cosign.Listing) { l[3].Name = "w2" }, "w2 repeats"},
		"long name":           {func(l []cosign.Listing) { l[3].Name = strings.Repeat("a", 64) }, "1 to 63"},
		// With this key, the sum of all keys would be w9's own.
		"rogue": {func(l []cosign.Listing) {
			sum := onCurve[curve.G2Affine](l[9].Key[:])
			for _, other := range l[:9] {
				sum.Sub(sum, onCurve[curve.G2Affine](other.Key[:]))
			}
			l[9].Key = sum.Bytes()
		}, "w9: its proof"},
	} {
		_, err := cosign.ParseRoster(edited(1, c.edit))
		refused(t, name, err, c.reason)
		_, err = small.Roster.ParseSuccessor(edited(2, c.edit))
		refused(t, name+" in a successor", err, c.reason)
	}
}

func TestMalformedRostersAreRefused(t *testing.T) {
	good := small.Roster.Bytes()
	for _, c := range [][3]string{
		{"/v1", "/v2", "line 1"},
		{"origin ", "origin  ", "line 2"},
		{"example/test\n", "example+test\n", "plus signs"},
		{"generation 1", "generation 0", "line 3"},
		{"generation 1", "generation 01", "leading zeros"},
		{"generation 1", "generation +1", "line 3"},
		{"authority halden", "authority other", "verifier key"},
		{"threshold 7", "threshold 5", "more than half"},
		{"threshold 7", "threshold 11", "not more than all"},
		{"threshold 7\n", "threshold 7 \n", "line 5"},
		{"threshold 7\n", "threshold 7\n\n", "line 6"},
		{"w1 NO", "w_1 NO", "a-z"},
		{"w1 NO", "w1 no", "ISO 3166"},
		{"w1 NO", "w1 NOR", "ISO 3166"},
		{"=\nwitness w1", "=\r\nwitness w1", "base64"},
		{"=\nwitness w1", "\nwitness w1", "base64"},
		{"=\nwitness w1", "= more\nwitness w1", "line 6"},
	} {
		_, err := cosign.ParseRoster(replaced(good, c[0], c[1]))
		refused(t, c[1], err, c[2])
	}
	_, err := cosign.ParseRoster(good[:len(good)-1])
	refused(t, "no last newline", err, "newline")
	_, err = cosign.ParseRoster(make([]byte, cosign.MaxRoster+1))
	refused(t, "oversized", err, "limit")
}

func TestLoadRoster(t *testing.T) {
	data, checked := small.Roster.Bytes(), small.Roster.Checked()
	loaded := must(cosign.LoadRoster(data, checked))
	if i, ok := loaded.Index("w4"); !ok || i != 4 || loaded.Key(4) != small.Keys[4].PublicKey() || !bytes.Equal(loaded.Checked(), checked) {
		t.Error("the loaded roster differs")
	}
	if _, err := loaded.OpenCertificate(certificateBy(small, first, 1, 10).Bytes()); err != nil {
		t.Error(err)
	}
	_, err := cosign.LoadRoster(replaced(data, "threshold 7", "threshold 6"), checked)
	refused(t, "another roster's record", err, "check the roster again")
	for i := range checked {
		damaged := slices.Clone(checked)
		damaged[i] ^= 1
		_, err := cosign.LoadRoster(data, damaged)
		refused(t, "damaged", err, "check the roster again")
	}
}

func TestPeekedRosterAcceptsNothing(t *testing.T) {
	peeked := must(cosign.PeekRoster(small.Roster.Bytes()))
	_, err := peeked.OpenCertificate(small.Certify(first, now).Bytes())
	refused(t, "certificate", err, "never checked")
}

func TestHandover(t *testing.T) {
	// One witness is given a new key, and the others' keys are not checked again.
	stranger := testnet.Generation(2, 10, 7)
	data := edited(2, func(l []cosign.Listing) { l[0] = stranger.Roster.Listings()[0] })
	h := small.Approve(must(cosign.PeekRoster(data)))
	next := must(small.Roster.OpenHandover(h, data))
	if !bytes.Equal(next.Checked(), must(cosign.ParseRoster(data)).Checked()) {
		t.Error("the successor's keys are not those of its file")
	}

	puppets := stranger.Roster
	message := cosign.ApprovalMessage(small.Roster.ID(), puppets.ID())
	for name, approvals := range map[string]cosign.Aggregate{
		"by nobody":                 {Signers: cosign.NewSet(10), Signature: cosign.Signature{0xc0}},
		"by too few":                small.Sign(message, 0, 6),
		"by the puppets themselves": stranger.Sign(message, 0, 10),
		"of another roster":         h.Approvals,
	} {
		_, err := small.Roster.OpenHandover(&cosign.Handover{Roster: puppets.ID(), Approvals: approvals}, puppets.Bytes())
		refused(t, "approvals "+name, err, "not approved")
	}
	_, err := small.Roster.OpenHandover(h, puppets.Bytes())
	refused(t, "another file", err, "not the one")
	_, err = small.Roster.ParseSuccessor(edited(3, func([]cosign.Listing) {}))
	refused(t, "a generation skipped", err, "must be generation 2")
	_, err = small.Roster.ParseSuccessor(replaced(data, "origin halden", "origin other"))
	refused(t, "another log", err, "must be generation 2 of halden")
}

func TestAVettedSuccessorIsNotCheckedAgain(t *testing.T) {
	old, fresh := testnet.New(10, 7), testnet.Generation(2, 10, 7)
	v := must(old.Roster.VetSuccessor(fresh.Roster.Bytes()))
	if next := must(v.Continue(9)); next != nil {
		t.Fatal("the roster came with a key unchecked")
	}
	next := must(v.Continue(1))
	if !bytes.Equal(next.Checked(), fresh.Roster.Checked()) {
		t.Error("its keys differ from those that ParseRoster finds")
	}
	if must(old.Roster.OpenHandover(old.Approve(next), fresh.Roster.Bytes())) != next {
		t.Error("the handover checked it again")
	}

	bad := replaced(fresh.Roster.Bytes(), fresh.Roster.Listings()[9].String(), cosign.Listing{
		Witness: fresh.Roster.Witnesses[9], Key: fresh.Roster.Key(9), Proof: old.Keys[9].ProvePossession(),
	}.String())
	v = must(old.Roster.VetSuccessor(bad))
	must(v.Continue(9))
	for range 2 {
		_, err := v.Continue(1)
		refused(t, "a bad last proof", err, "w9: its proof")
	}
	_, err := old.Roster.ParseSuccessor(bad)
	refused(t, "a roster whose vetting failed", err, "w9: its proof")
}

func TestSecretsSurviveTheirEncoding(t *testing.T) {
	if must(cosign.ParseAuthorityKey(small.Authority.Secret())).Verifier() != small.Roster.Authority {
		t.Error("the authority's key changed")
	}
	_, err := cosign.ParseAuthorityKey(small.Roster.Authority)
	refused(t, "a public key", err, "PRIVATE+KEY")
	for _, bad := range [][]byte{nil, make([]byte, 32), bytes.Repeat([]byte{0xff}, 32)} {
		_, err := cosign.ParseSecretKey(bad)
		refused(t, "a bad signing key", err, "32 bytes")
	}
}

func BenchmarkRoster(b *testing.B) {
	data, checked := full().Roster.Bytes(), full().Roster.Checked()
	b.Run("parse", func(b *testing.B) {
		for b.Loop() {
			must(cosign.ParseRoster(data))
		}
	})
	b.Run("load", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			must(cosign.LoadRoster(data, checked))
		}
	})
}
