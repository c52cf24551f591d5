package pages_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

var (
	delegations = flag.Int("names", 200_000, "signed delegations in the zone of BenchmarkRegistry")
	inMemory    = flag.Bool("in-memory", false, "BenchmarkRegistry uses no pages")
)

func delegation(i int) snapshot.Name { return snapshot.Name(fmt.Sprintf("\x09%09d\x03tld\x00", i)) }

// peak returns the most MiB that the process has held since the last call.
func peak() (mib float64) {
	_, status, _ := strings.Cut(string(testnet.Must(os.ReadFile("/proc/self/status"))), "VmHWM:")
	testnet.Must(fmt.Sscan(status, &mib))
	debug.FreeOSMemory()
	testnet.Must(0, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0))
	return mib / 1024
}

// signed returns a delegation of 300 bytes, as ECDSA and NSEC make it, or only its signatures.
func signed(r *rand.Rand, i int, whole bool) snapshot.Edit {
	noise := func(data []byte, size int) []byte {
		for range size / 8 {
			data = binary.BigEndian.AppendUint64(data, r.Uint64())
		}
		return data
	}
	signature := func(covers byte) snapshot.Record {
		return snapshot.Record{Type: 46, TTL: 3600, Data: noise(append(append([]byte{0, covers}, make([]byte, 16)...), "\x03tld\x00"...), 64)}
	}
	name := delegation(i)
	e := snapshot.Edit{Op: snapshot.Replace, Name: name, Type: 46, Records: []snapshot.Record{signature(43), signature(47)}}
	if whole {
		e.Type, e.Records = 0, append(e.Records,
			snapshot.Record{Type: 2, TTL: 3600, Data: []byte("\x01a\x02ns\x03net\x00")}, snapshot.Record{Type: 2, TTL: 3600, Data: []byte("\x01b\x02ns\x03net\x00")},
			snapshot.Record{Type: 43, TTL: 3600, Data: noise([]byte{0, 0, 13, 2}, 32)}, snapshot.Record{Type: 47, TTL: 3600, Data: []byte(name + "\x00\x01\x20")})
	}
	return e
}

// evict takes the files of a folder out of the system's cache.
func evict(b *testing.B, dir string) {
	for _, path := range testnet.Must(filepath.Glob(filepath.Join(dir, "*"))) {
		f := testnet.Must(os.Open(path))
		if err := errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkRegistry keeps a zone as a ledger does. An update signs one name again, and its time includes its share of the saves.
//
//	go test -run - -bench Registry -cpu 1 ./internal/store/pages -names 6000000
func BenchmarkRegistry(b *testing.B) {
	dir := b.TempDir()
	folder := testnet.Must(disk.OpenFolder(dir))
	defer folder.Close()
	r, names := rand.New(rand.NewPCG(1, 1)), *delegations
	var store *pages.Store
	var checkpoint []byte
	start := func() { store = pages.Open(folder, testnet.Must(folder.List()), pages.Config{Name: "pages"}) }
	start()
	head := store.Empty()
	if *inMemory {
		head = snapshot.Empty()
	}
	save := func() {
		checkpoint = testnet.Must(store.Save(head))
		store.Saved(true)
	}
	var applying, saving time.Duration
	publish := func(count int, edit func(i int) snapshot.Edit) {
		list := binary.AppendUvarint(make([]byte, 16, 32+count*320), uint64(count))
		for i := range count {
			list = snapshot.AppendEdits(list, []snapshot.Edit{edit(i)})
		}
		began := time.Now()
		head = testnet.Must(head.Apply(list))
		applied := time.Now()
		if head.Large() && store.Due(head) {
			save()
		}
		applying, saving = applying+applied.Sub(began), saving+time.Since(applied)
	}
	report := func(b *testing.B, updates int) {
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(updates)/(applying+saving).Seconds(), "updates/s")
		b.ReportMetric(1e6*applying.Seconds()/float64(updates), "µs-applying")
		b.ReportMetric(peak(), "MiB-peak")
		b.ReportMetric(float64(store.Bytes()>>20), "MiB-disk")
		applying, saving = 0, 0
	}
	order := make([]uint64, names) // of their paths, so that each page is written once
	for i := range order {
		path := sha256.Sum256([]byte(delegation(i)))
		order[i] = uint64(binary.BigEndian.Uint32(path[:]))<<32 | uint64(i)
	}
	slices.Sort(order)
	const most = 100_000
	for at := 0; at < names; at += most {
		publish(min(most, names-at), func(i int) snapshot.Edit { return signed(r, int(uint32(order[at+i])), true) })
	}
	fmt.Printf("%d names, %d MiB, loaded in %v\n", head.Len(), head.Size()>>20, (applying + saving).Round(time.Millisecond))
	applying, saving, order = 0, 0, nil
	peak()
	for _, count := range []int{60, 3000, 50_000, min(names, 1_000_000)} {
		b.Run(fmt.Sprint("updates=", count), func(b *testing.B) {
			for b.Loop() {
				publish(count, func(int) snapshot.Edit { return signed(r, r.IntN(names), false) })
			}
			report(b, b.N*count)
		})
	}
	b.Run("apex", func(b *testing.B) {
		for b.Loop() {
			zone.SealsOf(head)
		}
	})
	b.Run("proof", func(b *testing.B) {
		for b.Loop() {
			head.Prove(delegation(r.IntN(names)))
		}
	})
	if head.Large() {
		b.Run("updates=3000,cold", func(b *testing.B) {
			for b.Loop() {
				evict(b, dir)
				publish(3000, func(int) snapshot.Edit { return signed(r, r.IntN(names), false) })
			}
			report(b, b.N*3000)
		})
		save()
		b.Run("start", func(b *testing.B) {
			for b.Loop() {
				start()
				testnet.Must(store.Load(checkpoint))
			}
		})
	}
}
