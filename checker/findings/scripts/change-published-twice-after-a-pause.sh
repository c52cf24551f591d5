#!/bin/bash
# A follower is paused. "halden submit" is given that replica and another, and is run once for each of ten
# small changes, which are published. A later change replaces their records, and 70,000 others follow. When
# the follower goes on, the zone must stay as it is. Exits 1 if it does not. OTHERS=50000 is the control.
#
# Run it in the root of a checkout, as root. It takes about two minutes, in a network namespace of its own.
set -u
if [ -z "${INSIDE:-}" ]; then
	INSIDE=1 exec unshare -n "$0" "$@"
fi
ip link set lo up
dir=$(mktemp -d)
halden=$dir/halden net=$dir/net
go build -o "$halden" ./cmd/halden || exit 2
cat >"$dir/load.go" <<'GO'
package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func main() {
	count, _ := strconv.Atoi(os.Args[3])
	client := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 2000}}
	var next, taken atomic.Int64
	var senders sync.WaitGroup
	end := time.Now().Add(4 * time.Minute)
	for range 1500 {
		senders.Go(func() {
			for i := next.Add(1); i <= int64(count); i = next.Add(1) {
				for ; time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
					r, _ := http.NewRequest("POST", os.Args[1]+"/changes", strings.NewReader(fmt.Sprintf("replace busy%d. 60 TXT %d\n", i%1000, i)))
					r.Header.Set("Authorization", "Bearer "+os.Args[2])
					r.Header.Set("Idempotency-Key", fmt.Sprint("busy-", i))
					if answer, err := client.Do(r); err == nil {
						io.Copy(io.Discard, answer.Body)
						if answer.Body.Close(); answer.StatusCode/100 == 2 {
							taken.Add(1)
							break
						}
					}
				}
			}
		})
	}
	senders.Wait()
	fmt.Println(taken.Load(), "other changes were acknowledged")
}
GO
go build -o "$dir/load" "$dir/load.go" || exit 2
"$halden" dev --dir "$net" --witnesses 5 >"$dir/dev.log" 2>&1 &
dev=$!
trap 'kill -CONT "${pid:-$dev}"; kill $dev ${relay:-}; wait; rm -rf "$dir"' EXIT
until grep -qs ' cosigned by ' "$dir/dev.log"; do kill -0 $dev && sleep 0.2 || exit 2; done
node() { jq -r ".[$1].$2" "$net/nodes.json"; }
until [ -n "${leader:-}" ] && [ -n "${follower:-}" ]; do
	leader= follower= && sleep 0.2
	for i in 0 1 2; do
		case $(curl -s "$(node $i url)/status" | jq .leading) in
		true) leader=$(node $i url) ;;
		*) follower=$(node $i url) pid=$(node $i pid) ;;
		esac
	done
done
env -C "$dir" "$PWD/checker/relay" 127.0.0.1:6999 "$follower" "$leader" &
relay=$! follower=http://127.0.0.1:6999
until curl -s -o /dev/null "$follower/time"; do kill -0 $relay && sleep 0.05 || exit 2; done
submit() { "$halden" submit --token-file "$net/token" --serial keep --wait "$@"; }
old() { for i in $(seq 10); do "$halden" lookup "x$i." --roster "$net/roster" --server "$leader" 2>/dev/null; done | grep -c '"old"'; }

kill -STOP "$pid"
for i in $(seq 10); do
	submit --server "$follower" --server "$leader" "replace x$i. 60 TXT old" >/dev/null || exit 2
done
seq -f 'replace x%g. 60 TXT new' 10 | submit --server "$leader" || exit 2
"$dir/load" "$leader" "$(cat "$net/token")" "${OTHERS:-70000}"
sleep 3
echo "after $SECONDS s, $(old) of 10 names have their old records"
kill -CONT "$pid" || exit 2
sleep 8
back=$(old)
echo "after the pause, $back of 10 have"
[ "$back" -eq 0 ]
