# Witnesses keep only the sum of a roster's approvals. Replicas that have lost their own must add later ones to that.

# approvers NODE WITNESS… succeeds if the replica names exactly those, each once.
approvers() {
	local named
	named=$(get "$1" /handover | jq -r '.approved | sort | map(sub("itness-"; "")) | join(" ")') && [ "$named" = "${*:2}" ]
}
all_name() { local node; for node in "${replicas[@]}"; do within 60 approvers "$node" "$@" || return; done; }
# confirm NODE WITNESS… sends approvals side by side, and gives up unless each is confirmed as safe.
confirm() {
	local node senders=()
	for node in "${@:2}"; do within 60 exits 0 "$halden" roster approve "$id" --config "$(config "$node")" $(servers "$1") & senders+=($!); done
	for node in "${senders[@]}"; do wait "$node" || give_up "an approval was not confirmed"; done
}
# anew HOW restarts all replicas, after wipe or roll_back.
anew() { "$1" "${replicas[@]}" && start "${replicas[@]}"; }
in_force() { within 60 handed_over r0 && moves r0 && "$halden" roster fetch "${reading[@]}" $(servers r0) 2>>tools.log | cmp -s - roster.next; }

summed-approvals() {
	network && propose r0 && confirm r0 w8 w9 && all_name w8 w9 && save "${replicas[@]}" && confirm r1 w0 && anew roll_back
	expect "B29 D400" "old disks lose no approval" all_name w0 w8 w9
	confirm r2 w0 w1 w9 && save "${replicas[@]}" && confirm r0 w2 && crash w{0..9} && anew wipe && start w{0..9}
	expect "B29 D400" "nor do empty ones, and one that is repeated counts once" all_name w0 w1 w2 w8 w9
	expect D96 "a false approval is refused, though its witness is in the sum" is 4 ask r0 /handover/approvals --data-binary "{\"witness\": \"witness-0\", \"signature\": \"$(openssl rand 48 | base64 -w0)\"}"
	confirm r1 w3 && anew roll_back
	expect "B29 D400" "nor do disks that have an earlier sum" all_name w{0..3} w8 w9
	confirm r1 w{0..3} w8 w9
	expect D16 "six of ten, each given twice, hand nothing over" not within 5 handed_over r0
	must 60 eval 'find_leader "${replicas[@]}" && (($(field "$leader" version) >= 8))' # an earlier version drops the approvals
	must 30 exits 0 "$halden" roster withdraw "${writing[@]}" $(servers r0) && propose r0
	expect "D127 D400" "the same roster has them again if it is withdrawn and proposed again" all_name w{0..3} w8 w9
	must 30 exits 0 "$halden" roster withdraw "${writing[@]}" $(servers r0) && LEAVES=witness-8 propose r0
	expect "D127 D400" "another roster has none" all_name
	confirm r2 w4 && anew roll_back
	expect "D127 D400" "and old disks bring none back" eval 'all_name w4 && ! within 5 handed_over r0'
	confirm r0 w0 w1 w2 && anew wipe && confirm r1 w2 w7 w8 w9
	expect "D16 D400" "seven that came in three lives of the replicas hand over, and a client verifies that" in_force
	expect D11 "there is no evidence" not accused
}

offer_key() {
	local node
	"$halden" keygen next --config "$(config r0)" >authority.line 2>>tools.log || give_up keygen
	for node in "${replicas[@]}"; do crash "$node" && start "$node" && must 30 all_vote; done
	"$halden" roster next "$net/roster" authority.line >roster.next 2>>tools.log && must 30 exits 0 "$halden" roster propose roster.next "${writing[@]}" $(servers r0)
	id=$(openssl dgst -sha256 -binary roster.next | base64)
}

summed-approvals-of-a-key() {
	network && token r0 add thief && give_orders r0 && offer_key
	confirm r0 w7 w8 w9 && save "${replicas[@]}" && confirm r1 w0 && anew roll_back
	expect "B29 D400" "old disks lose no approval of a new key" all_name w0 w7 w8 w9
	confirm r1 w0 w1 && anew wipe
	expect "B29 D400" "nor do empty ones" all_name w0 w1 w7 w8 w9
	confirm r2 w2 w3
	expect "D34 D400" "two more change the key" in_force
	orders_stand D34 "with the new key" r0
}

# upgrade-with-approvals upgrades from the last release with a roster proposed.
upgrade-with-approvals() {
	local new=$halden node
	halden=${new%/*}/old
	[ -x "$halden" ] || { mkdir source && git -C "$root" archive "$(<"$root/lab/upgrade/last")" | tar -xC source && go build -C source -o "$halden" ./cmd/halden; } || give_up "the last release was not built"
	network && propose r0 && confirm r0 w7 w8 w9 && halden=$new
	for node in w{0..9}; do crash "$node" && start "$node" && must 30 is 200 ask "$node" /readyz; done
	confirm r1 w0 && anew crash
	expect "D18 D400" "the replicas keep the approvals" all_name w0 w7 w8 w9
	confirm r2 w0 w1 && anew wipe
	expect "D18 D400" "and those outlast their disks" all_name w0 w1 w7 w8 w9
	confirm r0 w2 w3
	expect "D16 D400" "two more hand over" in_force
}
