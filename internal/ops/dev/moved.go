package dev

import (
	"log/slog"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/migrate"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
)

// acceptMove lets a whole network go on at a new path. Its witnesses would all take their files for a restore, and
// sit out for good. Files that are put back at the old path are a restore, and are left to count as one.
func acceptMove(dir string) error {
	var workers errgroup.Group
	workers.SetLimit(128) // they mostly wait for the disk
	for _, data := range config.MovedWitnesses(dir) {
		workers.Go(func() error {
			folder, err := disk.OpenFolder(data)
			if err != nil {
				return err
			}
			defer folder.Close()
			if err := migrate.Witness(folder, slog.New(slog.DiscardHandler)); err != nil {
				return err
			}
			return witness.AcceptCopy(folder)
		})
	}
	return workers.Wait()
}
