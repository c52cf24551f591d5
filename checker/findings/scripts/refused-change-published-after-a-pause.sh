#!/bin/bash
# A follower is paused for 70 s. "halden submit" is given that replica and another, and ten
# small changes are refused. What was in their way is then removed. When the follower
# goes on, none of them may be published. Exits 1 if one is. PAUSE=30 is the control.
#
# Run it in the root of a checkout, as root. It takes about 90 s, in a network namespace of its own.
set -u
if [ -z "${INSIDE:-}" ]; then
	INSIDE=1 exec unshare -n "$0" "$@"
fi
ip link set lo up
dir=$(mktemp -d)
halden=$dir/halden net=$dir/net
go build -o "$halden" ./cmd/halden || exit 2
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
submit() { "$halden" submit --token-file "$net/token" --serial keep "$@"; }

seq -f 'add x%g. 60 TXT here' 10 | submit --server "$leader" --wait || exit 2
kill -STOP "$pid"
for i in $(seq 10); do
	submit --server "$follower" --server "$leader" "add x$i. 60 CNAME elsewhere." 2>"$dir/answer" && exit 2
done
cat "$dir/answer"
seq -f 'remove x%g.' 10 | submit --server "$leader" --wait || exit 2
sleep "${PAUSE:-70}"
kill -CONT "$pid" || exit 2
sleep 6
published=0
for i in $(seq 10); do
	"$halden" lookup "x$i." --roster "$net/roster" --server "$leader" 2>/dev/null | grep -q elsewhere && published=$((published + 1))
done
echo "$published of 10 refused changes are published"
[ $published -eq 0 ]
