package scenario

import (
	"os"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

func TestRegistryZone(t *testing.T) {
	s := mustParse(t, `"changes": {"delegations": 5000}`)
	for _, data := range []string{"", sharedData} {
		if _, err := os.Stat(data); data != "" && err != nil {
			prereq.Missing(t, "the names are not in ../shared/data")
		}
		z, source, err := s.FirstZone(data)
		if err != nil {
			t.Fatal(err)
		}
		testnet.Must(zone.Apex(z))
		// Two or three servers of 30 bytes, and 0.6 of a DS record of 40.
		if each := z.Size() / z.Len(); z.Len() != 5002 || each < 100 || each > 130 {
			t.Errorf("%s has %d names of %d bytes each", source, z.Len(), each)
		}
		if again, _, _ := s.FirstZone(data); again.Root() != z.Root() {
			t.Error("one seed gave two zones")
		}
	}
}

func TestTrafficStaysInsideItsZone(t *testing.T) {
	dir := t.TempDir()
	text := "$ORIGIN gov.\n@ 60 SOA a.ns h 1 2 3 4 5\n@ 60 NS a.ns\nnasa 60 NS ns.example.\n"
	if err := os.WriteFile(dir+"/gov.zone", []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	s := mustParse(t, `"changes": {"zone": "gov.zone", "per_s": 5, "bursts": [{"at_s": 1, "delegations": 9}]}`)
	z, _, err := s.FirstZone(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, submission := range NewTraffic(s, z).Submissions() {
		for _, e := range submission.Edits {
			if !e.Name.Within("\x03gov\x00") {
				t.Fatalf("%s edits %v", submission.Key, e.Name)
			}
		}
	}
}
