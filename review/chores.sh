# What play and operate do beside the recorder. Both set $out, and $net to the folder of nodes.json.

await() { until [ -s "$net/nodes.json" ]; do sleep 0.2; done; }
nodes() { jq -r ".[] | select(.role == \"$1\") | $2" "$net/nodes.json"; }
program() { nodes authority '.argv[0]' | sort | head -1; }
beside() { ls "$net/$1" "$net/nodes/$1" 2>/dev/null || true; }
servers() { nodes authority '"--server=" + .url'; }

# The last hop is halden resolver, which reads from the replicas and five witnesses, and a BIND.
port=$((10000 + $$ % 3000 * 3))
last_hop=(--resolver "http://127.0.0.1:$((port + 1))" --dns "127.0.0.1:$((port + 2))")

# shellcheck disable=SC2046
resolver() {
	await
	[ -z "${SIGNERS:-}" ] || echo "signers $SIGNERS" >"$out/policy"
	exec "$(program)" resolver --roster "$(beside roster)" --data "$out/resolver" $(servers) $(nodes witness '"--server=" + .url' | sed -n 1,5p) \
		--listen "127.0.0.1:$port" --http "127.0.0.1:$((port + 1))" --notify "127.0.0.1:$((port + 2))" \
		${SIGNERS:+--policy "$out/policy"} >>"$out/resolver.log" 2>&1
}

bind() {
	sed "s/port 5300/port $port/; s/allow-transfer { none/allow-transfer { any/" "$here/../deploy/bind/halden.conf" >"$out/named.conf"
	cat >>"$out/named.conf" <<-END
		controls { };
		options {
		    directory "$out"; pid-file none; session-keyfile none; recursion no; dnssec-validation no;
		    listen-on port $((port + 2)) { 127.0.0.1; }; listen-on-v6 { none; };
		};
	END
	exec /usr/sbin/named -g -n 1 -c "$out/named.conf" >>"$out/named.log" 2>&1
}

# hand_over drops the roster's first witness, which moves every other's index, and has all approve.
# shellcheck disable=SC2046
hand_over() {
	local halden id
	halden=$(program)
	"$halden" roster fetch --roster "$(beside roster)" $(servers) >"$out/roster.now"
	"$halden" roster next "$out/roster.now" --remove "$(awk '$1 == "witness" { print $2; exit }' "$out/roster.now")" >"$out/roster.next"
	"$halden" roster propose "$out/roster.next" --token-file "$(beside token)" $(servers)
	id=$(openssl dgst -sha256 -binary "$out/roster.next" | base64)
	nodes witness '.argv[-1]' | xargs -P 4 -I CONFIG "$halden" roster approve "$id" --config CONFIG $(servers) || true
} >>"$out/handover.log" 2>&1
