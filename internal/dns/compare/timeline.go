package compare

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A timeline has what the log did to some names around the time at which they were asked for.
type timeline struct {
	client   *client.Client
	past     func(snapshot.Name, uint64) ([]snapshot.Record, bool) // may be nil
	tracks   map[snapshot.Name]*track
	follower *client.Follower
	from     time.Time // earlier edits do not count
	stalled  bool      // the log did not get as far as it should have
}

// A track is one name's.
type track struct {
	since    uint64    // the statement that has its first version
	asOf     time.Time // its stamp
	versions []version // all from then on
	edited   []uint16  // the types that edits have named since the timeline's from, but for the signer's own. 0 is all
}

type version struct {
	records []snapshot.Record
	until   time.Time // zero for the present one
}

// stallLimit is how long the log may take to pass a time, once that has come.
const stallLimit = 15 * time.Second

// track begins a name's track with the earliest proof that shows it.
func (t *timeline) track(name snapshot.Name, p *client.Proof) {
	records, shown := p.Lookup(name)
	known := t.tracks[name]
	if shown && (known == nil || p.Head.Number < known.since) {
		t.tracks[name] = &track{since: p.Head.Number, asOf: p.Head.Time(), versions: []version{{records: records}}}
	}
}

// begin goes back from a head to a statement that was stamped before t.from.
func (t *timeline) begin(ctx context.Context, head *client.Entry) error {
	first, stamp := head.Number, head.Time()
	for step := uint64(max(stamp.Sub(t.from).Seconds(), 0)) + 1; first > 1 && stamp.After(t.from); step *= 2 {
		first -= min(step, first-1)
		e, err := t.client.Statement(ctx, first)
		if err != nil {
			return fmt.Errorf("fetching statement %d: %w", first, err)
		}
		if e.Certificate.Number != e.Number { // it is from before the pinned roster
			break
		}
		stamp = e.Time()
	}
	t.follower = t.client.FollowFrom(first)
	t.recall(first, stamp)
	return nil
}

// recall has the tracks begin at a statement, as far as t.past knows it.
func (t *timeline) recall(number uint64, stamp time.Time) {
	if t.past == nil || !stamp.Before(t.from) {
		return
	}
	for name, known := range t.tracks {
		if known.since <= number {
			continue
		}
		records, ok := t.past(name, number)
		if ok {
			t.tracks[name] = &track{since: number, asOf: stamp, versions: []version{{records: records}}}
		}
	}
}

// readPast reads until the log has passed a time, or enough says that no more is needed.
func (t *timeline) readPast(ctx context.Context, until time.Time, enough func() bool) error {
	waiting, cancel := context.WithDeadline(ctx, until.Add(stallLimit))
	defer cancel()
	for !enough() {
		e, err := t.follower.Next(waiting)
		if err != nil && waiting.Err() != nil {
			t.stalled = true
			return ctx.Err()
		} else if err != nil {
			return err
		}
		err = t.take(ctx, e)
		if err != nil || e.AsOf.After(until) {
			return err
		}
	}
	return nil
}

func (t *timeline) take(ctx context.Context, e *client.Entry) error {
	edits, err := snapshot.EditsOf(e.Changes(), func(name []byte) bool { return t.tracks[snapshot.Name(name)] != nil })
	if err != nil || len(edits) == 0 {
		return err
	}
	made, byName := t.client.Date(ctx, e), map[snapshot.Name][]snapshot.Edit{}
	for _, edit := range edits {
		byName[edit.Name] = append(byName[edit.Name], edit)
	}
	for name, edits := range byName {
		track := t.tracks[name]
		for _, edit := range edits {
			if !made.Before(t.from) && isOfSubstance(edit) {
				track.edited = append(track.edited, edit.Type)
			}
		}
		if e.Number <= track.since {
			continue
		}
		last := &track.versions[len(track.versions)-1]
		after, err := (&client.Answer{Name: name, Records: last.records}).After(edits)
		if err != nil {
			return err
		}
		last.until = made
		track.versions = append(track.versions, version{records: after.Records})
	}
	return nil
}

func isOfSubstance(e snapshot.Edit) bool {
	return e.Op != snapshot.Advance && e.Type != dns.TypeSOA && !zone.IsSignersOwn(e.Type)
}

// explains reports whether the log has had the served records at some time since another.
func (t *timeline) explains(d difference, since time.Time) bool {
	track := t.tracks[d.owner]
	return d.direct && track != nil && slices.ContainsFunc(track.versions, func(v version) bool {
		return (v.until.IsZero() || !v.until.Before(since)) && sameSet(ofType(v.records, d.rrtype), d.served)
	})
}

// refutes reports whether an answer has a delegation or glue that no edit can excuse. Those come of no wildcard,
// so it is enough that every version of their owner since t.from is known, and that none explains them.
func (t *timeline) refutes(a *answer) bool {
	return slices.ContainsFunc(a.found, func(d difference) bool {
		track := t.tracks[d.owner]
		delegates := d.rrtype == dns.TypeNS || d.rrtype == dns.TypeDS || a.sections[d.rrset] == additionalSection
		return delegates && d.direct && len(d.served) > 0 && track != nil && track.isWhole(d.rrtype, t.from)
	})
}

// isWhole reports whether the track has every version of an RRset since a time, from which its edits were noted.
func (k *track) isWhole(rrtype uint16, from time.Time) bool {
	return k.asOf.Before(from) || !slices.Contains(k.edited, rrtype) && !slices.Contains(k.edited, 0)
}
