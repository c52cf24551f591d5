package pages_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

const large = 8 << 10

func seeds() uint64 {
	if testing.Short() {
		return 4
	}
	return prereq.Seeds[uint64](2, 12)
}

// nameOf gives for 0 to 3 two pairs of names whose paths share 32 bits.
func nameOf(i int) snapshot.Name {
	if i < 4 {
		i = []int{8251, 115747, 48236, 126090}[i]
	}
	return testnet.Must(snapshot.ParseName(fmt.Sprint("n", i)))
}

// changes edits count of so many names. So many in a hundred of the edits remove the name.
func changes(r *rand.Rand, count, names, removals int) []byte {
	var edits []snapshot.Edit
	for range count {
		e := snapshot.Edit{Op: snapshot.Remove, Name: nameOf(r.IntN(names))}
		if r.IntN(100) >= removals {
			rrtype := []uint16{2, 43, 65280, 65280}[r.IntN(4)] // the first two are malformed, and are counted
			size := []int{1, 20, 20, 90, 90, 300, 300, 3000}[r.IntN(7+r.IntN(2))]
			e.Op, e.Records = snapshot.Add+snapshot.Op(r.IntN(2)), []snapshot.Record{{Type: rrtype, Data: fmt.Appendf(nil, "%*d", size, r.IntN(9))}}
		}
		edits = append(edits, e)
	}
	return snapshot.AppendChange(nil, snapshot.Change{Edits: edits})
}

// A pair is the same records, in memory and in a store.
type pair struct{ plain, paged *snapshot.Snapshot }

func (p pair) apply(changes []byte) pair {
	return pair{testnet.Must(p.plain.Apply(changes)), testnet.Must(p.paged.Apply(changes))}
}

func summary(s *snapshot.Snapshot) []any {
	return []any{s.Root(), s.Len(), s.Size(), s.Delegations(), s.Secured(), s.Check()}
}

func same(t testing.TB, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: not as in memory", what)
	}
}

// compare reads all of the pair.
func (p pair) compare(t testing.TB) {
	t.Helper()
	same(t, "the summary", summary(p.paged), summary(p.plain))
	same(t, "the records", p.paged.AsChange([16]byte{}), p.plain.AsChange([16]byte{}))
}

// A node keeps a snapshot as a ledger does.
type node struct {
	*pages.Store
	fsys disk.FS
	head *snapshot.Snapshot
	lost []error
}

func open(fsys disk.FS) (n *node, err error) {
	n = &node{fsys: fsys}
	n.Store = pages.Open(fsys, testnet.Must(fsys.List()), pages.Config{Name: "pages", Large: large, Damaged: func(err error) { n.lost = append(n.lost, err) }})
	if saved, absent := disk.ReadFile(fsys, "state"); absent != nil {
		n.Clear()
		n.head = n.Empty()
	} else {
		n.head, err = n.Load(saved)
	}
	return n, err
}

func (n *node) save(s *snapshot.Snapshot) error {
	saved, err := n.Save(s)
	if err == nil {
		err = disk.WriteFile(n.fsys, "state", saved)
	}
	if err == nil {
		n.Saved(true)
	}
	return err
}

// transfer copies s in one of the three ways.
func transfer(r *rand.Rand, s *snapshot.Snapshot, to *snapshot.Pager) *snapshot.Snapshot {
	var file bytes.Buffer
	switch r.IntN(3) {
	case 0:
		testnet.Must(s.WriteTo(&file))
		return testnet.Must(to.Read(&file))
	case 1:
		testnet.Must(snapshot.Proven{Snapshot: s}.WriteTo(&file))
		return testnet.Must(to.ReadProven(&file, s.Root()))
	}
	parts := 1 << r.IntN(8)
	a := testnet.Must(to.NewAssembler(s.Root(), parts))
	for _, i := range r.Perm(parts) {
		if err := a.Add(i, s.Part(i, parts)); err != nil {
			panic(err)
		}
	}
	return a.Snapshot()
}

