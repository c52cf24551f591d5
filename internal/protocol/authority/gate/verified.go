package gate

import (
	"bytes"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A replica keeps the root of the last large zone that its watch has verified. If it starts with that very zone, it
// makes the indexes and checks no signature. A release that holds signatures to new rules must name another format.
const verifiedFile, verifiedFormat = "verified", "halden-verified/v1"

func wasVerified(fs disk.FS, root snapshot.Hash) bool {
	sealed, _ := disk.ReadFile(fs, verifiedFile)
	return bytes.Equal(sealed, disk.Seal(verifiedFormat, root[:]))
}

// keepVerified neither syncs nor fails. A file that is lost, torn or old only costs the next start some time.
func keepVerified(fs disk.FS, root snapshot.Hash) {
	if f, err := fs.Create(verifiedFile); err == nil {
		defer f.Close()
		_, _ = f.WriteAt(disk.Seal(verifiedFormat, root[:]), 0)
	}
}
