# What the scripts here do beside the recorder. Each sets $out, and $net to the folder of nodes.json.

await() { until [ -s "$net/nodes.json" ]; do sleep 0.2; done; }
nodes() { jq -r ".[] | select(.role == \"$1\") | $2" "$net/nodes.json"; }
program() { nodes authority '.argv[0]' | sort | head -1; }
beside() { ls "$net/$1" "$net/nodes/$1" 2>/dev/null || true; }
replicas() { nodes authority .url; }
servers() { replicas | sed 's/^/--server=/'; }
now() { date +%s%3N; }

review=${REVIEW:-$out/review}
[ -n "${REVIEW:-}" ] || go build -C "$here" -o "$review" .

# verdict FLAG… checks the record, unless LATER is set. It keeps the flags, for "review check $(cat flags)" in $out.
verdict() {
	local flags=(--record record.jsonl "${@//"$out/"/}")
	[ ! -e "$out/policy" ] || flags+=(--policy policy)
	[ ! -e "$out/clients" ] || flags+=(--clients clients)
	echo "${flags[@]}" >"$out/flags"
	[ -n "${LATER:-}" ] || (cd "$out" && "$review" check "${flags[@]}" | tee review.txt)
}

# A run has ten ports of its own, below those that halden dev and the lab pick.
port=${PORT:-$((2000 + $$ % 500 * 10))}

# The last hop is halden resolver, which reads from the replicas and five witnesses, and a BIND or an Unbound.
# If $liar is set, the resolver prefers that.
last_hop=(--resolver "http://127.0.0.1:$((port + 1))" --dns "127.0.0.1:$((port + 2))")
[ "${DNS:=bind}" = bind ] || last_hop+=(--unbound "$out/control")

# shellcheck disable=SC2046
resolver() {
	await
	[ -z "${SIGNERS:-}" ] || printf '%s\n' begin "signers $SIGNERS" end >"$out/policy"
	exec "$(program)" resolver --roster "$(beside roster)" --data "$out/resolver" ${liar:+"--server=http://$liar"} $(servers) $(nodes witness '"--server=" + .url' | sed -n 1,5p) \
		--listen "127.0.0.1:$port" --http "127.0.0.1:$((port + 1))" --notify "127.0.0.1:$((port + 2))" \
		${SIGNERS:+--policy "$out/policy"} >>"$out/resolver.log" 2>&1
}

dns() { "$DNS"; }

bind() {
	sed "s/port 5300/port $port/; s/allow-transfer { none/allow-transfer { any/" "$here/../e2e/testdata/earlier/bind.conf" >"$out/named.conf"
	cat >>"$out/named.conf" <<-END
		controls { };
		options {
		    directory "$out"; pid-file none; session-keyfile none; recursion no; dnssec-validation no;
		    listen-on port $((port + 2)) { 127.0.0.1; }; listen-on-v6 { none; };
		};
	END
	exec /usr/sbin/named -g -n 1 -c "$out/named.conf" >>"$out/named.log" 2>&1
}

# Unbound validates if there is a trust anchor, and asks nobody else.
unbound() {
	sed "s/@5300/@$port/" "$here/../e2e/testdata/earlier/unbound.conf" >"$out/unbound.conf"
	cat >>"$out/unbound.conf" <<-END
		remote-control: control-enable: yes control-interface: "$out/control"
		server:
		    interface: 127.0.0.1@$((port + 2))
		    directory: "$out"
		    username: "" chroot: "" pidfile: "" use-syslog: no val-log-level: 2
		    do-not-query-address: 0.0.0.0/0 do-ip6: no
	END
	[ ! -e "$out/anchor" ] || echo '    trust-anchor-file: "anchor"' >>"$out/unbound.conf"
	exec /usr/sbin/unbound -d -c "$out/unbound.conf" >>"$out/unbound.log" 2>&1
}

# client NAME COMMAND ARGUMENT… runs a client of halden's own, and keeps each line that it prints, with the time.
client() {
	local file=$out/clients/$1 policy=() deceived=false
	[[ -z ${liar:-} || $* != *"$liar"* ]] || deceived=true
	mkdir -p "$out/clients"
	[ ! -e "$file.policy" ] || policy=(--policy "$file.policy")
	echo "{\"command\": \"$2\", \"argument\": \"$3\", \"deceived\": $deceived, \"at_ms\": $(now)}" >"$file.jsonl"
	exec "$(program)" "${@:2}" "${policy[@]}" --roster "$(beside roster)" --json 2>"$file.log" \
		> >(jq -c --unbuffered '.at_ms = (now * 1000 | ceil)' >>"$file.jsonl")
}

# follow NAME POLICY [FLAG…] runs a follower from statement 1, at the replicas. The policy, if any, has semicolons between its lines.
# shellcheck disable=SC2046
follow() {
	await
	mkdir -p "$out/clients"
	[ -z "$2" ] || tr ';' '\n' <<<"begin;$2;end" >"$out/clients/$1.policy"
	client "$1" follow --from=1 "${@:3}" $(servers)
}

# hand_over [FILE…] drops the roster's first witness, which moves every other's index, and takes the files' lines.
# All witnesses approve, APPROVERS at a time, but for the one whose index is in DISSENTER. One that fails tries again.
# An answer takes seconds, for the witnesses must hold the approval. So each makes way for the next when it
# prints the change, which is just before it sends the approval, or else after a second.
# shellcheck disable=SC2046
hand_over() {
	local halden id said
	halden=$(program)
	# Only this function hands over, so the wait for a new statement would only shift the run's times.
	"$halden" roster fetch --stopped --roster "$(beside roster)" $(servers) >"$out/roster.now"
	"$halden" roster next "$out/roster.now" "$@" --remove "$(awk '$1 == "witness" { print $2; exit }' "$out/roster.now")" >"$out/roster.next"
	said=$("$halden" roster propose "$out/roster.next" --token-file "$(beside token)" $(servers) 2>&1) || [[ $said == *'not yet safe'* ]] || { echo "$said" && return 1; }
	id=$(openssl dgst -sha256 -binary "$out/roster.next" | base64)
	nodes witness "select(.index != ${DISSENTER:--1}) | .argv[-1]" |
		xargs -P "${APPROVERS:-4}" -I CONFIG bash -c 'exec 3< <({ "$@" || { sleep 5 && "$@"; }; } 2>&1); read -rt 1 -u 3 line; echo "$line"; cat <&3 &' - "$halden" roster approve "$id" --config CONFIG $(servers) || true
} >>"$out/handover.log" 2>&1
