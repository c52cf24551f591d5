# Nodes that move or are added, and proxies whose origins stall.

# moved-disks gives every replica a new address, and each a disk from before the orders.
moved-disks() {
	network && token r0 add thief && sleep 1 && save "${replicas[@]}" && must 20 all_vote && give_orders r0
	local node last sum
	publish r0 before 'add before. 60 TXT "mark-before"' && last=$(tip r0) && sum=$(log_of r0 "$last")
	roll_back "${replicas[@]}" && crash w{0..9}
	for node in "${replicas[@]}"; do sed -i "/^listen\|^advertise/s|= .*|= \"127.0.0.1:1900${node#r}\"|" "$(config "$node")"; done
	lists "${replicas[@]}" && sed -i "s|^authorities = .*|$(grep '^authorities' "$(config r0)")|" "$net"/witness-*/witness.toml
	start w{0..9} && FLAGS=--rebuild start "${replicas[@]}"
	thieve "${replicas[@]}" &
	orders_stand "D31 D177" "old disks at new addresses" r1
	kill %%
	expect "B8 B28 D177" "the log is the same" within 30 whole r1 "$last" "$sum"
	expect D177 "the replicas are those that were started" within 30 eval 'all_vote && [ "$(field $leader "replicas[].address" | sort | xargs)" = "$(echo 127.0.0.1:1900{0..2})" ]'
}

move() { local node; for node; do record "$node" export "$node.record" && forget "$node" && record "$node" import "$node.record" || give_up "see tools.log"; done; }
# moved-witnesses moves every witness while the replicas are down, which then come back from before the orders.
moved-witnesses() {
	network && token r0 add thief && sleep 1 && save "${replicas[@]}" && must 20 all_vote && give_orders r0
	roll_back "${replicas[@]}" && crash w{0..9} && move w{0..9}
	start w{0..9} "${replicas[@]}"
	thieve "${replicas[@]}" &
	orders_stand "D50 D82 D178" "moved witnesses and old disks" r1
	kill %%
}

# erased-certificates moves every witness too, and the replicas come back from two or three statements before an order.
# With CONTROL, the order is from before their disks.
erased-certificates() {
	network --interval 2s
	[ -z "${CONTROL:-}" ] || token r0 add early || give_up "the order was not confirmed"
	save "${replicas[@]}" && moves r0 || give_up "the log stands"
	[ -n "${CONTROL:-}" ] || token r0 add late || give_up "the order was not confirmed"
	roll_back "${replicas[@]}" && crash w{0..9} && move w{0..9}
	start w{0..9} "${replicas[@]}"
	expect "B23 D178" "the log goes on, though no copy of its last certificates is left" moves r1 30
}

away-from-a-new-replica() {
	network && crash w{7..9} && recruit r3 && lists r{0..3} && admit r0 r3 && start r3 && settled r{0..3}
	must 60 eval '[ "$(field r3 reachable)" = 7 ]' && sleep 10 && start w{7..9}
	expect D179 "the newcomer hears the three that were away within 70 s" within 70 eval '[ "$(field r3 reachable)" = 10 ]'
}

# shipped_cache runs nginx before the replicas, as the node "front".
shipped_cache() {
	mkdir cache
	{
		echo "daemon off; master_process off; pid front.pid; events {} http { $(printf '%s_temp_path front.tmp; ' client_body proxy fastcgi uwsgi scgi)"
		sed "s|192.0.2.1:8080|${url[r0]#http://}|; s|192.0.2.2:8080|${url[r1]#http://}|; s|192.0.2.3:8080|${url[r2]#http://}|
			s|/var/lib/nginx/halden|$PWD/cache|; s/listen 8053/listen 127.0.0.1:8053/" "$root/deploy/nginx/halden.conf"
		echo '}'
	} >front.conf
	/usr/sbin/nginx -e stderr -p "$PWD" -c front.conf 2>front.log &
	pid[front]=$! url[front]=http://127.0.0.1:8053 && disown
}

cache-and-a-pause() {
	network && shipped_cache && local last path i readers=()
	for path in /checkpoint /head /lookup/x.; do must 10 is 200 ask front $path; done
	last=$(tip front) && must 20 past r0 $((last + 4)) && pause "${replicas[@]}"
	for path in /checkpoint /head /lookup/x.; do
		for i in {1..4}; do WAIT=3 ask front $path >>answers & readers+=($!); done
	done
	wait "${readers[@]}"
	expect "D76 D173" "none of twelve readers gets an expired answer while the origins are paused" not grep -aq ^200 answers
	resume "${replicas[@]}"
	expect D173 "afterwards the head is a new one" within 30 past front $((last + 4))
}
