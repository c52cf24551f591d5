# Sourced by the setup-*.sh scripts, from the root of a checkout. It lays out a log of three
# replicas and four witnesses with "halden setup --root", one folder for each machine.
# It uses the loopback ports 7401-7414, 7443 and 7481-7504.
set -u
checkout=$PWD work=$(mktemp -d) pids=()
trap '{ kill -9 ${pids[@]+"${pids[@]}"}; wait; } 2>/dev/null; rm -rf "$work"' EXIT
go build -o "$work/halden" ./cmd/halden || exit 2
cd "$work" && PATH=$work:$PATH
authorities=127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403

replica() { echo "$work/a$1/var/lib/halden/authority"; }
witness() { echo "$work/w$1/var/lib/halden/witness"; }
start_replica() { halden authority --config "$(replica "$1")/authority.toml" "${@:2}" >>"a$1.log" 2>&1 & pids+=($!); }
start_witness() { halden witness --config "$(witness "$1")/witness.toml" >>"w$1.log" 2>&1 & pids+=($!); }
head_at() { curl -fs -m 2 "http://127.0.0.1:$1/checkpoint" | sed -n 2p; }
# passes PORT NUMBER SECONDS waits until the log is past a statement.
passes() {
	for _ in $(seq "$3"); do
		[ "$(head_at "$1")" -gt "$2" ] 2>/dev/null && return 0
		sleep 1
	done
	return 1
}
# comes_up PORT waits until the node that was started last answers there, or has ended.
comes_up() {
	until curl -fs -o /dev/null "http://127.0.0.1:$1/healthz"; do
		kill -0 "${pids[-1]}" 2>/dev/null || return 1
		sleep 0.2
	done
}

mkdir lines
for i in 1 2 3 4; do
	halden setup --root w$i witness w$i --country NL --address 127.0.0.1:741$i --http 127.0.0.1:750$i --authorities $authorities >lines/$i 2>/dev/null || exit 2
done
halden setup --root a1 authority halden.example/root lines/* --zone "$checkout/internal/dns/zone/example.zone" \
	--authorities $authorities --http 127.0.0.1:7481 >roster 2>/dev/null || exit 2
for i in 1 2 3 4; do
	halden setup --root w$i witness --roster roster >/dev/null 2>&1 || exit 2
done
for i in 2 3; do
	halden setup --root a1 export | halden setup --root a$i replica 127.0.0.1:740$i --http 127.0.0.1:748$i 2>/dev/null || exit 2
done
