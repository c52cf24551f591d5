#!/usr/bin/env bash
# A light resolver has four honest servers with TLS, 300 ms away, and gets 500 questions a second below a name with large records.
# It may say SERVFAIL, but must stay under 48 MiB. With CONTROL=1 it has one of those servers.
. "$(dirname "$0")/lib.bash"
{ zone 1; large_referral; } >first.zone
network first.zone
secure_cache 8443
servers=
for port in 9441 $(control || echo 9442 9443 9444); do relay $port :8443 0.15 && servers+=,https://127.0.0.1:$port; done
resolver ${servers#,} --light
within 20 offers 5300 || give_up "the resolver does not answer"
echo "$(questions big.tld 500 12) questions failed"
peak=$(awk '/^VmHWM/ { print int($2 / 1024) }' /proc/$RESOLVER/status)
echo "the peak is $peak MiB"
verdict "under 48 MiB" "$( ((${peak:-999} < 48)) && echo under 48 || echo $peak) MiB"