// Any old version may be changed, saved or read, also after its files have been deleted.
func TestAgainstSnapshotsInMemory(t *testing.T) {
	for seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, n := rand.New(rand.NewPCG(seed, 0)), testnet.Must(open(new(disk.Memory)))
			names := []int{6, 60, 1500}[seed%3]
			versions := []pair{{snapshot.Empty(), n.head}}
			pick := func() pair { return versions[r.IntN(len(versions))] }
			draw := func() []byte {
				return changes(r, []int{1, 5, 40, 2 * names, 6 * names}[r.IntN(3+r.IntN(3))], names, []int{10, 10, 50, 100}[r.IntN(4)])
			}
			for range 100 {
				p := versions[len(versions)-1]
				switch r.IntN(12) {
				case 0:
					p = pick()
				case 1:
					p.paged = transfer(r, p.paged, n.Pager)
				case 2, 3:
					batch := draw()
					prepared := testnet.Must(p.paged.Prepare(batch))
					if r.IntN(2) == 0 {
						same(t, "a save", n.save(p.paged), nil)
					}
					p = []pair{p.apply(draw()), pick()}[r.IntN(2)]
					p = pair{testnet.Must(p.plain.Apply(batch)), prepared.On(p.paged).Result()}
				case 4:
					n.Collect()
				default:
					p = p.apply(draw())
				}
				if r.IntN(3) == 0 {
					same(t, "a save", n.save(p.paged), nil)
					again := testnet.Must(open(n.fsys.(*disk.Memory).Clone()))
					pair{p.plain, again.head}.compare(t)
					p.paged = p.paged.Rebased()
				}
				versions = append(versions, p)
				other, some, few := pick(), []snapshot.Name{nameOf(r.IntN(names)), nameOf(0), nameOf(names)}, changes(r, 5, names, 50)
				p.compare(t)
				same(t, "a lookup", p.paged.Lookup(some[0]), p.plain.Lookup(some[0]))
				same(t, "a proof", p.paged.ProveAll(some), p.plain.ProveAll(some))
				same(t, "a proof of changes", p.paged.ProveApply(few), p.plain.ProveApply(few))
				same(t, "the differences", slices.Collect(snapshot.Differences(other.paged, p.paged)), plainDifferences(other.plain, p.plain))
			}
			same(t, "the pages that were lost", len(n.lost), 0)
		})
	}
}

// plainDifferences looks at every name.
func plainDifferences(old, next *snapshot.Snapshot) (all []snapshot.Difference) {
	olds, news := maps.Collect(old.All()), maps.Collect(next.All())
	for name := range testnet.Must(old.Apply(next.AsChange([16]byte{}))).Names() {
		if !reflect.DeepEqual(olds[name], news[name]) {
			all = append(all, snapshot.Difference{Name: name, Old: olds[name], New: news[name]})
		}
	}
	return all
}

// Before every write the power is cut in a copy of the disk, and some writes fail. The copy must hold all of
// the last snapshot whose save succeeded, or of one whose save has begun since.
func TestPowerCutsAndFailingWrites(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const names = 200
			r, m := rand.New(rand.NewPCG(seed, 1)), new(disk.Memory)
			n, allowed := testnet.Must(open(m)), []*snapshot.Snapshot{snapshot.Empty()}
			reopen := func(m *disk.Memory) (*node, pair) {
				n, err := open(m)
				if err != nil {
					t.Fatal(err)
				}
				i := slices.IndexFunc(allowed, func(s *snapshot.Snapshot) bool { return s.Root() == n.head.Root() })
				if i < 0 {
					t.Fatal("a save has been undone")
				}
				p := pair{allowed[i], n.head}
				p.compare(t)
				return n, p
			}
			fault := []disk.Fault{disk.Works, disk.Lost, disk.Hidden, disk.Dropped}[seed%4]
			hook := func(disk.Op) disk.Fault {
				cut := m.Clone()
				cut.Crash(r)
				if reopen(cut); r.IntN(25) == 0 {
					return fault
				}
				return disk.Works
			}
			m.OnWrite(hook)
			p, saves := pair{snapshot.Empty(), n.head}, 0
			for range 90 {
				err := snapshot.CatchDamage(func() error {
					switch r.IntN(15) {
					case 0:
						n.Collect()
						p.paged = transfer(r, p.plain, n.Pager)
					case 1, 2:
						p = p.apply(changes(r, names, names, 10))
					default:
						p = p.apply(changes(r, 8, names, 10))
					}
					if p.compare(t); r.IntN(2) == 0 {
						return nil
					}
					if allowed = append(allowed, p.plain); n.save(p.paged) == nil {
						allowed, saves = allowed[len(allowed)-1:], saves+1
					}
					return nil
				})
				if err != nil && fault != disk.Dropped {
					t.Fatal(err) // only that makes the disk lose what it has taken
				}
				if err != nil || r.IntN(15) == 0 {
					if r.IntN(2) == 0 {
						m.Crash(r) // or else only the process ends
					}
					n, p = reopen(m)
				}
			}
			if saves < 10 {
				t.Errorf("only %d saves have succeeded", saves)
			}
		})
	}
}

