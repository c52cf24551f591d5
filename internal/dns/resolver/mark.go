package resolver

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
)

// markFile is the client's place in the log.
const markFile = "mark"

// openClient takes a mark for lost if that alone is damaged, but never so that an answer could go back. A whole copy
// has its record of what it has offered. A light resolver fails until every head before the lost one is stale.
func (r *Resolver) openClient(config client.Config) (*client.Client, error) {
	c, err := client.New(config)
	if _, unread := errors.AsType[*fs.PathError](err); unread || !errors.Is(err, client.ErrDamagedStore) || errors.Is(err, cosign.ErrOtherRoster) {
		return c, err
	}
	trial := config
	trial.Store = withoutMark{config.Store}
	file, unseen := os.Stat(filepath.Join(r.config.Data, markFile))
	if _, also := client.New(trial); also != nil || unseen != nil {
		return nil, err
	}
	_, whole := config.Store.(*client.HeldStore)
	if stale := file.ModTime().Add(config.MaxAge + 2*cosign.Freshness); !whole && time.Now().Before(stale) {
		return nil, fmt.Errorf("the file %q in %s is damaged, so a server could turn the log back: start again after %s",
			markFile, r.config.Data, stale.Add(time.Second).Format(time.RFC3339))
	}
	r.config.Log.Warn("the stored place in the log is damaged, so it is fetched again")
	if err := r.folder.Remove(markFile); err != nil {
		return nil, err
	}
	return client.New(config)
}

type withoutMark struct{ client.Store }

func (s withoutMark) Load(name string) ([]byte, error) {
	if name == markFile {
		return nil, fs.ErrNotExist
	}
	return s.Store.Load(name)
}
