// Package testprivate makes private logs and their oracles for tests.
package testprivate

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"halden.example/halden/internal/dns/oracle"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// Secret returns the same secret for the same number.
func Secret(number byte) *private.Secret { return private.NewSecret([32]byte{number}) }

// Head returns the head of a zone's private log, with a key that was announced long ago.
func Head(clear *snapshot.Snapshot, key *private.Secret) private.Head {
	serial, _ := zone.SerialOf(clear)
	return private.Head{Zone: zone.FindApex(clear), Serial: serial, Key: private.DatedKey{Key: key.Key(), Announced: time.Unix(1e9, 0).UTC()}}
}

// Blind returns the snapshot of a zone's private log.
func Blind(t testing.TB, clear *snapshot.Snapshot, key *private.Secret) *snapshot.Snapshot {
	return BlindAs(t, clear, Head(clear, key), key)
}

// BlindAs is [Blind] with any head, and with entries under each of the keys.
func BlindAs(t testing.TB, clear *snapshot.Snapshot, head private.Head, keys ...*private.Secret) *snapshot.Snapshot {
	t.Helper()
	logApex := private.LogApex(head.Zone)
	edits := []snapshot.Edit{{Op: snapshot.Add, Name: logApex, Records: head.Records()}}
	tree := private.NewTree(head.Zone)
	for _, name := range tree.Move(clear) {
		node, _ := tree.Node(name)
		for _, key := range keys {
			pass := key.Pass(name)
			edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: pass.Label(logApex), Records: []snapshot.Record{pass.Seal(node)}})
		}
	}
	blinded, err := zone.Apply(snapshot.Empty(), edits)
	if err != nil {
		t.Fatal(err)
	}
	return blinded
}

// Handler returns an oracle for some keys, which limits nobody's rate.
func Handler(keys ...*private.Secret) http.Handler {
	return oracle.New(oracle.Options{Secrets: func() []*private.Secret { return keys }})
}

// Oracle runs [Handler] until the test ends, and returns its URL.
func Oracle(t testing.TB, keys ...*private.Secret) string {
	server := httptest.NewServer(Handler(keys...))
	t.Cleanup(server.Close)
	return server.URL
}

// Mutate returns the next version of the zone "test.", with a few random edits among so few
// names that delegations, glue, wildcards and DNAME records often come to lie above one another.
func Mutate(s *snapshot.Snapshot, random *rand.Rand) *snapshot.Snapshot {
	for range 1 + random.IntN(3) {
		name := "test."
		for range 1 + random.IntN(3) {
			name = []string{"a.", "b.", "*."}[random.IntN(3)] + name
		}
		s = testzone.Edit(s, fmt.Sprintf([]string{
			"remove %[1]s",
			"remove %[1]s NS",
			"replace %s 60 NS ns%d.example.",
			"replace %s 60 A 192.0.2.%d",
			"replace %s 60 TXT %d",
			"replace %s 60 DNAME d%d.example.",
			"remove %[1]s DNAME",
		}[random.IntN(7)], name, random.IntN(3)))
	}
	return testzone.Edit(s, "advance test.")
}