// saved returns a node that has just been opened, with a snapshot of so many names.
func saved(t testing.TB, fsys disk.FS, names int) (*node, pair) {
	n := testnet.Must(open(fsys))
	p := pair{snapshot.Empty(), n.head}.apply(changes(rand.New(rand.NewPCG(1, 2)), 3*names, names, 0))
	same(t, "a save", n.save(p.paged), nil)
	n = testnet.Must(open(fsys))
	return n, pair{p.plain, n.head}
}

func TestDamageIsNeverAnAnswer(t *testing.T) {
	t.Parallel()
	const names = 150
	r, sound := rand.New(rand.NewPCG(3, 4)), new(disk.Memory)
	_, want := saved(t, sound, names)
	files := slices.DeleteFunc(testnet.Must(sound.List()), func(name string) bool { return !strings.HasPrefix(name, "pages.") })
	batch := changes(r, names, names, 30)
	uses := []func(s *snapshot.Snapshot) any{
		func(s *snapshot.Snapshot) any { return summary(testnet.Must(s.Apply(batch))) },
		func(s *snapshot.Snapshot) any { return s.ProveApply(batch) },
		func(s *snapshot.Snapshot) any { return snapshot.Diff(want.plain, testnet.Must(s.Apply(batch))) },
		func(s *snapshot.Snapshot) any { return s.Lookup(nameOf(7)) },
		func(s *snapshot.Snapshot) any { return s.AsChange([16]byte{}) },
	}
	found := 0
	for range 400 {
		m := sound.Clone()
		n, name := testnet.Must(open(m)), files[r.IntN(len(files))]
		f, data := testnet.Must(m.Open(name)), testnet.Must(disk.ReadFile(m, name))
		switch at := r.IntN(len(data)); r.IntN(6) {
		case 0:
			f.Truncate(int64(at))
		case 1:
			f.Discard(int64(at), 512)
		case 2: // a write that went astray
			f.WriteAt(testnet.Must(disk.ReadFile(m, files[r.IntN(len(files))])), 0)
		default:
			f.WriteAt([]byte{data[at] ^ 1<<r.IntN(8)}, int64(at))
		}
		f.Sync()
		var damage error
		for _, use := range uses {
			damage = errors.Join(damage, snapshot.CatchDamage(func() error { same(t, "an answer", use(n.head), use(want.plain)); return nil }))
		}
		if m.Crash(nil); damage == nil {
			continue
		}
		if found++; len(n.lost) != 1 {
			t.Fatalf("the node has heard of damage %d times", len(n.lost))
		}
		if _, err := open(m); err == nil {
			t.Fatal("a snapshot is loaded that is known to be damaged")
		}
	}
	if found < 300 {
		t.Errorf("damage was found only %d times", found)
	}
}

