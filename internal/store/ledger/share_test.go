package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/share"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// The shared log has seven witnesses, until a handover replaces w5 and w6.
const (
	sharedHandover = 2000
	sharedEnd      = 2400
	sharedRoom     = 1150 << 10 // about three quarters of what it takes
)

var shared = sync.OnceValue(func() *ledgertest.Log {
	g := ledgertest.New(testnet.New(7, 5))
	for n := 1; n <= sharedEnd; n++ {
		switch {
		case n == sharedHandover:
			g.HandOverTo(g.Network.Edited(2, func(i int, w *cosign.Witness) {
				if i >= 5 {
					w.Name = fmt.Sprint("w", i+2)
				}
			}))
		default:
			g.Grow(1)
		}
	}
	return g
})

// A sharer is a witness's ledger on a small disk.
type sharer struct {
	*ledger.Ledger
	t      *testing.T
	name   string
	disk   *smallDisk
	limits ledger.Limits
	log    bytes.Buffer
}

func newSharer(t *testing.T, name string, room int64) *sharer {
	s := &sharer{t: t, name: name, disk: &smallDisk{new(disk.Memory), room}}
	s.open(s.disk.Memory) // which refuses nothing, and so is quick
	return s
}

func (s *sharer) open(fsys disk.FS) {
	var used int64
	var measured disk.Counts
	s.Ledger = testnet.Must(ledger.Open(fsys, shared().Tips[0].Roster, ledger.Config{
		SaveEvery: 32, Witness: s.name, Limits: s.limits, Log: slog.New(slog.NewTextHandler(&s.log, nil)),
		Free: func() (int64, error) {
			if counts := s.disk.Counts(); counts.Syncs != measured.Syncs || used == 0 {
				used, measured = s.disk.used(), counts
			}
			return max(0, s.disk.room-used), nil
		},
	}))
}

func (s *sharer) publish(to uint64) {
	for s.Head().Number < to {
		check(s.t, shared().Publish(s.Ledger, min(to, s.Head().Number+16)))
		if used := s.disk.used(); used > s.disk.room {
			s.t.Fatalf("at statement %d, %s takes %d bytes of %d", s.Head().Number, s.name, used, s.disk.room)
		}
	}
}

// fill does what package catchup would while the log goes on, and returns how many statements it has fetched.
func (s *sharer) fill() (fetched int) {
	for round := 0; s.Holes(ledger.Statements)+s.Holes(ledger.Certificates) > 0; round++ {
		if round > 1000 {
			s.t.Fatal("the holes never close")
		}
		s.publish(min(sharedEnd, s.Head().Number+1))
		fetched += s.fillFrom(math.MaxUint64)
	}
	return fetched
}

// fillFrom fetches some of the highest hole at or below a number.
func (s *sharer) fillFrom(from uint64) (fetched int) {
	g := shared()
	if first, count, _ := s.Hole(ledger.Statements, from, 50); count > 0 {
		var entries []ledger.Entry
		for _, tip := range g.Tips[first:][:count] {
			entries = append(entries, ledger.Entry{Statement: tip.Bytes, Payload: tip.Payload()})
		}
		check(s.t, s.Fill(g.Tips[first-1].Frontier, entries))
		fetched += count
	}
	first, count, _ := s.Hole(ledger.Certificates, from, 50)
	for _, c := range g.Certificates[first:][:count] {
		check(s.t, s.AddCertificate(c))
	}
	return fetched
}

// serves returns an error unless the ledger has all that a peer needs to fetch statement n.
func (s *sharer) serves(n uint64) error {
	g := shared()
	statement, err1 := s.Statement(n)
	payload, err2 := s.Payload(n)
	certificate, err3 := s.CertificateAt(n)
	before, err4 := s.FrontierAt(n - 1)
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return err
	}
	if !bytes.Equal(statement, g.Tips[n].Bytes) || !bytes.Equal(payload, g.Tips[n].Payload()) ||
		!bytes.Equal(certificate, g.Certificates[n].Bytes()) || before.Root() != g.Tips[n-1].Root {
		s.t.Fatalf("%s is wrong about statement %d", s.name, n)
	}
	return nil
}

func (s *sharer) owed() *share.Share { return share.NewTable(s.Head().Roster).KeptBy(s.name) }

// requireShare looks at every so many statements.
func (s *sharer) requireShare(step uint64) {
	s.t.Helper()
	owed := s.owed()
	for n := uint64(1); n <= s.Head().Number; n += step {
		if n >= s.Floor() || owed.Holds(n) {
			check(s.t, s.serves(n))
		}
	}
}

