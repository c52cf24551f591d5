# F2515: the zone has its own trust anchor, its parent is signed and has none, and the parent's server has the zone too.
# A question must first look up that server's address. The control gives that address a long TTL.
. "$DATA/../findings/outside/lib.bash"
rootkey=$(ldns-keygen -a ECDSAP256SHA256 -k .) key=$(ldns-keygen -a ECDSAP256SHA256 -k tld.)
zone '@ TXT cosigned' 'www TXT cosigned' | sed 's/TTL 60/TTL 5/' >zone && ldns-signzone zone "$key" && network --zone zone.signed
control || sed -i 's/3600 A/5 A/' hints
write_root 'tld. 5 NS ns.nic.tld.' 'ns.nic.tld. 5 A 198.51.100.1' "$(cat "$key.ds")" && ldns-signzone root.zone "$rootkey"
start_nsd $root . root.zone.signed tld. zone.signed && start_nsd 198.51.100.1 tld. zone.signed
light && start_kresd
sleep 9 # what priming has fetched expires
verdict 'NOERROR TXT "cosigned"' "$(outcome tld. TXT)"
