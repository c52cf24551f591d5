#!/bin/bash
# After a failed sync, Ledger.Sync reports success for history that is gone. This shows it on a real
# kernel: XFS or ext4 on a thinly provisioned loop device, which refuses writes for a moment.
# Run it as root in the checkout. It exits 1 while the bug exists. With "control", no page is evicted.
set -eu
trap 'exit 2' ERR # 1 is only for the bug
if [ -z "${INSIDE:-}" ]; then INSIDE=1 exec unshare -m bash "$0" "$@"; fi
work=$(mktemp -d)
trap 'umount "$work/disk" "$work/pool" 2>/dev/null; rm -rf "$work"' EXIT
cat >"$work/main.go" <<'GO'
package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

func main() {
	data, filler, evict := os.Args[1], os.Args[2], os.Args[3] != "control"
	g := ledgertest.New(testnet.New(4, 3))
	g.Grow(200)
	folder := testnet.Must(disk.OpenFolder(data))
	l := testnet.Must(ledger.Open(folder, g.Tips[0].Roster, ledger.Config{}))
	testnet.Must(0, g.Publish(l, 10))
	testnet.Must(0, l.Sync())
	testnet.Must(0, unix.Syncfs(int(testnet.Must(os.Open(data)).Fd())))
	testnet.Must(0, g.Publish(l, 100))

	os.WriteFile(filler, make([]byte, 100<<20), 0o600) // the device has no blocks left to give
	err := l.Sync()
	fmt.Println("the sync at 100, while the device refuses writes:", err)
	if err == nil {
		os.Exit(2)
	}
	testnet.Must(0, os.Remove(filler))
	if evict { // as any shortage of memory would
		f := testnet.Must(os.Open(data + "/ledger.history.0"))
		testnet.Must(0, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	}

	testnet.Must(0, g.Publish(l, 200))
	err = l.Sync()
	fmt.Println("the sync at 200, when the device works again:", err)
	testnet.Must(0, l.Close())
	head := testnet.Must(ledger.Open(folder, g.Tips[0].Roster, ledger.Config{})).Head().Number
	fmt.Println("the ledger opens at", head)
	if err == nil && head != 200 {
		os.Exit(1)
	}
}
GO
# It imports internal packages, so it is built as if it were among them.
echo "{\"Replace\": {\"internal/failedsync/main.go\": \"$work/main.go\"}}" >"$work/overlay"
go build -overlay "$work/overlay" -o "$work/run" ./internal/failedsync
mkdir "$work/pool" "$work/disk"
mount -t tmpfs -o size=90m tmpfs "$work/pool"
# The file system's own blocks are provisioned, and those of new data are not.
if command -v mkfs.xfs >/dev/null; then
	echo "XFS, with its default options"
	truncate -s 320m "$work/pool/image"
	mkfs.xfs -q -K "$work/pool/image"
	mount -o loop "$work/pool/image" "$work/disk"
else
	# With dioread_nolock, the default, some kernels answer the later read with an error instead of zeros.
	echo "ext4, with nodioread_nolock"
	truncate -s 128m "$work/pool/image"
	mkfs.ext4 -q -b 4096 -J size=4 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$work/pool/image"
	used=$(dumpe2fs "$work/pool/image" 2>/dev/null | sed -n 's/^  Free blocks: \([0-9]*\)-.*/\1/p' | head -1)
	fallocate -l $(((used + 8) * 4096)) "$work/pool/image"
	mount -o loop,nodioread_nolock "$work/pool/image" "$work/disk"
fi
trap - ERR
"$work/run" "$work/disk/data" "$work/pool/filler" "${1:-evict}"
