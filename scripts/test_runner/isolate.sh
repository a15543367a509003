#!/usr/bin/env bash
# Usage: isolate.sh COMMAND...
#
# Runs COMMAND as the same user in new network, PID and mount namespaces. Every process that it
# starts ends with it.
set -euo pipefail

if (($$ != 1)); then
  user_options=()
  ((EUID == 0)) || user_options=(--map-current-user --keep-caps)
  exec unshare "${user_options[@]}" --net --pid --mount-proc --kill-child "$0" "$@"
fi

# Firefox's WebRTC needs an address besides loopback, and a default route. Nothing answers there, so
# the ARP timeout is short. An IPv6 link-local address would appear a second later, and Chromium
# aborts its requests when the addresses change.
PATH=$PATH:/usr/sbin:/sbin ip -batch - <<END
link set lo up
link add eth0 type veth peer name eth1
link set eth0 addrgenmode none
link set eth1 addrgenmode none
address add 203.0.113.1/24 dev eth0
link set eth0 up
link set eth1 up
route add default dev eth0
ntable change name arp_cache dev eth0 retrans 10
END

# No exec: process 1 must reap orphans, and it ignores the signals that it does not handle.
if ((EUID == 0)); then
  # Tests name their network namespaces by process id, which is no longer unique.
  mount --mkdir -t tmpfs tmpfs /run/netns
  "$@"
else
  setpriv --inh-caps=-all --ambient-caps=-all "$@"
fi
exit
