package node

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/store/disk"
)

// openMirror opens the part of dir that belongs to one witness of one log.
func openMirror(dir string, first *cosign.Roster, name string) (*disk.Folder, error) {
	owner := sha256.Sum256(fmt.Append(nil, first.ID(), " ", name))
	folder, err := disk.OpenVolatile(filepath.Join(dir, fmt.Sprintf("%x", owner[:8])))
	if err != nil {
		return nil, fmt.Errorf("the mirror of the signing record needs a folder that it can write (%s names one): %w", config.MirrorVariable, err)
	}
	return folder, nil
}
