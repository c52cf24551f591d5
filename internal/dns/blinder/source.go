package blinder

import (
	"context"
	"errors"
	"net/http"
	"os"
	"sync"
	"time"

	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// followSource offers each version of the zone, from the primary or the file, until ctx ends.
func (b *Blinder) followSource(ctx context.Context) error {
	if b.File != "" {
		b.followFile(ctx)
		return nil
	}
	c, a := b.Primary, &localAuthority{blinder: b, zone: snapshot.Empty(), number: 1}
	c.Zone, c.Folder, c.Log = b.Zone, b.folder, b.log
	c.Authority, c.Orders = primary.Authority{Published: a.published, Writer: a}, a
	c.Changes = func(uint64) ([]snapshot.Change, snapshot.Hash, error) {
		return nil, snapshot.Hash{}, errors.ErrUnsupported
	}
	c.Leads = func(context.Context) bool { return true }
	c.Limit = func() snapshot.Limit { return snapshot.MaxLimit }
	follower, err := primary.Open(c)
	if err != nil {
		return err
	}
	b.follower.Store(follower)
	return follower.Run(ctx)
}

// A localAuthority lets a blinder follow its primary by the code of a replica. Its zone is the last version
// that the blinder has taken. It has no history and no orders, so the highest serial is always that zone's.
type localAuthority struct {
	blinder *Blinder

	mu     sync.Mutex
	zone   *snapshot.Snapshot
	number uint64 // rises with each version
}

func (a *localAuthority) published(context.Context) (*snapshot.Snapshot, uint64, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.zone, a.number, nil
}

func (a *localAuthority) SubmitDelta(ctx context.Context, key string, d zone.Delta) (writeapi.Receipt, error) {
	v, err := a.blinder.offer(ctx, d.New)
	if err != nil {
		return writeapi.Receipt{}, err
	}
	if v.refusal != nil {
		return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusUnprocessableEntity, Reason: v.refusal.Error()}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.zone, a.number = v.zone, max(v.number, a.number+1)
	return writeapi.Receipt{Key: key, Number: a.number}, nil
}

// Submit is never called for a writer that has SubmitDelta, nor Wait for one that gives no 409.
func (*localAuthority) Submit(context.Context, string, []snapshot.Edit) (writeapi.Receipt, error) {
	return writeapi.Receipt{}, errors.ErrUnsupported
}

func (*localAuthority) Wait(context.Context, string) (uint64, error) { return 0, errors.ErrUnsupported }

func (*localAuthority) Serial(context.Context) (writeapi.SerialOrder, error) {
	return writeapi.SerialOrder{}, nil
}

func (*localAuthority) NoteSerial(context.Context, writeapi.SerialOrder, writeapi.SerialOrder) error {
	return nil
}

const (
	lookAtFileEvery = 200 * time.Millisecond
	// A file that has failed is read again, since a refusal can depend on the time.
	retryFileAfter = 30 * time.Second
)

// followFile offers the file once it has been the same for two looks, since an editor may be writing it.
func (b *Blinder) followFile(ctx context.Context) {
	var last, read os.FileInfo
	var retryAt time.Time
	for ; ctx.Err() == nil; time.Sleep(lookAtFileEvery) {
		info, _ := os.Stat(b.File) // if it fails, so does the reading
		isSteady := isSameFile(info, last)
		last = info
		isRead := isSameFile(info, read) && (read != nil || !retryAt.IsZero())
		if !isSteady || isRead && (retryAt.IsZero() || time.Now().Before(retryAt)) {
			continue
		}
		read, retryAt = info, time.Time{}
		if !b.offerFile(ctx) {
			retryAt = time.Now().Add(retryFileAfter)
		}
	}
}

func isSameFile(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// offerFile reports whether the file's version was taken.
func (b *Blinder) offerFile(ctx context.Context) bool {
	version, err := zone.LoadVersion(func() (snapshot.Name, error) { return b.Zone, nil }, b.File, true, func(string) {})
	if err == nil && zone.FindApex(version) != b.Zone {
		err = errors.New("the file has another zone than the configuration names")
	}
	if err == nil {
		version, err = zone.Publishable(version, nil)
	}
	b.fileFails.Store(err != nil)
	if err != nil {
		b.log.Error("cannot read the zone's file", "reason", err)
		return false
	}
	v, err := b.offer(ctx, version)
	return err == nil && v.refusal == nil
}
