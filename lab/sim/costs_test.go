package sim

import (
	"bytes"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

// BenchmarkCosts measures the prices by the byte in costs.go.
func BenchmarkCosts(b *testing.B) {
	measure := func(name string, size int, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/byte")
		})
	}
	var second []byte
	for _, name := range []string{"steady", "harder/busy", "harder/migration", "harder/million", "harder/registry"} {
		s := testnet.Must(scenario.Load("../scenarios/" + name + ".json"))
		zone, _, err := s.FirstZone("")
		if err != nil {
			b.Fatal(err)
		}
		var burst []byte
		second = nil
		for _, change := range scenario.NewTraffic(s, zone).Submissions() {
			if change.Burst {
				burst = change.Bytes()
			} else if change.At < time.Second {
				second = append(second, change.Bytes()...)
			}
		}
		measure("applying/"+s.Name, len(second), func() { zone.Apply(second) })
		if burst != nil {
			var image bytes.Buffer
			zone.WriteTo(&image)
			measure("applying-burst/"+s.Name, len(burst), func() { zone.Apply(burst) })
			measure("loading/"+s.Name, zone.Size(), func() { snapshot.Read(bytes.NewReader(image.Bytes())) })
		}
	}
	measure("hashing", len(second), func() { cosign.DigestOf(second) })
	measure("checking", len(second), func() { snapshot.ChangeIDs(second) })

	folder := testnet.Must(disk.OpenFolder(b.TempDir()))
	defer folder.Close()
	file, at := testnet.Must(folder.Create("file")), int64(0)
	write := func(data []byte) {
		disk.Checksum(data)
		file.WriteAt(data, at)
		at = (at + int64(len(data))) % (1 << 30)
	}
	large := bytes.Repeat(second, 10)
	measure("syncing-little", 1000, func() { write(second[:1000]); file.Sync() })
	measure("syncing-much", len(large), func() { write(large); file.Sync() })
	measure("writing", len(second), func() { write(second) })
}
