package node

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/store/disk"
)

// openMirror opens the part of the mirror's folder that belongs to one witness of one log. It returns nil
// if there is no such folder, or if one that merely lies beside the data has no such part and takes none:
// that may be somebody else's.
func openMirror(c *config.Witness, first *cosign.Roster, name string, log *slog.Logger) (*disk.Folder, error) {
	if dir := c.Mirror(); dir != "" {
		own := partOf(dir, first, name)
		folder, err := disk.OpenVolatile(own)
		if err == nil {
			return folder, nil
		}
		if _, absent := os.Lstat(own); absent == nil || os.Getenv(config.MirrorVariable) != "" {
			return nil, fmt.Errorf("the mirror of the signing record needs a folder that it can write (%s names one): %w", config.MirrorVariable, err)
		}
	}
	log.Info("keeping no mirror of the signing record, so every restore must be declared", "to_keep_one_set", config.MirrorVariable)
	return nil, nil
}

// openReplicaMirror returns nil if no folder is named, or that cannot be used. It holds only evidence that
// the disk has refused, so a replica goes on without it.
func openReplicaMirror(first *cosign.Roster, name string, log *slog.Logger) *disk.Folder {
	dir := os.Getenv(config.MirrorVariable)
	if dir == "" {
		return nil
	}
	folder, err := disk.OpenVolatile(partOf(dir, first, name))
	if err != nil {
		log.Warn("keeping no mirror for evidence that the disk refuses", "because", err)
		return nil
	}
	return folder
}

// partOf returns the part of the mirror's folder that belongs to one node of one log.
func partOf(dir string, first *cosign.Roster, name string) string {
	owner := sha256.Sum256(fmt.Append(nil, first.ID(), " ", name))
	return filepath.Join(dir, fmt.Sprintf("%x", owner[:8]))
}
