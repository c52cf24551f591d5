package primary

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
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

// A deltaWriter needs no list of a change's edits, as [writeapi.Primary] does not.
type deltaWriter interface {
	SubmitDelta(ctx context.Context, key string, d zone.Delta) (writeapi.Receipt, error)
}

var _ deltaWriter = writeapi.Primary{}

func (a Authority) submit(ctx context.Context, key string, d zone.Delta) (writeapi.Receipt, error) {
	if w, ok := a.Writer.(deltaWriter); ok {
		return w.SubmitDelta(ctx, key, d)
	}
	return a.Writer.Submit(ctx, key, d.Edits())
}

const (
	inDoubt   = "the zone may be published all the same; it is safe to send it again, which will tell: %w"
	overtaken = "another change came first, and this zone was not taken; send it again, with a longer --timeout: %w"
)

// Publish makes target the published zone, with one change that holds the
// difference. It returns the number of the statement that published the change,
// or 0 if none was needed. allow may veto the zone that would be replaced.
func Publish(ctx context.Context, a Authority, target *snapshot.Snapshot, allow func(published *snapshot.Snapshot) error) (uint64, error) {
	apex, limited := zone.FindApex(target), false
	plan := func(published *snapshot.Snapshot, _ uint64) (*zone.Delta, error) {
		if published.Root() == target.Root() {
			return nil, nil
		}
		if err := allow(published); err != nil {
			return nil, err
		}
		d := &zone.Delta{Old: published, New: target}
		atApex := snapshot.Difference{Name: apex, Old: published.Lookup(apex), New: target.Lookup(apex)}
		same := slices.EqualFunc(atApex.Old, atApex.New, snapshot.Record.Equal)
		if serials, _, _ := serialsOf(atApex.Edits(), apex); (same || serials == nil) && apex != "" && !limited {
			d.Then = append(d.Then, soaEdit(target, apex, serialOf(target, apex))) // a whole zone takes its serial, even if that stays
		}
		return d, nil
	}
	number, err := a.change(ctx, plan)
	if refusal, refused := errors.AsType[*writeapi.Refusal](err); refused && refusal.Status == http.StatusForbidden {
		limited = true // a token for some names may not write the SOA record
		return a.change(ctx, plan)
	}
	return number, err
}

// change submits the edits that plan makes for the published zone, if it makes any, and returns their statement's number.
//
// A difference must be applied to the snapshot that it was made from: to any other, it would cosign
// a mixture that nobody made. So the idempotency key names that snapshot's root, and the gate
// refuses the change if the zone has moved on, or is about to. Then plan is asked again.
func (a Authority) change(ctx context.Context, plan func(published *snapshot.Snapshot, number uint64) (*zone.Delta, error)) (uint64, error) {
	base, baseNumber, err := a.after(ctx, 0)
	if err != nil {
		return 0, err
	}
	// A zone that has been here before has used up its key. The number of that
	// use, on which everyone agrees, makes the next key.
	var used uint64
	for {
		delta, err := plan(base, baseNumber)
		if err != nil || delta == nil {
			return 0, err
		}
		key := keyOf(base, used)
		receipt, err := a.submit(ctx, key, *delta)
		number, ours := receipt.Number, err == nil
		switch refusal, refused := errors.AsType[*writeapi.Refusal](err); {
		case ours:
		case !refused:
			return 0, fmt.Errorf(inDoubt, err)
		case refusal.Status == http.StatusConflict: // another difference from base has the key, now or from an earlier time
			if number, err = a.Writer.Wait(ctx, key); err != nil {
				return 0, fmt.Errorf(overtaken, err)
			}
		case refusal.Status == http.StatusPreconditionFailed:
			number = baseNumber + 1
		default:
			return 0, err
		}
		if number <= baseNumber {
			used = number
			continue
		} else if ours {
			return number, nil
		}
		old := base.Root()
		if base, baseNumber, err = a.after(ctx, number); err != nil {
			return 0, fmt.Errorf(overtaken, err)
		}
		if used = 0; base.Root() == old {
			used = baseNumber // the old key stays refused
		}
	}
}

func keyOf(base *snapshot.Snapshot, used uint64) string {
	return fmt.Sprintf("%s%v after %d", writeapi.ZoneKey, base.Root(), used)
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
