package primary

import (
	"context"

	"halden.example/halden/snapshot"
)

// Fetch transfers the whole zone from one of c's servers, for an operator who is to publish it by hand.
func Fetch(ctx context.Context, c Config, address string) (*snapshot.Snapshot, error) {
	version, _, err := remote{c, address}.transfer(ctx, nil, nil)
	return version, err
}