func TestWitnessesOnSmallDisksKeepThreeCopiesThroughAHandover(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	var all []*sharer
	for i := range 9 { // the last two wait to be listed
		all = append(all, newSharer(t, fmt.Sprint("w", i), sharedRoom))
	}
	requireCopies := func(of []*sharer) {
		t.Helper()
		for n := uint64(1); n <= of[0].Head().Number; n++ {
			if copies := len(slices.DeleteFunc(slices.Clone(of), func(s *sharer) bool { return s.serves(n) != nil })); copies < 3 {
				t.Fatalf("statement %d is on %d witnesses", n, copies)
			}
		}
	}
	for _, s := range all {
		s.publish(500)
		if s.Floor() > 1 || s.log.Len() > 0 {
			t.Fatalf("with room to spare, it has pruned up to %d, and logs %q", s.Floor(), &s.log)
		}
		for s.Floor() == 1 && s.log.Len() == 0 {
			s.publish(s.Head().Number + 16)
		}
		if s.Floor() > 1 || !strings.Contains(s.log.String(), "the disk is filling up") {
			t.Fatalf("it has not warned in time: %s", &s.log)
		}
		s.publish(sharedHandover - 1)
	}
	requireCopies(all[:7])

	staying, fetched := slices.Concat(all[:5], all[7:]), 0
	for _, s := range staying {
		s.publish(sharedHandover)
		fetched += s.fill()
		s.publish(sharedEnd)
		check(t, s.Sync())
		s.open(s.disk.Memory)
		s.requireShare(1)
		previous := share.NewTable(shared().Tips[0].Roster).Of(s.name)
		for n := uint64(1); n < sharedHandover; n += 31 {
			if previous.Holds(n) { // which its next holder may not have yet
				check(t, s.serves(n))
			}
		}
	}
	if requireCopies(staying); fetched == 0 {
		t.Error("the handover has moved no share")
	}
}

// thinned returns a witness that has thinned some of its history, with a statement of its share and one that it has given up.
func thinned(t *testing.T) (s *sharer, kept, gone uint64) {
	s = newSharer(t, "w2", sharedRoom*3/4)
	s.publish(sharedHandover - 200)
	for stripe := range share.Stripes(1, s.Floor()-128) {
		if s.owed().Holds(stripe.First) {
			kept = stripe.First + 70
		} else {
			gone = stripe.First + 30
		}
	}
	check(t, errors.Join(s.Sync(), s.serves(kept)))
	if err := s.serves(gone); !errors.Is(err, ledger.ErrPruned) {
		t.Fatalf("statement %d gives %v", gone, err)
	}
	return s, kept, gone
}

func TestAHolderProvesTheHeadToWhoeverWasLastAtItsShare(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s, kept, _ := thinned(t)
	proof := testnet.Must(s.ProveTree(s.Head().Number, kept))
	check(t, tlog.CheckTree(proof, int64(s.Head().Number), s.Head().Root, int64(kept), shared().Tips[kept].Root))
}

func TestALimitIsOnTheShareTooAndLiftingItBringsTheShareBack(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s, kept, _ := thinned(t)
	s.limits = ledger.Limits{Bytes: 100 << 10}
	s.open(s.disk.Memory)
	s.publish(s.Head().Number + 100)
	if used := s.disk.used(); used > 200<<10 || !errors.Is(s.serves(kept), ledger.ErrPruned) {
		t.Fatalf("it takes %d bytes, in %q", used, testnet.Must(s.disk.List()))
	}
	s.limits = ledger.Limits{}
	s.open(s.disk.Memory)
	if wholeTo, _ := s.WholeTo(); wholeTo >= kept {
		t.Errorf("it claims its share up to %d", wholeTo)
	}
	s.fill()
	s.requireShare(1)
}

// Without a name, a ledger does what the releases before the shares did.
func TestAShareOutlastsARollback(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s, _, _ := thinned(t)
	earlier := testnet.Must(ledger.Open(s.disk.Memory, shared().Tips[0].Roster, ledger.Config{SaveEvery: 32}))
	check(t, errors.Join(shared().Publish(earlier, earlier.Head().Number+70), earlier.Sync()))
	s.open(s.disk.Memory)
	s.requireShare(1)
}

func TestAScrubFindsWhatAShareHasLost(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s, _, _ := thinned(t)
	names := testnet.Must(s.disk.List())
	check(t, s.disk.Remove(names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "ledger.share.history.") })]))
	s.open(s.disk.Memory)
	for range 4 {
		s.Scrub(time.Time{})
	}
	if s.fill() == 0 {
		t.Error("it has fetched nothing")
	}
	s.requireShare(1)
}

func TestANewWitnessWithASmallDiskFetchesItsShare(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	g, s := shared(), newSharer(t, "w2", sharedRoom*3/4)
	const head = sharedHandover - 200
	check(t, s.Jump(g.Tips[head-1].Frontier, g.Tips[head].Bytes, g.Tips[head].Snapshot, g.Certificates[head]))
	s.fill()
	if s.requireShare(1); s.Floor() < head {
		t.Errorf("it has thinned only up to %d", s.Floor())
	}
}

