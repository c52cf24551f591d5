package application

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testnet"
)

var (
	network  = testnet.New(4, 3)
	rosters  = Rosters{InOffice: network.Roster}
	today    = time.Unix(1_800_000_000, 0)
	operator = Operator{"noc@alice.example", "Ålice & Søn", "own"}
)

func newKey(name string) *config.WitnessKey {
	return testnet.Must(config.GenerateWitnessKey(name, "NO"))
}

func member(i int) *config.WitnessKey {
	return &config.WitnessKey{Name: fmt.Sprint("w", i), Country: "NO", Signing: network.Keys[i], Transport: network.TransportKeys[i]}
}

func signed(key *config.WitnessKey, at time.Time, edits ...func(*Application)) Record {
	a := Application{Operator: operator, Time: at.UnixMilli(), Running: true}
	for _, edit := range edits {
		edit(&a)
	}
	return Record{Application: a.SignedBy(key, testnet.Origin)}
}

func always() bool { return true }

func TestABookTakesOnlyPlainSignedApplications(t *testing.T) {
	key := newKey("alice.example")
	altered := signed(key, today)
	altered.Contact = "thief@example"
	// It signs with its own transport key, beside another's signing key and proof of possession.
	copyist := *key
	copyist.Name, copyist.Transport = "copyist.example", newKey("copyist.example").Transport
	copied := signed(&copyist, today)
	copied.Proof = signed(key, today).Proof
	copied.Signature = ed25519.Sign(copyist.Transport, copied.message(testnet.Origin))

	for want, r := range map[string]Record{
		"not signed by":         altered,
		"another log":           {Application: signed(key, today).SignedBy(key, "other.example/log")},
		"have the signing key":  copied,
		"needs --hoster":        signed(key, today, func(a *Application) { a.Hoster = " " }),
		"contact must be one":   signed(key, today, func(a *Application) { a.Contact = "a\x1b[2Jb" }),
		"organisation must be":  signed(key, today, func(a *Application) { a.Organisation = "a\nb" }),
		"hoster must be":        signed(key, today, func(a *Application) { a.Hoster = "a\u202eb" }),
		"of at most 200 bytes":  signed(key, today, func(a *Application) { a.Contact = strings.Repeat("x", MaxText+1) }),
		"that is not printable": signed(key, today, func(a *Application) { a.Trouble = "\t" }),
		"too large":             signed(key, today, func(a *Application) { a.Endorsements = Endorsements{{By: strings.Repeat("x", maxBytes)}} }),
		"date is wrong":         signed(key, today.Add(time.Hour)),
	} {
		var b Book
		if _, err := b.Add(r, rosters, today, always); !strings.Contains(fmt.Sprint(err), want) || !b.IsEmpty() {
			t.Errorf("want %q, have %v", want, err)
		}
	}

	var b Book
	older, newer := signed(key, today.Add(-time.Minute)), signed(key, today, func(a *Application) { a.Contact = "new@alice.example" })
	for i, r := range []Record{older, newer, older} {
		if added, err := b.Add(r, rosters, today, func() bool { return i == 0 }); added != (i < 2) || err != nil {
			t.Errorf("application %d: %v, %v", i, added, err)
		}
	}
	if all := b.All(); len(all) != 1 || all[0].Contact != "new@alice.example" {
		t.Errorf("a replay has left %+v", all)
	}
}

func TestAFloodPushesOutNoWitnessThatRunsOrIsListed(t *testing.T) {
	var b Book
	add := func(key *config.WitnessKey, now time.Time) error {
		_, err := b.Add(signed(key, now), rosters, now, always)
		return err
	}
	alice := newKey("alice.example")
	testnet.Must(0, add(alice, today))
	testnet.Must(0, add(member(0), today))
	for i := range MaxApplicants - 1 {
		testnet.Must(b.put(Record{Application: Application{Line: fmt.Sprint("junk", i), Time: today.UnixMilli()}}, rosters, today))
	}
	if err := add(newKey("bob.example"), today); err != errFull {
		t.Errorf("a full book says %v", err)
	}
	testnet.Must(0, add(member(1), today))

	later := today.Add(time.Hour)
	testnet.Must(0, add(alice, later))
	testnet.Must(0, add(newKey("bob.example"), later))
	if have := len(b.All()); have != MaxApplicants+2 || !b.has(alice.Listing().String()) {
		t.Errorf("the book has %d records", have)
	}

	b.Tidy(rosters, later.Add(keptFor+time.Second))
	if all := b.All(); len(all) != 2 || !all[0].In(network.Roster) || !all[0].WasListed {
		t.Errorf("a week later it has %d records, where only the silent members should be", len(all))
	}
}

func TestEndorsementsLeadOnlyFromAKeyToItsOwnHeirs(t *testing.T) {
	keys := []*config.WitnessKey{newKey("a.example")}
	var form Form
	for i := range MaxEndorsements + 1 {
		keys = append(keys, newKey("a.example"))
		form.Add(Endorse(keys[i], testnet.Origin, keys[i+1].Listing()))
	}
	last := keys[len(keys)-1].Listing()
	for i, key := range keys {
		if got := form.Endorsements.Lead(testnet.Origin, key.Listing(), last); got != (0 < i && i <= MaxEndorsements) {
			t.Errorf("from key %d: %v", i, got)
		}
	}

	stranger := newKey("b.example")
	forged := Endorse(keys[2], testnet.Origin, last)
	forged.By = keys[0].Listing().String()
	for name, e := range map[string]Endorsement{
		"in another log":    Endorse(keys[0], "other.example/log", last),
		"of another name":   Endorse(keys[0], testnet.Origin, stranger.Listing()),
		"with a forged one": forged,
		"cut short":         {By: forged.By, Of: forged.Of, Signature: Base64{1}},
	} {
		all := Endorsements{e}
		if all.Lead(testnet.Origin, keys[0].Listing(), last) || all.Lead(testnet.Origin, keys[0].Listing(), stranger.Listing()) {
			t.Errorf("an endorsement counts %s", name)
		}
	}
}

func FuzzApplication(f *testing.F) {
	f.Add(testnet.Must(json.Marshal(signed(member(0), today, func(a *Application) {
		a.Endorsements = Endorsements{Endorse(member(0), testnet.Origin, member(0).Listing())}
	}))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r Record
		if json.Unmarshal(data, &r) != nil {
			return
		}
		r.Endorsements.Endorsers(testnet.Origin, member(0).Listing())
		if added, _ := new(Book).Add(r, rosters, today, always); added && r.Operator != operator {
			t.Errorf("it takes %+v", r)
		}
	})
}
