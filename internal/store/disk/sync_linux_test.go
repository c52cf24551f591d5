package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
)

// BenchmarkCrowdSync has 2,000 writers each make a record durable at the same
// instant, twice a second, as the witnesses of a lab on one machine do. Each also
// appends to a file that it never syncs, like its ledger. Run it with -benchtime 20x.
func BenchmarkCrowdSync(b *testing.B) {
	const writers, fileSize = 2000, 64 << 10
	for _, way := range []struct {
		name    string
		flags   int
		prepare string
	}{
		{"unsynced", 0, "zeros"},
		{"append", 0, ""},
		{"fallocate", 0, "fallocate"},
		{"overwrite", 0, "zeros"},
		{"overwrite-dsync", syscall.O_DSYNC, "zeros"},
		{"overwrite-direct", syscall.O_DIRECT, "zeros"},
		{"overwrite-direct-dsync", syscall.O_DIRECT | syscall.O_DSYNC, "zeros"},
	} {
		b.Run(way.name, func(b *testing.B) {
			dir := b.TempDir()
			aligned := must(syscall.Mmap(-1, 0, fileSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
			var logs, ledgers []*os.File
			for i := range writers {
				folder := filepath.Join(dir, fmt.Sprint(i))
				check(b, os.Mkdir(folder, 0o700))
				open := func(name string, flags int) *os.File {
					f := must(os.OpenFile(filepath.Join(folder, name), os.O_RDWR|os.O_CREATE|flags, 0o600))
					b.Cleanup(func() { f.Close() })
					return f
				}
				logs, ledgers = append(logs, open("log", way.flags)), append(ledgers, open("ledger", 0))
				switch way.prepare {
				case "fallocate":
					check(b, syscall.Fallocate(int(logs[i].Fd()), 0, 0, fileSize))
				case "zeros":
					must(logs[i].Write(aligned))
				}
			}
			syscall.Sync()

			var quorums []time.Duration
			for round := 0; b.Loop(); round++ {
				var all sync.WaitGroup
				start, waits := time.Now(), make([]time.Duration, writers)
				for i, f := range logs {
					all.Go(func() {
						must(f.WriteAt(aligned[:1024], int64(round*1024%fileSize)))
						if way.flags&syscall.O_DSYNC == 0 && way.name != "unsynced" {
							must(0, syncData(f))
						}
						waits[i] = time.Since(start)
					})
				}
				all.Wait()
				slices.Sort(waits)
				quorums = append(quorums, waits[writers*7/10])
				for _, f := range ledgers {
					must(f.Write(aligned[:1500]))
				}
				time.Sleep(500*time.Millisecond - time.Since(start))
			}
			slices.Sort(quorums)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(quorums[len(quorums)/2].Seconds()*1000, "median-ms-to-70%")
			b.ReportMetric(quorums[len(quorums)-1].Seconds()*1000, "worst-ms-to-70%")
		})
	}
}

func TestDiscardFreesBlocksAndKeepsTheRest(t *testing.T) {
	dir := t.TempDir()
	folder, err := OpenFolder(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	want := bytes.Repeat([]byte{1}, 1<<20)
	if err := WriteFile(folder, "file", want); err != nil {
		t.Fatal(err)
	}
	f, err := folder.Open("file")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := f.Discard(100, 1<<20-200); errors.Is(err, errors.ErrUnsupported) {
		prereq.Missing(t, "this file system cannot free part of a file: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	clear(want[100 : 1<<20-100])
	var stat syscall.Stat_t
	got, err := ReadFile(folder, "file")
	if err := errors.Join(err, f.Sync(), syscall.Stat(dir+"/file", &stat)); err != nil || !bytes.Equal(got, want) || stat.Blocks*512 > 1<<19 {
		t.Errorf("it takes %d blocks: %v", stat.Blocks, err)
	}
}