// F5011.
func TestAThinnedWitnessThatLosesItsStateServesItsShareAgain(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s, _, _ := thinned(t)
	g, head := shared(), s.Head().Number
	check(t, s.disk.Remove("ledger.state"))
	s.open(s.disk.Memory)
	check(t, s.Jump(g.Tips[head-1].Frontier, g.Tips[head].Bytes, g.Tips[head].Snapshot, g.Certificates[head]))
	s.fill()
	s.requireShare(1)
}

// F5012. No thinning can give this disk its reserve.
func TestAWitnessWithoutRoomForFourZonesFetchesItsShare(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	g := shared()
	const head = sharedHandover - 200
	s := &sharer{t: t, name: "w2", disk: &smallDisk{new(disk.Memory), math.MaxInt64}}
	free := func() int64 { return 0 }
	s.Ledger = testnet.Must(ledger.Open(s.disk.Memory, g.Tips[0].Roster, ledger.Config{SaveEvery: 32, Witness: s.name, Free: func() (int64, error) { return free(), nil }}))
	check(t, s.Jump(g.Tips[head-1].Frontier, g.Tips[head].Bytes, g.Tips[head].Snapshot, g.Certificates[head]))
	s.publish(head + 100)
	if fetched := s.fillFrom(head - 100); fetched > 0 || !s.Usage().Cramped {
		t.Fatalf("on a full disk it has fetched %d statements, and says %+v", fetched, s.Usage())
	}
	free = func() int64 { return s.Usage().Reserve - int64(s.Head().Snapshot.Size()) }
	s.publish(head + 101)
	for from := uint64(head - 1); from > 0; from-- {
		s.fillFrom(from)
	}
	for n := uint64(1); n < head; n++ {
		if err := s.serves(n); s.owed().Holds(n) != (err == nil) {
			t.Fatalf("statement %d, of which it is a holder: %v, gives %v", n, s.owed().Holds(n), err)
		}
	}
	for n := uint64(head + 1); n <= s.Head().Number; n++ {
		check(t, s.serves(n))
	}
}

// Something else has taken the last byte, and the log has stopped. The power fails before each write.
func TestThinningNeedsNoRoomAndNoStatement(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s, r := newSharer(t, "w0", 4*sharedRoom), rand.New(rand.NewPCG(1, 0))
	s.publish(900)
	check(t, s.Sync())
	full := s.disk.used()
	s.disk.room = full
	s.open(s.disk)
	s.disk.OnWrite(func(disk.Op) disk.Fault {
		after := &sharer{t: t, name: s.name, disk: &smallDisk{s.disk.Clone(), full}}
		after.disk.Crash(r)
		after.open(after.disk.Memory)
		owed := after.owed()
		for n := uint64(1); n <= 900; n += 7 {
			if owed.Holds(n) || n > 900-32 {
				check(t, after.serves(n))
			}
		}
		return disk.Works
	})
	for range 40 {
		s.Collect()
	}
	s.disk.OnWrite(nil)
	if s.requireShare(1); s.disk.used() > full-40<<10 {
		t.Errorf("it has freed %d bytes", full-s.disk.used())
	}
}

func TestTheIndexOfAShareStays(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	// A jump leads past the first file of the index, so that the floor can.
	g, s := shared(), newSharer(t, "w0", 4*sharedRoom)
	s.publish(700)
	signers, tip := testnet.New(7, 5), g.Tips[700]
	var before cosign.Frontier
	for tip.Number < 1<<16+10 {
		before, tip = tip.Frontier, testnet.Must(tip.Next(nil, nil, nil))
	}
	check(t, s.Jump(before, tip.Bytes, tip.Snapshot, signers.Certify(tip.Checkpoint, int64(tip.Number))))
	s.disk.room = 0
	grow := func(statements int) {
		for range statements {
			tip = testnet.Must(tip.Next(nil, nil, nil))
			check(t, s.Publish([]*ledger.Tip{tip}, signers.Certify(tip.Checkpoint, int64(tip.Number))))
		}
	}
	grow(400)
	for n := uint64(701); n <= 1280; n++ { // into the index that has been renamed
		check(t, s.Fill(g.Tips[n-1].Frontier, []ledger.Entry{{Statement: g.Tips[n].Bytes, Payload: g.Tips[n].Payload()}}))
		check(t, s.AddCertificate(g.Certificates[n]))
	}
	grow(400)
	if names := testnet.Must(s.disk.List()); !slices.Contains(names, "ledger.share.index.0") || slices.Contains(names, "ledger.index.0") {
		t.Fatalf("the floor is %d, and the files are %q", s.Floor(), names)
	}
	s.open(s.disk.Memory)
	owed := s.owed()
	for n := uint64(1); n <= 1280; n++ {
		if owed.Holds(n) {
			check(t, s.serves(n))
		}
	}
}
