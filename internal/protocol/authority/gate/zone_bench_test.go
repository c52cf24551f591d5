package gate

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	labsigner "halden.example/halden/lab/signer"
	"halden.example/halden/snapshot"
)

// BenchmarkAFirstZone examines 200,000 delegations, of which 60% have a DS record.
func BenchmarkAFirstZone(b *testing.B) {
	var text strings.Builder
	text.WriteString(". 60 SOA a. b. 1 1800 900 604800 60\n. 60 NS a.\n")
	for i := range 200_000 {
		fmt.Fprintf(&text, "d%d. 60 NS ns1.h%d.example.\nd%[1]d. 60 NS ns2.h%[2]d.example.\n", i, i%2000)
		if i%5 < 3 {
			fmt.Fprintf(&text, "d%d. 60 DS 1 13 2 %064x\n", i, i)
		}
	}
	signed := labsigner.Sign(labsigner.NSEC3, 1, testnet.Must(zone.Load(strings.NewReader(text.String()), "test")))
	change := signed.AsChange([16]byte{})
	empty := state{snapshot: zone.EmptyFor(snapshot.MaxSize), now: time.Now()}
	b.ReportAllocs()
	for b.Loop() {
		if x := empty.examine(core.Work{}, Policy{}.ForWholeZones(), change, false); x.err != nil {
			b.Fatal(x.err)
		}
	}
}
