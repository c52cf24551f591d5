#!/bin/bash
# docs/authority.md, "Add and remove replicas": "The new machine needs only the package."
# With the [primary] of docs/zones.md, or the [https] of docs/keys.md, "halden setup export"
# passes on the configuration without the files that it names, and the new replica exits.
# Run it in a checkout. It exits with 1 while that is so.
. "$(dirname "$(realpath "$0")")/setup-common.sh"

cp "$(replica 1)/authority.toml" plain.toml
(umask 077
	echo hmac-sha256:halden:c2l4dGVlbiBieXRlcyBvciBtb3Jl >"$(replica 1)/tsig.key"
	openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout "$(replica 1)/tls.key" -out "$(replica 1)/tls.crt" 2>/dev/null) || exit 2
status=0 n=3
for table in '' \
	'[primary]\naddress = "127.0.0.1:5399"\nzone = "."\ntsig_key = "tsig.key"\nnotify = "127.0.0.1:5353"\n' \
	'[https]\nlisten = ":7443"\ncertificate = "tls.crt"\nkey = "tls.key"\n'; do
	n=$((n + 1))
	{ cat plain.toml; printf "$table"; } >"$(replica 1)/authority.toml"
	halden setup --root a1 export | halden setup --root a$n replica 127.0.0.1:740$n --http 127.0.0.1:748$n 2>/dev/null || continue
	start_replica $n
	sleep 3
	if comes_up 748$n; then
		echo "ok: the new replica runs (${table%%\\n*})"
	else
		echo "BUG: with ${table%%\\n*}, setup succeeds, and the new replica exits: $(tail -1 a$n.log)"
		status=1
	fi
done
exit $status
