package primary

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// An Authority is where a zone is published.
type Authority struct {
	// Published returns the snapshot of a recent statement and that one's number,
	// or the number 0 while it knows none.
	Published func(context.Context) (*snapshot.Snapshot, uint64, error)
	Writer    Writer
}

// A Writer makes changes, as [writeapi.Client] does.
type Writer interface {
	Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error)
	Wait(ctx context.Context, key string) (number uint64, err error)
}

const inDoubt = "the zone may be published all the same; it is safe to send it again, which will tell: %w"

// Publish makes target the published zone, with one change that holds the
// difference. It returns the number of the statement that published the change,
// or 0 if none was needed. allow may veto the zone that would be replaced.
//
// Two differences from the same snapshot must not both be applied: that would
// cosign a mixture that nobody made, and a replica that wakes from a pause could
// send an old one at any time. So the idempotency key is the root of the snapshot
// that the difference starts from. Of all who start there, the authority takes
// one; the others see that their edits are not in effect, and start again.
func Publish(ctx context.Context, a Authority, target *snapshot.Snapshot, allow func(published *snapshot.Snapshot) error) (uint64, error) {
	base, baseNumber, err := a.after(ctx, 0)
	if err != nil {
		return 0, err
	}
	// A zone that has been here before has used up its key. The number of that
	// use, on which everyone agrees, makes the next key.
	var used uint64
	for base.Root() != target.Root() {
		if err := allow(base); err != nil {
			return 0, err
		}
		edits, key := snapshot.Diff(base, target), fmt.Sprintf("%s%v after %d", writeapi.ZoneKey, base.Root(), used)
		_, err := a.Writer.Submit(ctx, key, edits)
		// A conflict says that another difference from base has the key, now or from an earlier time.
		if refusal, refused := errors.AsType[*writeapi.Refusal](err); refused && refusal.Status != http.StatusConflict {
			return 0, err
		} else if err != nil && !refused {
			return 0, fmt.Errorf(inDoubt, err)
		}
		ours := err == nil
		number, err := a.Writer.Wait(ctx, key)
		if err != nil && !ours {
			return 0, fmt.Errorf("another change from the same zone came first, and this one was not taken; send it again: %w", err)
		} else if err != nil {
			return 0, fmt.Errorf("the zone is acknowledged, and will be published all the same; to wait for that, send it again: %w", err)
		}
		if number <= baseNumber {
			used = number
			continue
		}
		if base, baseNumber, err = a.after(ctx, number); err != nil {
			return 0, fmt.Errorf(inDoubt, err)
		}
		if again, err := zone.Apply(base, edits); err != nil {
			return 0, err
		} else if again.Root() == base.Root() {
			return number, nil
		}
		used = 0
	}
	return 0, nil
}

// after returns a published snapshot, once there is one at or after a number.
func (a Authority) after(ctx context.Context, least uint64) (*snapshot.Snapshot, uint64, error) {
	for {
		s, number, err := a.Published(ctx)
		if err != nil || number >= max(least, 1) {
			return s, number, err
		}
		select {
		case <-ctx.Done():
			return nil, 0, fmt.Errorf("waiting for statement %d: %w", max(least, 1), ctx.Err())
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// CheckSerial returns an error unless DNS servers that hold the published zone
// would take next, whose apex is given, for a newer one.
func CheckSerial(published, next *snapshot.Snapshot, apex snapshot.Name) error {
	if published.Len() == 0 {
		return nil
	}
	was, now := zone.SOA(apex, published.Lookup(apex)), zone.SOA(apex, next.Lookup(apex))
	if was == nil {
		return fmt.Errorf("the published zone is not %v", apex)
	}
	if !zone.Newer(now.Serial, was.Serial) {
		return fmt.Errorf("the zone differs from the published one, but its serial %d is not above %d, so resolvers would ignore it: raise the serial", now.Serial, was.Serial)
	}
	return nil
}
