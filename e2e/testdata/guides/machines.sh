# Machines for "play". Each has its own network, /etc, /var/lib, /run and /root, and all share /usr/local.
# The programs in bin/ stand in for apt, ssh and systemctl.

M=/mnt/machines
mkdir -p $M /mnt/etc/ssl/{certs,private}
cp -a /etc/{alternatives,ld.so.cache,pam.d,security,unbound} /mnt/etc/
echo root:x:0:0::/root:/bin/bash >/mnt/etc/passwd
echo unbound:x:53:53::/:/bin/false >>/mnt/etc/passwd
printf "%s\n" root:x:0: unbound:x:53: >/mnt/etc/group
echo nameserver 127.0.0.1 >/mnt/etc/resolv.conf
echo 127.0.0.1 localhost >/mnt/hosts
ip link add name lan up type bridge

# machine NAME N makes the machine at 192.0.2.N.
machine() {
	mkdir -p "$M/$1"/{lib,run,root}
	cp -a /mnt/etc "$M/$1/etc"
	touch "$M/$1/etc/hosts"
	echo "192.0.2.$2 $1" >>/mnt/hosts
	unshare --net --mount sh -ec "cd $M/$1; mount -B etc /etc; mount -B /mnt/hosts /etc/hosts; mount -B lib /var/lib; mount -B run /run; mount -B root /root
		echo \$\$ >pid; exec sleep infinity" &
	until [ -s "$M/$1/pid" ]; do sleep 0.05; done
	ip link add name "to$2" up master lan type veth peer name eth0 netns "$(<"$M/$1/pid")"
	ssh "$1" "ip link set lo up; ip link set eth0 up; ip addr add 192.0.2.$2/24 dev eth0"
}

# on MACHINE COMMANDS runs them in a root shell there. It repeats them only if a replica was not current, which a stall of 2 s brings about.
on() {
	local said=/mnt/said.$BASHPID deadline=$((SECONDS + 120))
	printf '\n%s# %s\n' "$1" "$2" >&2
	until ssh "$1" "$2" 2>"$said"; do
		cat "$said" >&2
		grep -q 'catching up' "$said" && ((SECONDS < deadline)) || return 1
		sleep 0.5
	done
	cat "$said" >&2
}

# block GUIDE HEADING N prints the Nth block of code under that heading.
block() {
	awk -v heading="$2" -v n="${3:-1}" '
		/^```/ { code = !code; if (code && here) count++; next }
		!code && /^#/ { sub(/^#+ /, ""); here = $0 == heading }
		code && here && count == n { print; found = 1 }
		END { if (!found) print "echo the guide has no such block; false" }' "/usr/local/share/doc/halden/docs/$1.md"
}

# eventually COMMAND... is for what an operator would simply try again.
eventually() {
	local deadline=$((SECONDS + 120))
	until "$@" 2>/mnt/said >&2; do
		((SECONDS < deadline)) || { cat /mnt/said >&2; return 1; }
		sleep 0.5
	done
	cat /mnt/said >&2
}

# says TEXT COMMAND... succeeds if the command does, and prints that.
says() {
	local out
	out=$("${@:2}") && grep -qF -- "$1" <<<"$out" || { echo "want \"$1\", have: $out" >&2; return 1; }
}