func TestAReadThatFailsOnceCostsNoSnapshot(t *testing.T) {
	m := new(disk.Memory)
	n, p := saved(t, m, 300)
	m.OnRead(func(disk.Op) disk.Fault { return disk.Lost })
	if err := snapshot.CatchDamage(func() error { n.head.Lookup(nameOf(9)); return nil }); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the lookup gives error %v", err)
	}
	m.OnRead(nil)
	pair{p.plain, testnet.Must(open(m)).head}.compare(t)
	before := m.Counts().Reads
	if testnet.Must(open(m)); m.Counts().Reads > before+10 {
		t.Errorf("the start after that still reads %d times", m.Counts().Reads-before)
	}
}

func TestAMissingFileIsNoticedAtTheStart(t *testing.T) {
	m := new(disk.Memory)
	saved(t, m, 300)
	m.Remove("pages.2")
	if _, err := open(m); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("opening gives error %v", err)
	}
}

func used(m *disk.Memory) (size int) {
	for _, name := range testnet.Must(m.List()) {
		size += int(testnet.Must(testnet.Must(m.Open(name)).Size()))
	}
	return size
}

// A fullDisk takes as much of a write as it has room for.
type fullDisk struct {
	*disk.Memory
	room int
}

type fullFile struct {
	disk.File
	d *fullDisk
}

func (d *fullDisk) Create(name string) (disk.File, error) {
	f, err := d.Memory.Create(name)
	return fullFile{f, d}, err
}

