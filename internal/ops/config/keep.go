package config

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"halden.example/halden/internal/store/ledger"
)

// Keep limits the history that a node holds. By default a replica holds all, and so does a witness until its
// disk fills up, when it thins old history to its share (journal/a-share-of-the-history.md). With a limit it keeps no share.
//
// A limit bounds a disk that otherwise grows by 453 bytes for each empty statement, and by every change. It is off
// because what is pruned must then come from an archive, and is gone if nobody keeps it. Set one if the disk would
// fill and another node keeps everything. See journal/disks-that-do-not-fill.md.
type Keep struct {
	Days float64 `toml:"days,omitzero"`
	GB   float64 `toml:"gb,omitzero"`
	// Archive is the URL of a node that keeps more, or of a cache before one. Readers
	// of older statements are sent there, and a leader asks it for the full certificates that no replica has.
	Archive string `toml:"archive"`
}

// Limits returns k as the ledger takes it.
func (k Keep) Limits() ledger.Limits {
	return ledger.Limits{Age: time.Duration(k.Days * float64(24*time.Hour)), Bytes: int64(k.GB * 1e9)}
}

func (k Keep) check() error {
	switch u, err := url.Parse(k.Archive); {
	case k == Keep{}:
	case !(0 <= k.Days && k.Days <= 36500 && 0 <= k.GB && k.GB <= 1e9) || k.Limits() == ledger.Limits{} && k.Days+k.GB > 0:
		return errors.New("keep needs a positive number as days or as gb; to keep everything, leave it out")
	case err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.RawQuery+u.Fragment != "" || u.User != nil:
		return fmt.Errorf("keep.archive is %q: set it to the URL of a node that keeps everything, such as https://log.example", k.Archive)
	}
	return nil
}
