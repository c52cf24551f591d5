#!/usr/bin/env bash
# A light resolver's server has TLS and HTTP/2, and is 100 ms away, where light.md promises 300 proofs a second. It gets 20 questions
# a second for ordinary names, and 100 below one name with large records. The ordinary ones must be answered. CONTROL=1: no HTTP/2.
. "$(dirname "$0")/lib.bash"
{ zone 1 'shop NS ns.example.net.'; large_referral; } >first.zone
network first.zone
secure_cache "8443 $(control || echo http2)"
relay 9443 :8443 0.05
resolver https://127.0.0.1:9443 --light
within 20 offers 5300 || give_up "the resolver does not answer"
questions big.tld 100 12 >large &
large=$!
failed=$(questions shop.tld 20 12)
wait $large
echo "of 1200 questions about the large name, $(cat large) failed"
verdict "0 of 240 ordinary questions fail" "$failed of 240 ordinary questions fail"