func (f fullFile) WriteAt(p []byte, offset int64) (int, error) {
	n, _ := f.File.WriteAt(p[:max(0, min(len(p), f.d.room-used(f.d.Memory)))], offset)
	if n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func TestAFullDiskLosesNothing(t *testing.T) {
	t.Parallel()
	const names = 400
	for free := 0; free < 3*large; free += large / 3 {
		r, d := rand.New(rand.NewPCG(5, 6)), &fullDisk{new(disk.Memory), 1 << 30}
		n, p := saved(t, d, names)
		p = p.apply(changes(r, 1, names, 0))
		same(t, "a save", n.save(p.paged), nil)
		last := p.plain
		d.room = used(d.Memory) + free
		p = p.apply(changes(r, 3*names, names, 10))
		p.paged = transfer(r, p.paged, n.Pager)
		before := used(d.Memory)
		if err := n.save(p.paged); !errors.Is(err, syscall.ENOSPC) || used(d.Memory) != before {
			t.Fatalf("a save gives error %v, and keeps %d bytes", err, used(d.Memory)-before)
		}
		p.compare(t)
		pair{last, testnet.Must(open(d.Clone())).head}.compare(t)
		d.room = 1 << 30
		same(t, "a save with room", n.save(p.paged), nil)
		d.Crash(nil)
		pair{p.plain, testnet.Must(open(d)).head}.compare(t)
	}
}

func TestASaveThatFailsGivesItsRoomBack(t *testing.T) {
	r, d := rand.New(rand.NewPCG(5, 7)), &fullDisk{new(disk.Memory), 1 << 30}
	n, p := saved(t, d, 400)
	p = p.apply(changes(r, 1, 400, 0))
	same(t, "a save", n.save(p.paged), nil)
	before := used(d.Memory)
	d.room = before + 100
	if err := n.save(p.apply(changes(r, 1, 400, 0)).paged); err == nil || used(d.Memory) != before {
		t.Fatalf("the save gives error %v, and keeps %d bytes", err, used(d.Memory)-before)
	}
}

func TestACheckpointIsDurableBeforeItsCallerHasIt(t *testing.T) {
	m := new(disk.Memory)
	n, p := saved(t, m, 400)
	p = p.apply(changes(rand.New(rand.NewPCG(5, 8)), 400, 400, 0))
	checkpoint := testnet.Must(n.Save(p.paged))
	m.Crash(nil)
	pair{p.plain, testnet.Must(pages.Open(m, testnet.Must(m.List()), pages.Config{Name: "pages"}).Load(checkpoint))}.compare(t)
}

// Most pages never change, so no old file would ever be free by itself. The node restarts more often than a lap ends.
func TestLapsBoundTheDisk(t *testing.T) {
	t.Parallel()
	r, m := rand.New(rand.NewPCG(7, 9)), new(disk.Memory)
	n, p := saved(t, m, 600)
	whole := used(m)
	for i := range 800 {
		p = p.apply(changes(r, 1, 5, 30))
		if same(t, "a save", n.save(p.paged), nil); i%10 == 0 {
			n = testnet.Must(open(m))
			p.paged = n.head
		}
		if used(m) > 4*whole {
			t.Fatalf("step %d: a snapshot of %d bytes takes %d", i, whole, used(m))
		}
	}
	p.compare(t)
}

// Some batches and transfers come to nothing.
func TestTheDiskAndTheMemoryAreBounded(t *testing.T) {
	t.Parallel()
	const names = 600
	r, m := rand.New(rand.NewPCG(7, 8)), new(disk.Memory)
	n, p := saved(t, m, names)
	whole := used(m)
	for i := range 1500 {
		switch {
		case i%25 == 0:
			same(t, "a save", n.save(p.paged), nil)
			n = testnet.Must(open(m))
			p.paged = n.head
		case i%301 == 0:
			p.apply(changes(r, names, names, 0))
		case i%333 == 0:
			for range 5 {
				n.Collect()
				transfer(r, p.plain, n.Pager)
			}
			n.Collect()
		}
		if p = p.apply(changes(r, 1, names, 0)); n.Due(p.paged) {
			same(t, "a save", n.save(p.paged), nil)
		}
		if size := used(m); size > 5*whole || p.paged.Loose() > 2*large {
			t.Fatalf("step %d: a snapshot of %d bytes takes %d on the disk, and %d in memory", i, whole, size, p.paged.Loose())
		}
	}
	for i := 0; n.Due(p.paged); i++ {
		if same(t, "a save", n.save(p.paged), nil); i > 200 {
			t.Fatal("without changes, the saves never end")
		}
	}
	p.compare(t)
}

func TestCostFollowsTheChange(t *testing.T) {
	const names = 10_000
	m := new(disk.Memory)
	_, p := saved(t, m, names)
	before := m.Counts()
	n := testnet.Must(open(m))
	p = pair{p.plain, n.head}.apply(changes(rand.New(rand.NewPCG(1, 1)), 1, names, 0))
	same(t, "a save", n.save(p.paged), nil)
	after := m.Counts()
	if read, written := after.BytesRead-before.BytesRead, after.BytesWritten-before.BytesWritten; read > 16<<10 || written > 8<<10 {
		t.Errorf("a start, a change and a save of %d bytes read %d and write %d", p.plain.Size(), read, written)
	}
}

// On a real folder, as in a node: one goroutine changes the head, one saves, one applies batches and one reads.
func TestAllAtOnce(t *testing.T) {
	t.Parallel()
	const names = 500
	folder := testnet.Must(disk.OpenVolatile(t.TempDir()))
	defer folder.Close()
	n, p := saved(t, folder, names)
	var others sync.WaitGroup
	heads, batches := make(chan pair), rand.New(rand.NewPCG(1, 9))
	for _, use := range []func(pair) (got, want any){
		func(p pair) (any, any) { return n.save(p.paged), nil },
		func(p pair) (any, any) { return p.paged.AsChange([16]byte{}), p.plain.AsChange([16]byte{}) },
		func(p pair) (any, any) {
			p = p.apply(changes(batches, names, names, 10))
			return p.paged.AsChange([16]byte{}), p.plain.AsChange([16]byte{})
		},
	} {
		others.Go(func() {
			for p := range heads {
				if got, want := use(p); !reflect.DeepEqual(got, want) {
					t.Errorf("got %.80v", got)
				}
			}
		})
	}
	r := rand.New(rand.NewPCG(1, 10))
	for range 300 {
		p = p.apply(changes(r, 3, names, 10))
		heads <- p
	}
	close(heads)
	others.Wait()
	p.compare(t)
}
